package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/terse"
)

// content is the number of a table's rows, and two sums of 64 bits of each one's digest: without its generated columns, and with them.
type content struct{ rows, carried, stored string }

func readContent(ctx context.Context, conn *pgconn.PgConn, t *table) (content, error) {
	sum := func(columns []column) string {
		return "sum(('x' || left(" + digestOf(wholeList(columns)) + ", 16))::bit(64)::bigint)"
	}
	stored := "0"
	if len(t.Generated) > 0 {
		stored = sum(slices.Concat(t.Columns, t.Generated))
	}
	results, err := conn.Exec(ctx, fmt.Sprintf("SELECT count(*), %s, %s FROM %s", sum(t.Columns), stored, t.only())).ReadAll()
	if err != nil {
		return content{}, pgsql.WithHint(err)
	}
	sums := results[0].Rows[0]
	return content{string(sums[0]), string(sums[1]), string(sums[2])}, nil
}

// requireComparable tries the comparison on a cluster's empty tables.
func requireComparable(ctx context.Context, conn *pgconn.PgConn, tables []*table) error {
	for _, t := range tables {
		if _, err := readContent(ctx, conn, t); err != nil {
			return fmt.Errorf("a cut-over could not compare %s: %w", t.Name, err)
		}
	}
	return nil
}

// alteredColumn names one that has a value which differs from its own text, since no comparison of texts can tell that.
func (s source) alteredColumn(ctx context.Context, t *table) (string, error) {
	var queries strings.Builder
	for _, c := range t.Columns {
		if c.altered != "false" {
			fmt.Fprintf(&queries, "SELECT %s FROM %s WHERE %s LIMIT 1;", pgsql.Literal(pgsql.Identifier(c.Name)), t.only(), c.altered)
		}
	}
	return s.text(ctx, queries.String())
}

// changedValues is for those that the cluster can't be made to store.
func (t *table) changedValues(altered string, recomputed bool) (err error) {
	const advice = "on the source, or take the cluster's values with --accept-values"
	if altered != "" {
		err = fmt.Errorf("%s: some values of %s read back from their text as others, and the cluster has those. Store them again %s", t.Name, altered, advice)
	}
	if recomputed {
		err = errors.Join(err, fmt.Errorf("%s: the cluster has computed other values for %s than the source once did. Update the columns that it uses %s. "+
			"To keep the source's, run ALTER TABLE ... DROP EXPRESSION there, and then %s",
			t.Name, listed(t.Generated, " or ", func(c column) string { return pgsql.Identifier(c.Name) }), advice, startOver))
	}
	return err
}

// compare holds the cluster still at a snapshot of the source, whose writes go on.
func (a *attempt) compare(ctx context.Context) (err error) {
	for left := a.tables; len(left) > 0; {
		if left, err = a.compareOnce(ctx, left); err != nil {
			return err
		}
	}
	a.say.Printf("All %d tables have the same rows on both sides%s.", len(a.tables), terse.Choose(a.AcceptValues, ", but for any values named above", ""))
	a.reached(compared)
	return nil
}

// compareOnce returns the tables that need a later snapshot.
func (a *attempt) compareOnce(ctx context.Context, tables []*table) (left []*table, _ error) {
	then, err := a.takeSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	defer then.close()
	if _, err := a.source.mark(ctx); err != nil {
		return nil, err
	}
	err = a.applying(ctx, func(changes *applier) error {
		changes.upTo = &then
		return changes.applyUntil(ctx, then.at)
	})
	if err != nil {
		return nil, err
	}
	var differences []error
	for _, t := range tables {
		a.say.Println("Comparing", t.Name)
		var there, here content
		var altered string
		var reading errgroup.Group
		reading.Go(func() (err error) {
			here, err = readContent(ctx, a.cluster.PgConn(), t)
			return err
		})
		err := then.reading(ctx, t, func() (err error) {
			if there, err = readContent(ctx, then.PgConn(), t); err == nil {
				altered, err = then.alteredColumn(ctx, t)
			}
			return err
		})
		err = cmp.Or(reading.Wait(), err)
		switch changed := t.changedValues(altered, here.stored != there.stored); {
		case errors.Is(err, errRewritten):
			left = append(left, t)
		case err != nil:
			return nil, fmt.Errorf("compare %s: %w", t.Name, err)
		case here.rows != there.rows || here.carried != there.carried:
			differences = append(differences, t.astray(fmt.Sprintf("the source's %s rows differ from the cluster's %s", there.rows, here.rows)))
		case changed != nil && a.AcceptValues:
			a.say.Printf("%s has other values in the cluster, which --accept-values allows.", t.Name)
		default:
			differences = append(differences, changed)
		}
	}
	return left, errors.Join(differences...)
}
