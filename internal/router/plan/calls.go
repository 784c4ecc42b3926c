package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/builtin"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/terse"
)

// runOperators analyzes the users' operators that a node may mean. PostgreSQL looks
// up those of some syntax by name too, though the text doesn't spell them.
func (c code) runOperators(n *confine.Namespace, message proto.Message) {
	var named []*pg.Node
	var implied []string
	switch node := message.(type) {
	case *pg.A_Expr:
		switch named = node.GetName(); node.GetKind() {
		case pg.A_Expr_Kind_AEXPR_BETWEEN, pg.A_Expr_Kind_AEXPR_BETWEEN_SYM:
			implied = []string{">=", "<="}
		case pg.A_Expr_Kind_AEXPR_NOT_BETWEEN, pg.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM:
			implied = []string{"<", ">"}
		default:
		}
	case *pg.SubLink:
		named = node.GetOperName()
		implied = equalsIf(named == nil && node.GetTestexpr() != nil)
	case *pg.CaseExpr:
		implied = equalsIf(node.GetArg() != nil)
	case *pg.JoinExpr:
		implied = equalsIf(node.GetIsNatural() || node.GetUsingClause() != nil)
	}
	if named != nil {
		c.runFunctions(n, ast.NameOf(named), nil)
	}
	for _, name := range implied {
		c.runFunctions(n, ast.Name{Name: name}, nil)
	}
}

func equalsIf(compares bool) []string { return terse.Choose(compares, []string{"="}, nil) }

// runFunctions analyzes the users' functions that a name may mean.
func (c code) runFunctions(n *confine.Namespace, name ast.Name, args []*pg.Node) (aggregate, volatile bool) {
	for _, f := range c.Names.Candidates(name) {
		aggregate, volatile = aggregate || f.Aggregate, volatile || f.Volatile
		c.Add(effect.UserTypes)
		c.AddIf(volatile, effect.CallsVolatile)
		c.AddIf(f.Volatile, effect.ReachesVolatile)
		c.AddIf(f.Volatile && f.Language == "", effect.Varies)
		c.AddIf(f.Volatile && f.Language == "" && !orderless[f.Name], effect.Ticks)
		if changed := builtin.SettingOf[f.Name]; changed != "" && f.Language == "" && len(args) == 1 {
			changeSetting(c.Findings, SettingChange{Name: changed})
		}
		pure := !mayTake(f, len(args)) || c.runFunction(n, f, args)
		c.AddIf(f.Opaque, terse.Choose(pure, effect.CallsPure, effect.Opaque))
	}
	return aggregate, volatile
}

// runNamedType analyzes the checks of a type that a call's last argument names. If that is no literal, any may read the time.
func (c code) runNamedType(n *confine.Namespace, args []*pg.Node) {
	if len(args) == 0 {
		return
	}
	name := args[len(args)-1].GetAConst().GetSval()
	if name == nil {
		c.Add(effect.SharedClock, effect.ChecksClock)
		return
	}
	c.Exact = true
	parts, _ := lexer.Tokenize(name.GetSval()).Dotted()
	parts = slices.Insert(parts, 0, "") // for a name with no schema
	c.runFunctions(n, ast.Name{Schema: parts[len(parts)-2], Name: parts[len(parts)-1]}, nil)
}
