package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"zoneproof/internal/pgsql"
)

// content is the number of a table's rows, and the sum of 64 bits of each one's digest.
type content struct{ rows, sum string }

func (s session) content(ctx context.Context, t *table) (content, error) {
	sql := fmt.Sprintf("SELECT count(*), sum(('x' || left(%s, 16))::bit(64)::bigint) FROM %s", t.digest(), t.only())
	results, err := s.PgConn().Exec(ctx, sql).ReadAll()
	if err != nil {
		return content{}, pgsql.WithHint(err)
	}
	return content{string(results[0].Rows[0][0]), string(results[0].Rows[0][1])}, nil
}

// compare holds the cluster still at a snapshot of the source, whose writes go on.
func (a *attempt) compare(ctx context.Context) (err error) {
	for left := a.tables; len(left) > 0; {
		if left, err = a.compareOnce(ctx, left); err != nil {
			return err
		}
	}
	a.say.Printf("All %d tables have the same rows on both sides.", len(a.tables))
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
	if err := a.applying(ctx, func(changes *applier) error { return changes.applyUntil(ctx, then.at) }); err != nil {
		return nil, err
	}
	var differences []error
	for _, t := range tables {
		a.say.Println("Comparing", t.Name)
		var there, here content
		var reading errgroup.Group
		reading.Go(func() (err error) {
			here, err = a.cluster.content(ctx, t)
			return err
		})
		err := then.reading(ctx, t, func() (err error) {
			there, err = then.content(ctx, t)
			return err
		})
		switch err := cmp.Or(reading.Wait(), err); {
		case errors.Is(err, errRewritten):
			left = append(left, t)
		case err != nil:
			return nil, fmt.Errorf("compare %s: %w", t.Name, err)
		case here != there:
			differences = append(differences, t.astray(fmt.Sprintf("the source's %s rows differ from the cluster's %s", there.rows, here.rows)))
		}
	}
	return left, errors.Join(differences...)
}
