package confine

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/sql/ast"
)

// retry never returns. It fails with 40001.
var retry = ast.Name{Schema: ast.OwnSchema, Name: "retry_batch"}

// CheckedKey returns an expression that counts as a given key, and fails unless another has that value too. Both are casts to one type.
func CheckedKey(given, computed *pg.Node) *pg.Node {
	equals := []*pg.Node{pg.MakeStrNode(ast.SystemSchema), pg.MakeStrNode("=")}
	listed := func(value *pg.Node) *pg.Node { // since arrays' nulls are equal
		return &pg.Node{Node: &pg.Node_AArrayExpr{AArrayExpr: &pg.A_ArrayExpr{Elements: []*pg.Node{value}}}}
	}
	failure := pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode(retry.Schema), pg.MakeStrNode(retry.Name)}, nil, 0)
	text := &pg.TypeName{Names: []*pg.Node{pg.MakeStrNode(ast.SystemSchema), pg.MakeStrNode("text")}, Typemod: -1}
	for _, to := range []*pg.TypeName{text, given.GetTypeCast().GetTypeName()} {
		failure = &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: failure, TypeName: to}}}
	}
	return &pg.Node{Node: &pg.Node_CaseExpr{CaseExpr: &pg.CaseExpr{
		Args:      []*pg.Node{pg.MakeCaseWhenNode(pg.MakeAExprNode(pg.A_Expr_Kind_AEXPR_OP, equals, listed(computed), listed(given), 0), given, 0)},
		Defresult: failure,
	}}}
}

// givenKey returns that of such an expression, or nil for any other.
func givenKey(e *pg.CaseExpr) *pg.Node {
	if len(e.GetArgs()) != 1 || ast.NameOf(e.GetDefresult().GetTypeCast().GetArg().GetTypeCast().GetArg().GetFuncCall().GetFuncname()) != retry {
		return nil
	}
	return e.GetArgs()[0].GetCaseWhen().GetResult()
}
