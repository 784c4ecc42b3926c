package merge

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/terse"
)

// A gathered table, or a view that is written out, becomes a subquery, whose whole row is an anonymous record. If the statement
// may tell that from the relation's own type, each use of the row is cast to it, which checks its columns' domains again.

// rowTypeSQL names a relation's type, if a user has made a cast from that, if its columns are renamed, or by tellsSQL.
const rowTypeSQL = `SELECT d.oid::pg_catalog.regtype FROM pg_catalog.pg_type d WHERE typrelid OPERATOR(pg_catalog.=) %s::pg_catalog.regclass
	AND (EXISTS (SELECT FROM pg_catalog.pg_cast WHERE castsource OPERATOR(pg_catalog.=) ANY (ARRAY[d.oid, d.typarray])) OR %t OR %s)`

// blindToTypes give the same for a record, so their argument is spared the cast.
var blindToTypes = terse.SetOf(`count json_agg jsonb_agg row_to_json to_json to_jsonb`)

// typeRows rewrites the uses of a member's whole row in its query. It refuses one that it can't be sure of.
func (g *gatherer) typeRows(m *member, level *pg.SelectStmt) error {
	if m.table == nil {
		return nil
	}
	exposed := g.exposedRows(m, level)
	if len(exposed) == 0 {
		return nil
	}
	pages, err := g.Shards.Run(nil, Statement{SQL: fmt.Sprintf(rowTypeSQL, pgsql.Literal(ast.Spelled(m.table)), m.renames(), g.tells)}, 0)
	if err != nil || len(pages[0].Rows) == 0 {
		return err
	}
	uses := g.wholeRows(m, level)
	for _, use := range uses {
		delete(exposed, use)
	}
	if len(exposed) > 0 {
		return unsupported("this use of the whole row of "+m.alias+" is not supported across shards in a statement that may need the row's type",
			"Give the table an alias that no other table or column has, and don't group by its row. Or name its columns one by one.")
	}
	// The cast would make a row of nulls of an outer join's null. The ELSE gives the output its name.
	typed, err := g.Planner.Parse(fmt.Sprintf("SELECT CASE WHEN pg_catalog.num_nulls(%[1]s.*) OPERATOR(pg_catalog.=) 1 THEN NULL ELSE (%[1]s.*)::%[2]s END", pgsql.Identifier(m.alias), valuesIn(pages[0].Rows[0])[0]))
	if err != nil {
		return err
	}
	forgetLocations(typed)
	for _, use := range uses {
		row := proto.CloneOf(valuesOf(typed.GetSelectStmt().GetTargetList())[0])
		if qualifier, function := lastTwo(use.GetColumnRef().GetFields()); qualifier != "" && function != "" {
			row.Node = &pg.Node_AIndirection{AIndirection: &pg.A_Indirection{Arg: &pg.Node{Node: row.Node}, Indirection: dotted(function)}}
		}
		use.Node = row.GetNode()
	}
	return nil
}

// exposedRows has all that may be the member's whole row, except in the places where a record is sure to do as well.
func (g *gatherer) exposedRows(m *member, level *pg.SelectStmt) map[*pg.Node]bool {
	exposed := map[*pg.Node]bool{}
	isColumn := hasField(m.fields, m.alias) || slices.ContainsFunc(level.GetFromClause(), func(item *pg.Node) bool { return g.surelyHas(item, m.alias) })
	walk(level, func(parent proto.Message) bool {
		ast.EachChild(parent, func(child proto.Message) {
			node, _ := child.(*pg.Node)
			qualifier, name := lastTwo(node.GetColumnRef().GetFields())
			mayBeRow := qualifier == m.alias && name == "" || qualifier == "" && name == m.alias && !isColumn
			if mayBeRow && !g.takesRecord(m, parent, node) || g.callsOnRow(m, node.GetColumnRef()) {
				exposed[node] = true
			}
		})
		return true
	})
	return exposed
}

