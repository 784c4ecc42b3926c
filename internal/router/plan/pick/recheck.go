package pick

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/sqlerr"
)

// Under SKIP LOCKED the last step may read tables with its own, later snapshot. Any row that the search has missed might have
// been locked then. But each row that it has picked must meet its conditions then too, or else the statement starts over.

var errReadsTwice = sqlerr.Unsupported("reading other tables both in the outputs of a subquery with SKIP LOCKED and outside it, on several shards,",
	"The two could see different commits. Read them all in one of those places.")

// conditionsBeside returns those of a pick's conditions that read a table, or nil if none does. A locked row keeps the others.
// It leaves out a volatile one, whose second answer would prove nothing.
func (b *picker) conditionsBeside(picked *pg.SelectStmt) *pg.Node {
	if picked.GetWhereClause() == nil {
		return nil
	}
	conditions := []*pg.Node{proto.CloneOf(picked.GetWhereClause())}
	if all := conditions[0].GetBoolExpr(); all.GetBoolop() == pg.BoolExprType_AND_EXPR {
		conditions = all.GetArgs()
	}
	varies := func(m proto.Message) bool {
		call, ok := m.(*pg.FuncCall)
		return ok && b.names.IsVolatile(ast.NameOf(call.GetFuncname()))
	}
	switch conditions = slices.DeleteFunc(conditions, func(condition *pg.Node) bool { return !b.namesTable(condition) || ast.Holds(condition, varies) }); len(conditions) {
	case 0:
		return nil
	case 1:
		return conditions[0]
	}
	return pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, conditions, 0)
}

// recheck returns a condition that fails the statement for a picked row which doesn't pass a test. A parameter has the versions.
func (b *picker) recheck(row string, versions int, test *pg.Node) *pg.Node {
	check := b.fragment("SELECT WHERE CASE WHEN NOT %s THEN true WHEN NULL THEN true ELSE zoneproof.retry_batch() END", among(versionOf(row), versions)).GetWhereClause()
	if b.err == nil {
		check.GetCaseExpr().GetArgs()[1].GetCaseWhen().Expr = test
	}
	return check
}

// rechecking returns a test of a change's row by its pick's conditions, which may know that row by another name.
func (b *picker) rechecking(picked *pg.SelectStmt, changed *pg.RangeVar) *pg.Node {
	conditions := b.conditionsBeside(picked)
	if conditions == nil {
		return nil
	}
	from := proto.CloneOf(picked.GetFromClause()[0])
	twin := from.GetRangeVar()
	if rowOf(twin) == rowOf(changed) { // that name then means the change's row, which is the same
		twin.Alias = &pg.Alias{Aliasname: "zoneproof_picked"}
	}
	test := b.fragment("SELECT WHERE EXISTS (SELECT WHERE %s = %s AND %s OPERATOR(pg_catalog.=) %s)",
		b.keyOf(twin), b.keyOf(changed), versionOf(rowOf(twin)), versionOf(rowOf(changed))).GetWhereClause()
	if query := test.GetSubLink().GetSubselect().GetSelectStmt(); query != nil {
		all := query.GetWhereClause().GetBoolExpr()
		query.FromClause, all.Args = []*pg.Node{from}, append(all.GetArgs(), conditions)
	}
	return test
}
