package merge

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/router/plan/confine"
)

// outerColumns writes its table's name before each outer column that a subquery surely names without one, since
// only that shows the subquery to be correlated. It resolves names as PostgreSQL does, but only through lists of plain tables.
type outerColumns struct {
	*compiler
	names map[string]int
	ctes  []string
}

// fromList has, for each column's name, the tables of one FROM that have it.
type fromList map[string][]string

func (c *compiler) qualifyOuterColumns(query *pg.Node) {
	outerColumns{c, countNames(query), allWithNames(query)}.level(query.GetSelectStmt(), nil)
}

// level takes the lists that a query can see whole, the innermost first.
func (o outerColumns) level(stmt *pg.SelectStmt, outer []fromList) {
	var lists []fromList
	if own := (fromList{}); o.list(own, stmt.GetFromClause()...) {
		lists = append([]fromList{own}, outer...)
	}
	// Other clauses see only some of the tables, or outputs too.
	seeAll := map[proto.Message]bool{stmt.GetWhereClause(): true, stmt.GetHavingClause(): true}
	for _, output := range stmt.GetTargetList() {
		seeAll[output] = true
	}
	walk(stmt, func(m proto.Message) bool {
		sub, isQuery := m.(*pg.SelectStmt)
		switch {
		case seeAll[m]:
			o.expression(m, lists)
		case isQuery && sub != stmt:
			o.level(sub, nil)
		default:
			return true
		}
		return false
	})
}

// list reports whether some items of FROM have only plain tables.
func (o outerColumns) list(into fromList, items ...*pg.Node) bool {
	return !slices.ContainsFunc(items, func(item *pg.Node) bool {
		if join := item.GetJoinExpr(); join != nil {
			return join.GetAlias() != nil || !o.list(into, join.GetLarg(), join.GetRarg())
		}
		table := item.GetRangeVar()
		if table == nil || table.GetAlias().GetColnames() != nil || mentions(table, o.ctes) {
			return true
		}
		meanings := o.Planner.Meanings(o.Scope, table)
		if len(meanings) != 1 {
			return true
		}
		for _, column := range meanings[0].Columns {
			into[column] = append(into[column], aliasOf(table))
		}
		return false
	})
}

func (o outerColumns) expression(tree proto.Message, lists []fromList) {
	walk(tree, func(m proto.Message) bool {
		node, _ := m.(*pg.Node)
		if sub := node.GetSelectStmt(); sub != nil {
			o.level(sub, lists)
			return false
		}
		name := bareName(node)
		if confine.SystemColumns[name] { // which a view may have too
			return false
		}
		if i := slices.IndexFunc(lists, func(l fromList) bool { return l[name] != nil }); i > 0 && len(lists[i][name]) == 1 && o.names[lists[i][name][0]] == 1 {
			node.GetColumnRef().Fields = dotted(lists[i][name][0], name)
		}
		return true
	})
}
