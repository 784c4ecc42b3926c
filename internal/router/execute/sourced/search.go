package sourced

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/limited"
	"zoneproof/internal/router/plan/pick"
)

// search is for a statement that changes or locks rows which are there already.
func (w *write) search(paced bool) (executor.Query, *limited.Pace, error) {
	claim, err := w.Whole()
	if claim == nil {
		return executor.Query{}, nil, cmp.Or(err, w.refuse(searchHint))
	}
	if err := cmp.Or(w.vetReading(claim.Find), w.vetWriting(claim.Lock)); err != nil {
		return executor.Query{}, nil, err
	}
	if w.Tree.GetSelectStmt() != nil {
		return w.lockAndReturn(claim, paced)
	}
	last, err := w.change(claim)
	return last, nil, err
}

func (w *write) lock(claim *pick.Claim, paced bool) (limited.Locked, error) {
	if err := w.lockTable(claim.Table()); err != nil {
		return limited.Locked{}, err
	}
	rows, err := limited.LockAll(w.s, w.x, claim, w.refuse(valuesHint), paced)
	if err != nil {
		return rows, err
	}
	return rows, w.vetCasts(rows.Casts)
}

// lockAndReturn gives a SELECT's rows as its search found them.
func (w *write) lockAndReturn(claim *pick.Claim, paced bool) (executor.Query, *limited.Pace, error) {
	rows, err := w.lock(claim, paced)
	if err != nil {
		return executor.Query{}, nil, err
	}
	outputs := make([]string, len(rows.Names))
	for i, name := range rows.Names {
		outputs[i] = fmt.Sprintf("pg_catalog.unnest($%d)%s AS %s", w.Params+1+i, rows.Casts[i], pgsql.Identifier(name))
	}
	sql := "SELECT " + strings.Join(outputs, ", ")
	if len(outputs) == 0 {
		sql = fmt.Sprintf("SELECT FROM pg_catalog.generate_series(1, %d)", len(rows.Versions))
	}
	last, err := w.withArrays(sql, rows.Values)
	return last, rows.Pace, err
}

// change returns an UPDATE or a DELETE that names its rows.
func (w *write) change(claim *pick.Claim) (last executor.Query, err error) {
	calls, err := w.assignedDraws(claim)
	if err != nil {
		return last, err
	}
	drawing, err := w.newDrawing(calls, claim.Table())
	if err != nil {
		return last, err
	}
	claim.Supply(calls, drawnCast)
	rows, err := w.lock(claim, false)
	if err != nil {
		return last, err
	}
	var places [][]byte
	if claim.TryEach(rows.Versions, len(calls)) {
		places = append(places, limited.Ranks(len(rows.Versions)))
	}
	sql, err := claim.Last(rows.Names, rows.Casts)
	if err := cmp.Or(err, w.vetWriting(sql)); err != nil {
		return last, err
	}
	drawn, err := drawing.forVersions(rows.Versions)
	if err != nil {
		return last, err
	}
	last, err = w.withArrays(sql, slices.Concat(rows.Naming, rows.Values, drawn, places))
	last.Types, last.Filled = w.x.Params.OIDs, true // the array of keys takes their column's type
	return last, err
}

// assignedDraws returns the calls of nextval in the order of the table's columns, in which PostgreSQL computes them.
// It rejects any other call, and a new key.
func (w *write) assignedDraws(claim *pick.Claim) (calls []*pg.Node, _ error) {
	table, own := w.s.Planner.Table(w.x.Scope, claim.Table()), claim.Assignments()
	slices.SortStableFunc(own, func(a, b *pg.ResTarget) int {
		return cmp.Compare(slices.Index(table.Columns, a.GetName()), slices.Index(table.Columns, b.GetName()))
	})
	for _, assignment := range own {
		if len(assignment.GetIndirection()) == 0 {
			calls = append(calls, w.drawsIn(assignment.GetVal())...)
		}
	}
	setsKey := func(item *pg.Node) bool { return item.GetResTarget().GetName() == table.Key }
	switch {
	case slices.ContainsFunc(w.Tree.GetUpdateStmt().GetTargetList(), setsKey):
		return nil, w.refuse(searchHint)
	case countDraws(w.Tree) > len(calls):
		return nil, w.refuse(drawsHint)
	}
	return calls, nil
}

// forVersions returns an array for each call, with a value for each of some versions. It draws once for one that is repeated.
func (d drawing) forVersions(versions [][]byte) (arrays [][]byte, _ error) {
	places := map[string]int{}
	for _, version := range versions {
		if _, met := places[string(version)]; !met {
			places[string(version)] = len(places)
		}
	}
	columns, err := d.draw(len(places))
	if err != nil {
		return nil, err
	}
	for _, drawn := range columns {
		values := make([][]byte, len(versions))
		for i, version := range versions {
			values[i] = drawn[places[string(version)]]
		}
		arrays = append(arrays, executor.ArrayOf(values))
	}
	return arrays, nil
}