// takesRecord is true where a row is only tested, sorted, grouped or taken apart.
func (g *gatherer) takesRecord(m *member, parent proto.Message, row *pg.Node) bool {
	switch parent := parent.(type) {
	case *pg.NullTest, *pg.SortBy, *pg.SelectStmt, *pg.WindowDef:
		return true
	case *pg.ResTarget, *pg.RowExpr:
		return bareName(row) == ""
	case *pg.FuncCall:
		return g.isBlind(m, parent)
	case *pg.A_Indirection:
		first := parent.GetIndirection()[0]
		return first.GetAStar() != nil || hasField(m.fields, first.GetString_().GetSval())
	}
	return false
}

// wholeRows lists the values t and t.*, and the calls t.f. It lists none if t may be another table, or if the rows are grouped by one,
// which a cast would not match.
func (g *gatherer) wholeRows(m *member, level *pg.SelectStmt) (uses []*pg.Node) {
	mayBeColumn := (&columnSearch{compiler: g.compiler, name: m.alias, seen: map[*pg.CommonTableExpr]bool{}}).mayHave(g.whole)
	isRow := func(node *pg.Node) bool {
		qualifier, name := lastTwo(node.GetColumnRef().GetFields())
		return qualifier == m.alias && name == "" || qualifier == "" && name == m.alias && !mayBeColumn
	}
	if countNames(level)[m.alias] != 1 || slices.ContainsFunc(level.GetGroupClause(), isRow) {
		return nil
	}
	// Under DISTINCT, what is sorted must be spelled as what is returned.
	sorted := func(order []*pg.Node) {
		for _, item := range order {
			if key := item.GetSortBy().GetNode(); isRow(key) {
				uses = append(uses, key)
			}
		}
	}
	if len(level.GetDistinctClause()) == 1 && level.GetDistinctClause()[0].GetNode() == nil &&
		slices.ContainsFunc(valuesOf(level.GetTargetList()), func(value *pg.Node) bool { return isRow(value) && bareName(value) != "" }) {
		sorted(level.GetSortClause())
	}
	walk(level, func(parent proto.Message) bool {
		switch parent := parent.(type) {
		case *pg.RangeSubselect, *pg.CommonTableExpr:
			return g.names[m.alias] == 1 // or else the name may be that of an outer query's table
		case *pg.FuncCall:
			if g.isBlind(m, parent) && isRow(parent.GetArgs()[0]) {
				return true
			}
			sorted(parent.GetAggOrder())
		}
		ast.EachChild(parent, func(child proto.Message) {
			node, _ := child.(*pg.Node)
			if isRow(node) && g.takesValue(m, parent, node) || g.callsOnRow(m, node.GetColumnRef()) {
				uses = append(uses, node)
			}
		})
		return true
	})
	return uses
}

// takesValue is false where t.* may stand for its columns, or t for an output.
func (g *gatherer) takesValue(m *member, parent proto.Message, row *pg.Node) bool {
	switch parent.(type) {
	case *pg.A_Indirection:
		return !g.takesRecord(m, parent, row)
	case *pg.FuncCall, *pg.NamedArgExpr, *pg.TypeCast, *pg.A_Expr, *pg.A_ArrayExpr, *pg.CoalesceExpr, *pg.MinMaxExpr, *pg.CaseExpr, *pg.CaseWhen,
		*pg.JsonValueExpr, *pg.SubLink:
		return true
	case *pg.ResTarget, *pg.RowExpr:
		return bareName(row) != ""
	}
	return false
}

// renames is true if the query has other names for the table's columns. A record would have those.
func (m *member) renames() bool { return len(m.table.GetAlias().GetColnames()) > 0 }

func (g *gatherer) isBlind(m *member, call *pg.FuncCall) bool {
	return blindToTypes[ast.NameOf(call.GetFuncname()).Builtin()] && !g.isUsers(call.GetFuncname()) && len(call.GetArgs()) == 1 && !m.renames()
}

// callsOnRow is true of t.f, if that means a user's f(t).
func (g *gatherer) callsOnRow(m *member, ref *pg.ColumnRef) bool {
	qualifier, name := lastTwo(ref.GetFields())
	return qualifier == m.alias && name != "" && !hasField(m.fields, name) && g.isUsers(dotted(name))
}

func (c *compiler) isUsers(name []*pg.Node) bool {
	return c.Planner.Functions(c.Scope, &pg.FuncCall{Funcname: name}) != nil
}
