package follow

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"

	"zoneproof/internal/pgsql"
)

const (
	// A batch is written once it has so many changes or bytes.
	mostChanges = 20_000
	mostBytes   = 8 << 20
	// regrowAfter is how many smaller batches must commit before larger ones are tried.
	regrowAfter = 100

	pastLimit, notSupported = "54000", "0A000"
)

// batchSize shrinks when the cluster refuses what it might take in smaller statements, as for a reference table's large rows.
type batchSize struct{ changes, commits int }

// shrinkAfter marks the error of a batch as passing if a smaller one can be tried.
func (s *batchSize) shrinkAfter(changes int, err error) error {
	if state := pgsql.State(err); state != pastLimit && state != notSupported || changes <= 1 {
		return err
	}
	*s = batchSize{changes: max(changes/4, 1)}
	return passingError{fmt.Errorf("the cluster has refused %d changes at once", changes)}
}

func (s *batchSize) noteCommit() {
	s.commits++
	if s.commits%regrowAfter == 0 {
		s.changes = min(2*s.changes, mostChanges)
	}
}

// relation is a leaf as the stream describes it.
type relation struct {
	*table
	leaf leaf
	// places has where each of the table's columns is in a tuple.
	places []int
	// unfit says why its changes can't be applied.
	unfit error
}

func (r *relation) describe(m *pglogrepl.RelationMessage) {
	var names, identity []string
	for _, c := range m.Columns {
		if names = append(names, c.Name); c.Flags != 0 {
			identity = append(identity, c.Name)
		}
	}
	r.places, r.unfit = nil, nil
	for _, c := range r.Columns {
		r.places = append(r.places, slices.Index(names, c.Name))
	}
	if slices.Contains(r.places, -1) || !r.isFoundBy(identity) {
		r.unfit = r.astray("it was written while it had other columns or another replica identity")
	}
}

// read takes from an older row the large values that an update left alone. It reports whether that had them all.
func (r *relation) read(tuple *pglogrepl.TupleData, older row) (values row, whole bool) {
	values, whole = make(row, len(r.places)), true
	for i, place := range r.places {
		switch c := tuple.Columns[place]; {
		case c.DataType == pglogrepl.TupleDataTypeNull:
		case c.DataType != pglogrepl.TupleDataTypeToast:
			values[i] = new(string(c.Data))
		case older != nil && older[i] != nil:
			values[i] = older[i]
		default:
			whole = false
		}
	}
	return values, whole
}

// batch gathers changes, and writes them in the cluster's open transaction.
type batch struct {
	cluster        *cluster
	edits          map[*table]*edits
	changes, bytes int
	originals      func(context.Context, *edits) (originals, error)
}

// change takes an insert, which has no old tuple, or a delete, which has no new one, or an update.
func (b *batch) change(ctx context.Context, r *relation, before, after *pglogrepl.TupleData) error {
	if r.unfit != nil {
		return r.unfit
	}
	e := b.edits[r.table]
	if e == nil {
		e = newEdits(r.table)
		b.edits[r.table] = e
	}
	var was, is row
	whole := true
	if before != nil {
		was, _ = r.read(before, nil)
	}
	if after != nil {
		is, whole = r.read(after, was)
	}
	if !whole {
		stored, err := e.current(ctx, b.cluster, was)
		if err != nil {
			return err
		}
		is, _ = r.read(after, stored)
	}
	if before != nil {
		e.delete(was)
	}
	if after != nil {
		e.insert(is)
	}
	b.changes, b.bytes = b.changes+1, b.bytes+was.size()+is.size()
	return nil
}

// write begins a transaction if none is open. The tables' order doesn't matter, since nothing in the cluster relates them yet.
func (b *batch) write(ctx context.Context) error {
	if b.cluster.PgConn().TxStatus() == 'I' {
		if err := b.cluster.exec(ctx, "BEGIN; SET CONSTRAINTS ALL DEFERRED"); err != nil {
			return err
		}
	}
	for _, e := range b.edits {
		if err := e.write(ctx, b); pgsql.State(err) != "" && !isPassing(err) {
			return fmt.Errorf("%w\n%w", pgsql.WithHint(err), e.astray("the cluster has refused its changes"))
		} else if err != nil {
			return err
		}
	}
	clear(b.edits)
	b.changes, b.bytes = 0, 0
	return nil
}

// truncate must follow a write. PostgreSQL truncates no table with checks pending, so the source has passed those too.
func (b *batch) truncate(ctx context.Context, leaves []leaf) error {
	var names, constraints []string
	for _, l := range leaves {
		names, constraints = append(names, "ONLY "+l.Name), append(constraints, l.Deferrable...)
	}
	sql := "TRUNCATE " + strings.Join(names, ", ")
	if len(constraints) > 0 {
		sql = fmt.Sprintf("SET CONSTRAINTS %s IMMEDIATE; %s; SET CONSTRAINTS ALL DEFERRED", strings.Join(constraints, ", "), sql)
	}
	return b.cluster.exec(ctx, sql)
}
