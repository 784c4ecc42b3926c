package execute

import (
	"slices"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/terse"
)

// breakTies gives a portal that has no route a statement whose subqueries read all copies of a reference table in one order.
func (s *Session) breakTies(p *portal) (replaced bool, err error) {
	return s.reorder(p, "\x01", s.Planner.BreakTies)
}

// sortInputs gives a portal for several shards one whose subqueries round and spell their values alike on all copies.
func (s *Session) sortInputs(p *portal, refusal error) (replaced bool, _ error) {
	if !p.plan.Has(effect.LeavesRounding) || len(p.place.Shards) < 2 && !executor.IsRefusal(refusal) || p.statement.filled || p.statement.asOwner != "" ||
		!slices.Contains([]string{"SELECT", "INSERT", "UPDATE", "DELETE"}, p.plan.Tag) {
		return false, nil
	}
	if err := s.describeBindable(p.statement); err != nil { // whose position is in the client's text
		return false, p.statement.inQuery(err)
	}
	return s.reorder(p, "\x01\x01", func(scope plan.Scope, sql string) (string, error) {
		sql, err := s.Planner.SortInputs(scope, sql)
		return sql, terse.Choose(executor.IsRefusal(err), nil, err)
	})
}

// reorder substitutes a statement's rewritten text, if it has one. The cache has that under a prefix with which no statement begins.
func (s *Session) reorder(p *portal, prefix string, rewrite func(plan.Scope, string) (string, error)) (replaced bool, _ error) {
	st, values := p.statement, p.values
	sql, err := s.Fact(executor.KeyOf(st.scope, prefix+st.sql, st.types), func() (string, error) { return rewrite(st.scope, st.sql) })
	if sql == "" {
		return false, err
	}
	if p.simple() {
		values = pgmsg.BindValues(nil, nil)
	}
	return true, s.substitute(p, &statement{sql: sql, types: st.types}, values, merge.Unplaced)
}
