package merge

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/terse"
)

// A gathered table becomes a subquery, whose whole row is an anonymous record. Users' functions, operators and
// casts can tell that from the table's own type, so where there are any, each use of the row is cast to it.
// That checks its columns' domains again. If a check may fail, the row must itself be handed to one of them.

// rowTypeSQL names a table's type, and says whether a user has made a cast from that, and whether a check of its columns'
// domains may fail. Last, it says whether the statement hands the row to what is declared for that type.
const rowTypeSQL = `SELECT d.oid::pg_catalog.regtype, has_cast, EXISTS (WITH RECURSIVE types (oid) AS (
		SELECT atttypid FROM pg_catalog.pg_attribute WHERE attrelid OPERATOR(pg_catalog.=) d.typrelid AND NOT attisdropped
		UNION SELECT b.typbasetype FROM types JOIN pg_catalog.pg_type b ON b.oid OPERATOR(pg_catalog.=) types.oid AND b.typtype OPERATOR(pg_catalog.=) 'd')
		SELECT FROM types d WHERE NOT ` + alwaysPassesSQL + `),
	EXISTS (SELECT FROM %s WHERE passed OPERATOR(pg_catalog.=) ANY (ARRAY[%s, '` + anyName + `']::pg_catalog.name[])
		AND (has_cast AND taker OPERATOR(pg_catalog.=) '` + castTaker + `' OR ` + operatorTakesSQL + ` OR ` + functionTakesSQL + `))
FROM pg_catalog.pg_type d, LATERAL (SELECT EXISTS (SELECT FROM pg_catalog.pg_cast WHERE castsource OPERATOR(pg_catalog.=) ANY (ARRAY[d.oid, d.typarray]))) AS casts (has_cast)
WHERE typrelid OPERATOR(pg_catalog.=) %s::pg_catalog.regclass`

// blindToTypes give the same for a record, so their argument is spared the cast.
var blindToTypes = terse.SetOf(`count json_agg jsonb_agg row_to_json to_json to_jsonb`)

// typeRows rewrites the uses of a member's whole row in its query. It leaves alone a name that may mean something else.
func (g *gatherer) typeRows(m *member, level *pg.SelectStmt) error {
	if m.table == nil || countNames(level)[m.alias] != 1 {
		return nil
	}
	uses := g.wholeRows(m, level)
	if len(uses) == 0 {
		return nil
	}
	pages, err := g.Shards.Run(nil, Statement{SQL: fmt.Sprintf(rowTypeSQL, g.passesSQL(), pgsql.Literal(m.alias), pgsql.Literal(ast.Spelled(m.table)))}, 0)
	if err != nil || len(pages[0].Rows) == 0 {
		return err
	}
	facts := valuesIn(pages[0].Rows[0])
	hasCast, mayFail, isTaken := facts[1][0] == 't', facts[2][0] == 't', facts[3][0] == 't'
	if !hasCast && !m.renames() && !g.callsUsers(m) || mayFail && !isTaken && !g.showsRenamed(m) {
		return nil
	}
	// The cast would make a row of nulls of an outer join's null. The ELSE gives the output its name.
	typed, err := g.Planner.Parse(fmt.Sprintf("SELECT CASE WHEN pg_catalog.num_nulls(%[1]s.*) OPERATOR(pg_catalog.=) 1 THEN NULL ELSE (%[1]s.*)::%[2]s END", quoted(m.alias), facts[0]))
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

// wholeRows lists the values t and t.*, and the calls t.f. It lists none if the rows are grouped by one, which a cast would not match.
func (g *gatherer) wholeRows(m *member, level *pg.SelectStmt) (uses []*pg.Node) {
	mayBeColumn := (&columnSearch{compiler: g.compiler, name: m.alias, seen: map[*pg.CommonTableExpr]bool{}}).mayHave(g.whole)
	isRow := func(node *pg.Node) bool {
		qualifier, name := lastTwo(node.GetColumnRef().GetFields())
		return qualifier == m.alias && name == "" || qualifier == "" && name == m.alias && !mayBeColumn
	}
	if slices.ContainsFunc(level.GetGroupClause(), isRow) {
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
			if isRow(node) && takesValue(parent, node) || g.callsOnRow(m, node.GetColumnRef()) {
				uses = append(uses, node)
			}
		})
		return true
	})
	return uses
}

// takesValue is false where t.* may stand for its columns, or t for an output.
func takesValue(parent proto.Message, row *pg.Node) bool {
	switch parent.(type) {
	case *pg.FuncCall, *pg.NamedArgExpr, *pg.TypeCast, *pg.A_Expr, *pg.A_ArrayExpr, *pg.CoalesceExpr, *pg.MinMaxExpr, *pg.CaseExpr, *pg.CaseWhen:
		return true
	case *pg.ResTarget:
		return bareName(row) != ""
	}
	return false
}

// renames is true if the query has other names for the table's columns. A record would have those.
func (m *member) renames() bool { return len(m.table.GetAlias().GetColnames()) > 0 }

// showsRenamed is true if such a row is made into JSON, which would show those names.
func (g *gatherer) showsRenamed(m *member) bool {
	for p := range g.passes {
		if m.renames() && p.name == m.alias && strings.Contains(p.taker, "json") {
			return true
		}
	}
	return false
}

func (g *gatherer) isBlind(m *member, call *pg.FuncCall) bool {
	return blindToTypes[ast.NameOf(call.GetFuncname()).Builtin()] && !g.isUsers(call.GetFuncname()) && len(call.GetArgs()) == 1 && !m.renames()
}

// callsOnRow is true of t.f, if that means a user's f(t).
func (g *gatherer) callsOnRow(m *member, ref *pg.ColumnRef) bool {
	qualifier, name := lastTwo(ref.GetFields())
	return qualifier == m.alias && name != "" && !hasField(m.fields, name) && g.isUsers(dotted(name))
}

// callsUsers reports whether the query may call a user's function or operator.
func (g *gatherer) callsUsers(m *member) bool {
	return ast.Holds(g.whole, func(node proto.Message) bool {
		switch node := node.(type) {
		case *pg.FuncCall:
			return g.isUsers(node.GetFuncname())
		case *pg.A_Expr:
			return g.isUsers(node.GetName())
		case *pg.ColumnRef:
			return g.callsOnRow(m, node)
		}
		return false
	})
}

func (c *compiler) isUsers(name []*pg.Node) bool {
	return c.Planner.Functions(c.Scope, &pg.FuncCall{Funcname: name}) != nil
}
