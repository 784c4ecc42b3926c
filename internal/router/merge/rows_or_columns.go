package merge

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// A subquery that names an outer column without its table, and not plainly enough for outerColumns, fails when it runs alone, and so is refused.
// But if that is also the name of one of its own tables, it would run, and take the name for the whole row.

// checkWholeRows refuses a query in which that may happen.
func (c *compiler) checkWholeRows(query *pg.Node) (err error) {
	tables := countNames(query)
	var levels []*pg.SelectStmt
	var visit func(m proto.Message) bool
	visit = func(m proto.Message) bool {
		switch m := m.(type) {
		case *pg.SelectStmt:
			levels = append(levels, m)
			walk(m, func(inner proto.Message) bool { return inner == m || visit(inner) })
			levels = levels[:len(levels)-1]
			return false
		case *pg.Node:
			if name := bareName(m); err == nil && len(levels) > 1 && tables[name] > 0 {
				err = c.checkBareName(name, levels)
			}
		}
		return err == nil
	}
	walk(query, visit)
	return err
}

// checkBareName is given the queries around a name, the outermost first.
func (c *compiler) checkBareName(name string, levels []*pg.SelectStmt) error {
	own := levels[len(levels)-1]
	if slices.ContainsFunc(own.GetFromClause(), func(item *pg.Node) bool { return c.surelyHas(item, name) }) {
		return nil
	}
	search := columnSearch{compiler: c, name: name, levels: levels, seen: map[*pg.CommonTableExpr]bool{}}
	for _, level := range levels[:len(levels)-1] {
		if slices.ContainsFunc(level.GetFromClause(), func(item *pg.Node) bool { return search.mayHave(item) }) {
			return unsupported("a subquery with a name that may be a column of the query around it, or its own table, is not supported across shards",
				"Write the column "+name+" with its table's name, or give the table "+name+" another alias.")
		}
	}
	return c.spend(search.visited)
}

func (c *compiler) surelyHas(item *pg.Node, name string) bool {
	if join := item.GetJoinExpr(); join != nil {
		return len(join.GetAlias().GetColnames()) == 0 && (c.surelyHas(join.GetLarg(), name) || c.surelyHas(join.GetRarg(), name))
	}
	table := item.GetRangeVar()
	return table != nil && len(table.GetAlias().GetColnames()) == 0 && c.tableHas(table, name)
}

func (c *compiler) tableHas(table *pg.RangeVar, name string) bool {
	relation := c.Planner.Table(c.Scope, table)
	return relation != nil && slices.Contains(relation.Columns, name)
}

// columnSearch looks for anything in an item of FROM, but for the levels themselves, that could give it a column of some name.
type columnSearch struct {
	*compiler
	name    string
	levels  []*pg.SelectStmt
	seen    map[*pg.CommonTableExpr]bool
	visited int
}

func (s *columnSearch) mayHave(item proto.Message) (found bool) {
	named := func(node *pg.Node) bool { return node.GetString_().GetSval() == s.name }
	walk(item, func(m proto.Message) bool {
		switch s.visited++; m := m.(type) {
		case *pg.SelectStmt:
			return !slices.Contains(s.levels, m)
		case *pg.RangeVar:
			found = found || s.tableHas(m, s.name) || s.withMayHave(m)
		case *pg.Alias:
			found = found || slices.ContainsFunc(m.GetColnames(), named)
		case *pg.CommonTableExpr:
			found = found || slices.ContainsFunc(m.GetAliascolnames(), named)
		case *pg.RangeFunction:
			found = found || m.GetAlias().GetAliasname() == s.name
		case *pg.ColumnDef:
			found = found || m.GetColname() == s.name
		case *pg.ResTarget:
			found = found || m.GetName() == s.name
		}
		return !found
	})
	return found
}

func (s *columnSearch) withMayHave(table *pg.RangeVar) bool {
	for _, level := range s.levels {
		for _, node := range level.GetWithClause().GetCtes() {
			if cte := node.GetCommonTableExpr(); cte.GetCtename() == table.GetRelname() && !s.seen[cte] {
				if s.seen[cte] = true; s.mayHave(cte) {
					return true
				}
			}
		}
	}
	return false
}
