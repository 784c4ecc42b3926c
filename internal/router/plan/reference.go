package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/catalog"
)

var errCopiesAndKeys = unsupported("writing a reference table in a statement that also uses a sharded table",
	"Write the reference table in a statement of its own, in the same transaction.")

// useCopies notes a mention of a reference table. Any shard can read one, but writes start on shard 0.
func (a *analysis) useCopies(events catalog.Events) {
	a.copyScans++
	if a.reach |= readsCopies; events != catalog.Select {
		a.home, a.reach = true, a.reach|writesCopies
	}
}

// lockCopies follows the FROM of a query that has a reference table there. Row locks
// must all be taken on one copy, or they would not conflict.
func (a *analysis) lockCopies(stmt *pg.SelectStmt) {
	for _, clause := range stmt.GetLockingClause() {
		named := clause.GetLockingClause().GetLockedRels()
		a.home = a.home || len(named) == 0 || slices.ContainsFunc(named, func(name *pg.Node) bool {
			return !a.namesSharded(stmt.GetFromClause(), name.GetRangeVar().GetRelname())
		})
	}
}

// namesSharded reports whether a name in a FROM clause is that of a sharded table.
func (a *analysis) namesSharded(from []*pg.Node, name string) bool {
	return slices.ContainsFunc(from, func(item *pg.Node) bool {
		if join := item.GetJoinExpr(); join != nil {
			return a.namesSharded([]*pg.Node{join.GetLarg(), join.GetRarg()}, name)
		}
		v := item.GetRangeVar()
		table, _ := a.names.relation(v)
		return table != nil && table.Key != "" && name == choose(v.GetAlias() != nil, v.GetAlias().GetAliasname(), v.GetRelname())
	})
}

// placeCopies comes once the whole statement has been analyzed.
func (a *analysis) placeCopies() {
	if a.reach&writesCopies == 0 {
		return
	}
	if len(a.needs) > 0 {
		a.refuseIfSharded(errCopiesAndKeys)
	}
	// The shard refuses to commit what any other kind of statement writes.
	a.plan.WritesCopies = (a.plan.Kind == Query || a.plan.Kind == Call) && len(a.settings) == 0
	a.plan.Writes = true
}
