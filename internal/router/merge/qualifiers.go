package merge

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/catalog"
)

// countNames counts, for each name, the items in a query that a qualifier of that name could mean.
func countNames(query proto.Message) map[string]int {
	counts := map[string]int{}
	walk(query, func(node proto.Message) bool {
		switch node := node.(type) {
		case *pg.Alias:
			counts[node.GetAliasname()]++
		case *pg.RangeVar:
			if node.GetAlias() == nil {
				counts[node.GetRelname()]++
			}
		case *pg.RangeFunction:
			for _, call := range find[*pg.FuncCall](node) {
				_, name := lastTwo(call.GetFuncname())
				counts[name]++
			}
		}
		return true
	})
	return counts
}

// dropSchemas writes public.t.c as t.c wherever every t in the query is that table. A table that
// is gathered becomes a subquery, which has no schema.
func (c *compiler) dropSchemas(query *pg.Node) {
	others, tables := countNames(query), map[string]*catalog.Relation{}
	ctes := allWithNames(query)
	for _, table := range find[*pg.RangeVar](query) {
		name, relation := table.GetRelname(), c.Planner.Table(c.Scope, table)
		if table.GetAlias() == nil && relation != nil && !mentions(table, ctes) && cmp.Or(tables[name], relation) == relation {
			tables[name] = relation
			others[name]--
		}
	}
	for _, ref := range find[*pg.ColumnRef](query) {
		parts := ref.GetFields()
		if name, _ := lastTwo(parts); len(parts) > 2 && others[name] == 0 {
			ref.Fields = parts[len(parts)-2:]
		}
	}
}
