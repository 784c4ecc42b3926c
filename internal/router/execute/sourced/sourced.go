// Package sourced runs a write that reads rows, or draws from sequences, which its own shards lack.
//
// One query does all the reading, at one cut. Its values become the parameters of a write that reads no other table.
// Each of the two is planned as if a client had sent it. The rows to change are locked in between, and the query
// runs again if any is no longer as it saw it. journal/decisions/sourced-writes.md has the proof.
package sourced

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/limited"
	"zoneproof/internal/router/execute/merged"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/plan/pick"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
)

// maxCarriedBytes bounds the values that pass from the query to the write, as text.
const maxCarriedBytes = 32 << 20

var errTooLarge = pgmsg.PastLimit("bytes that a statement which writes or locks may read from other shards", maxCarriedBytes,
	"Take fewer rows at a time, or use COPY.")

// write is one execution.
type write struct {
	s *executor.Env
	x merged.Execution
	pick.Source
	// refusal says why the statement has no route. It stands for whatever can't be proved.
	refusal error
	// read has the effects of its query, once that is vetted.
	read effect.Set
	// serials counts the calls of nextval for each row that stand for defaults.
	serials int
}

// Rewrite does a statement's reading and locking, and returns the one to run in its place. Paced is as for [limited.Lock].
func Rewrite(s *executor.Env, st executor.Bound, refusal error, paced bool) (executor.Query, *limited.Pace, error) {
	return (&write{s: s, refusal: refusal}).rewrite(st, paced)
}

func (w *write) rewrite(st executor.Bound, paced bool) (last executor.Query, pace *limited.Pace, err error) {
	if w.x, err = merged.NewExecution(w.s, st); err != nil {
		return last, nil, err
	}
	if w.Source, err = w.s.Planner.Pick(st.Scope, st.SQL, len(st.Params.OIDs), limited.Tables(w.s, st.Scope)); err != nil {
		return last, nil, err
	}
	switch st.Plan.Sourcing() {
	case plan.ByQuery:
		last, err = w.insertRows()
	case plan.ByCells:
		last, err = w.insertCells()
	case plan.BySearch:
		last, pace, err = w.search(paced)
	case plan.Unsourced:
		err = w.refusal
	}
	return last, pace, merge.Unplaced(err)
}

func (w *write) ask(sql string) (string, error) { return w.s.AskFact(w.x.Scope, sql) }

func (w *write) lockTable(name *pg.RangeVar) error {
	return w.s.LockTable(w.x.Scope, w.x.Plan, ast.Spelled(name))
}

// bound gives a statement the client's parameters, and then further ones of one type.
func (w *write) bound(sql string, further [][]byte, oid uint32, results []int16) executor.Query {
	types := slices.Concat(w.x.Params.OIDs, slices.Repeat([]uint32{oid}, len(further)))
	return executor.Query{SQL: sql, Types: types, Values: w.x.BindValues(further, results)}
}

// last binds the statement that takes the client's place.
func (w *write) last(sql string, further [][]byte, oid uint32) (executor.Query, error) {
	const maxParams = 1<<16 - 1
	size := 0
	for _, value := range further {
		size += len(value)
	}
	switch {
	case size > maxCarriedBytes:
		return executor.Query{}, errTooLarge
	case w.Params+len(further) > maxParams:
		return executor.Query{}, w.refusal
	}
	return w.bound(sql, further, oid, w.x.Formats), nil
}

// withArrays is last for arrays of texts.
func (w *write) withArrays(sql string, arrays [][]byte) (executor.Query, error) {
	return w.last(sql, arrays, pgtype.TextArrayOID)
}

// query parses one of the router's own.
func (w *write) query(format string, args ...any) (*pg.SelectStmt, error) {
	node, err := w.s.Planner.Parse(fmt.Sprintf(format, args...))
	return node.GetSelectStmt(), err
}

// replace puts an expression of the router's own in the place of a node. No stored value keeps a collation, and one would hide a key.
func (w *write) replace(node *pg.Node, format string, args ...any) error {
	query, err := w.query("SELECT WHERE "+format, args...)
	node.Node = cmp.Or(query.GetWhereClause().GetCollateClause().GetArg(), query.GetWhereClause()).GetNode()
	return err
}
