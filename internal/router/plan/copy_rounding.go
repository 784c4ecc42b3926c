package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
)

// SortInputs returns the text of a statement with [effect.LeavesRounding], with an order for the inputs of those aggregates.
// PostgreSQL may give them any order, and this one depends on their values alone. So it needs no key, privilege or other plan.
func (p *Planner) SortInputs(scope Scope, sql string) (string, error) {
	sql, err := p.reordered(scope, &Statement{SQL: sql, source: sql, shape: sql, sortsInputs: true})
	if err != nil {
		return "", err
	}
	if plan, err := p.Prepare(scope, sql); err != nil || plan.Has(effect.LeavesRounding) {
		return "", err
	}
	return sql, nil
}

// noteRounding is for one of the query's own aggregates, whose result has the same value in any order, as far as the catalog tells.
func (q *copyQuery) noteRounding(call *pg.FuncCall) {
	name, a := ast.NameOf(call.GetFuncname()).Builtin(), q.a
	if !q.onlyCopies || a.subqueries == 0 || !a.InStatement() || len(call.GetArgs()) != 1 || call.GetAggOrder() != nil || call.GetAggDistinct() ||
		!q.callChooses(call) || ast.HasSubquery(call) || q.correlated() {
		return
	}
	value := call.GetArgs()[0]
	if !totals[name] {
		if a.statement.stored { // it would cost max its index, even in statements of one shard
			return
		}
		value = textInC(value)
	}
	q.sortable = append(q.sortable, call)
	if a.Add(effect.LeavesRounding); a.statement.sortsInputs {
		tie{&call.AggOrder, []*pg.Node{value}}.sort()
	}
}
