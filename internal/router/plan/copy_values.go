package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/terse"
)

// The order of a copy's rows also decides how a sum of floats is rounded, and which of equal values such as 1.0 and 1.00 is
// kept. PostgreSQL may evaluate a subquery in an expression more than once, but a WITH query, a view or an item of FROM has one
// result. So those run on each shard only if their values are proved not to depend on that order (journal/bugs/order-of-copies-splits-subquery.md).

var (
	// choosers return one of their inputs, or keep one of those that are equal.
	choosers = terse.SetOf(`max min mode percentile_disc range_agg range_intersect_agg`)
	// Given no floats, these make none. Given values that have one spelling, they make only such.
	plainOperators = terse.SetOf(`+ - * % || = <> < <= > >= ~~ ~~*`)
	plainFunctions = terse.SetOf(`abs btrim count date_trunc left length lower right split_part substr substring upper`)
	plainTypes     = terse.SetOf(`bool date int2 int4 int8 text timestamp timestamptz uuid varchar`)
)

func (a *analysis) visitSubquery(n *confine.Namespace, stmt *pg.SelectStmt) {
	a.subqueries++
	a.Sublinks[stmt] = a.selectRows(stmt, n).Columns
	a.subqueries--
}

// choosesByOrder reports whether the query may round or spell a value differently on each shard.
func (q *copyQuery) choosesByOrder() bool { return q.choosesBy(q.callChooses) }

func (q *copyQuery) choosesBy(callChooses func(*pg.FuncCall) bool) (chooses bool) {
	stmt := q.stmt
	merges := len(stmt.GetGroupClause()) > 0 || len(stmt.GetDistinctClause()) == 1 && stmt.GetDistinctClause()[0].GetNode() == nil ||
		stmt.GetLarg() != nil && (!stmt.GetAll() || stmt.GetOp() != pg.SetOperation_SETOP_UNION)
	if merges && !q.keepsRowsApart() && !q.outputsHaveOneSpelling(stmt) {
		return true
	}
	var visit func(proto.Message)
	visit = func(node proto.Message) {
		if inner, ok := node.(*pg.SelectStmt); ok && inner != stmt || !q.a.Spend(1) {
			return
		}
		if call, ok := node.(*pg.FuncCall); ok {
			chooses = chooses || callChooses(call)
		}
		ast.EachChild(node, visit)
	}
	visit(stmt)
	return chooses
}

func (q *copyQuery) callChooses(call *pg.FuncCall) bool {
	name, inputs := ast.NameOf(call.GetFuncname()).Builtin(), slices.Concat(call.GetArgs(), call.GetAggOrder())
	switch {
	case choosers[name] || call.GetAggDistinct() && name != "count":
		return !q.allPlain(inputs, true)
	case totals[name]: // one of known floats has its inputs sorted
		return !q.hasFloats(call) && !q.allPlain(call.GetArgs(), false)
	}
	return false
}

// keepsRowsApart is true if one table's whole primary key is among the groups, or the outputs of a DISTINCT.
func (q *copyQuery) keepsRowsApart() bool {
	values := terse.Choose(len(q.stmt.GetGroupClause()) > 0, q.stmt.GetGroupClause(), q.stmt.GetTargetList())
	return len(q.tables) == 1 && len(q.tables[0].PrimaryKey) > 0 && !slices.ContainsFunc(q.tables[0].PrimaryKey, func(key string) bool {
		return !slices.ContainsFunc(values, func(value *pg.Node) bool {
			if target := value.GetResTarget(); target != nil {
				value = target.GetVal()
			}
			return ast.NameOf(value.GetColumnRef().GetFields()).Name == key
		})
	})
}

func (q *copyQuery) outputsHaveOneSpelling(stmt *pg.SelectStmt) bool {
	if stmt.GetLarg() != nil {
		return q.outputsHaveOneSpelling(stmt.GetLarg()) && q.outputsHaveOneSpelling(stmt.GetRarg())
	}
	side := &copyQuery{a: q.a, n: q.n, stmt: stmt}
	side.readFrom()
	return stmt.GetValuesLists() == nil && (stmt == q.stmt || stmt.GetWithClause() == nil) && side.allPlain(stmt.GetTargetList(), true)
}

// allPlain reports whether expressions surely hold no float. If spelled is set, they must also have one spelling for each value.
func (q *copyQuery) allPlain(expressions []*pg.Node, spelled bool) bool {
	return !slices.ContainsFunc(expressions, func(expression *pg.Node) bool { return !q.isPlain(expression, spelled) })
}

func (q *copyQuery) isPlain(message proto.Message, spelled bool) (plain bool) {
	switch node := message.(type) {
	case *pg.ColumnRef:
		return q.isPlainColumn(ast.NameOf(node.GetFields()), spelled)
	case *pg.A_Const:
		return !spelled || node.GetFval() == nil
	case *pg.TypeCast:
		name := ast.NameOf(node.GetTypeName().GetNames()).Builtin()
		exact := name == "numeric" && (!spelled || node.GetTypeName().GetTypmods() != nil)
		return exact || plainTypes[name] && (!spelled || name != "text" && name != "varchar" || q.isPlain(node.GetArg(), true))
	case *pg.FuncCall:
		name := ast.NameOf(node.GetFuncname()).Builtin()
		if spelled && naming.AggregateFunctions[name] { // which is judged by itself
			return true
		}
		plain = plainFunctions[name]
	case *pg.A_Expr:
		operator := ast.NameOf(node.GetName()).Builtin()
		plain = plainOperators[operator] || !spelled && (operator == "/" || strings.Contains(operator, "BETWEEN"))
	case *pg.CaseExpr, *pg.CaseWhen, *pg.CoalesceExpr: // which could mix 0 with 0.00
		plain = !spelled
	case *pg.Node, *pg.ResTarget, *pg.SortBy, *pg.List, *pg.String, *pg.BoolExpr, *pg.NullTest, *pg.RowExpr:
		plain = true
	}
	ast.EachChild(message, func(child proto.Message) { plain = plain && q.a.Spend(1) && q.isPlain(child, spelled) })
	return plain
}

// isPlainColumn knows only those of the query's own reference tables. A star has no name.
func (q *copyQuery) isPlainColumn(name ast.Name, spelled bool) (plain bool) {
	for _, t := range q.tables {
		for _, column := range t.Columns {
			if name.Schema != "" && name.Schema != t.alias || name.Name != "" && name.Name != column {
				continue
			}
			if !isPlainIn(t.Relation, column, spelled) {
				return false
			}
			plain = true
		}
	}
	return plain
}

func isPlainIn(r *catalog.Relation, column string, spelled bool) bool {
	if spelled {
		return slices.Contains(r.Sortable, column)
	}
	return !slices.Contains(r.Floats, column)
}
