package merge

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/router/plan/pick"
)

// A table is anchored if the query gives its shard key, or joins that to an anchored table's. A correlated subquery
// finds such a table's rows by its indexes, far sooner than in an input's buckets. So a query that has one is first
// tried on that table's shard, with only the other tables gathered. This is a guess: package plan says whether what
// is left can run. See journal/decisions/bulk.md.

// anchor marks the anchored ones among a query's members. Outer are those of the queries around it.
func anchor(members, outer []*member, level *pg.SelectStmt) {
	j := joiner{outer: outer, bareNames: !mergesColumns(level), equalities: map[*pg.Node][]joinedColumns{}}
	for more := true; more; {
		more = false
		for _, m := range members {
			if !m.anchored && m.key != "" && (slices.ContainsFunc(m.filters, m.givesKey) || m.sharesKey(j.joinsOf(m))) {
				m.anchored, more = true, true
			}
		}
	}
}

func (m *member) givesKey(filter *pg.Node) bool {
	e := filter.GetAExpr()
	return e.GetKind() == pg.A_Expr_Kind_AEXPR_OP && m.strength(e) == equalKey && len(find[*pg.ColumnRef](e)) == 1
}

func (m *member) sharesKey(joins map[*member]*join) bool {
	for source, found := range joins {
		for i, own := range found.own {
			if source.anchored && own == m.key && found.theirs[i] == source.key {
				return true
			}
		}
	}
	return false
}

// takesVersions says that a query picks rows for a write. Only a gathered table's scan gives their versions.
func takesVersions(query *pg.SelectStmt) bool {
	return slices.ContainsFunc(find[*pg.FuncCall](query), func(call *pg.FuncCall) bool { return pick.VersionedRow(call) != "" })
}
