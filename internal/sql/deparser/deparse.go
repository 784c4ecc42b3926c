package deparser

import (
	"crypto/rand"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/sql/parser"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/terse"
)

// MaxTreeDepth bounds the nested messages of a tree that is written out (54001). The
// deparser takes about 1 KB of the C stack for each, and overflowing that ends the process.
const MaxTreeDepth = 4 * parser.MaxDepth

// treeVersion is what the deparser demands of a tree. Even an empty one has it.
var treeVersion = func() int32 {
	tree, _ := pg.Parse("")
	return tree.GetVersion()
}()

var errUnwritable = sqlerr.Unsupported("this syntax, in a statement that the router must rewrite,", "Write it in a simpler form.")

// bracketsMark is a function whose name no client can know. Erasing the name leaves its argument in brackets.
var bracketsMark = "brackets_" + strings.ToLower(rand.Text())

// Deparse writes one statement as SQL that parses back to the same tree, or fails. The
// library's deparser alone does not: it drops some brackets, and some clauses.
func Deparse(node *pg.Node) (string, error) {
	if deeperThan(node, MaxTreeDepth) {
		return "", parser.ErrTooDeep
	}
	want := proto.CloneOf(node)
	flattenLogic(want)
	if sql, ok := writeOut(want, want); ok {
		return sql, nil
	}
	marked := proto.CloneOf(want)
	if markOperands(marked); !deeperThan(marked, MaxTreeDepth) {
		if sql, ok := writeOut(marked, want); ok {
			return sql, nil
		}
	}
	return "", errUnwritable
}

// writeOut reports whether the text of a tree parses as want.
func writeOut(node, want *pg.Node) (string, bool) {
	sql, err := pg.Deparse(&pg.ParseResult{Version: treeVersion, Stmts: []*pg.RawStmt{{Stmt: node}}}) //nolint:forbidigo // its one caller
	if err != nil {
		return "", false
	}
	sql = strings.ReplaceAll(sql, bracketsMark, "")
	if _, err := parser.CheckLimits(sql, func(lexer.Token, int) {}); err != nil {
		return "", false
	}
	got, err := parser.Statements(sql)
	return sql, err == nil && len(got) == 1 && ast.Same(want.ProtoReflect(), got[0].GetStmt().ProtoReflect())
}

func deeperThan(tree proto.Message, depth int) bool {
	deeper := depth == 0
	ast.EachChild(tree, func(child proto.Message) { deeper = deeper || deeperThan(child, depth-1) })
	return deeper
}

// flattenLogic gives the ANDs and ORs that the router has built the form that the parser would.
func flattenLogic(tree proto.Message) {
	ast.EachChild(tree, flattenLogic)
	node, _ := tree.(*pg.Node)
	switch e := node.GetBoolExpr(); {
	case len(e.GetArgs()) == 0 || e.GetBoolop() == pg.BoolExprType_NOT_EXPR:
	case len(e.GetArgs()) == 1:
		node.Node = e.GetArgs()[0].GetNode()
	case e.GetArgs()[0].GetBoolExpr().GetBoolop() == e.GetBoolop():
		e.Args = slices.Concat(e.GetArgs()[0].GetBoolExpr().GetArgs(), e.GetArgs()[1:])
	}
}

// markOperands has every expression that a neighbouring operator could pull apart written in brackets.
func markOperands(tree proto.Message) {
	ast.EachChild(tree, markOperands)
	markNames(tree)
	node, _ := tree.(*pg.Node)
	if selected := node.GetAIndirection(); selected != nil && selected.GetArg().GetColumnRef() == nil {
		mark(selected.GetArg())
	} else if hasOperator(node) {
		mark(node)
	}
}

// markNames keeps the deparser from respelling a type, as it turns 't'::boolean into true, and quotes windows' and arguments' names, which it doesn't.
func markNames(tree proto.Message) {
	quoted := func(name string) string { return terse.Choose(name == "", "", pgsql.Identifier(name)) }
	switch m := tree.(type) {
	case *pg.TypeName:
		if names := m.GetNames(); len(names) == 2 && names[0].GetString_().GetSval() == "pg_catalog" {
			names[1] = pg.MakeStrNode(bracketsMark + names[1].GetString_().GetSval())
		}
	case *pg.NamedArgExpr:
		m.Name = quoted(m.GetName())
	case *pg.WindowDef:
		m.Name = quoted(m.GetName())
	}
}

func mark(node *pg.Node) {
	node.Node = pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode(bracketsMark)}, []*pg.Node{{Node: node.GetNode()}}, 0).GetNode()
}

// infixFunctions are those that SQL also writes as operators, such as AT TIME ZONE.
var infixFunctions = terse.SetOf(`timezone overlaps is_normalized`)

func hasOperator(node *pg.Node) bool {
	switch held := node.GetNode().(type) {
	case *pg.Node_AExpr, *pg.Node_BoolExpr, *pg.Node_NullTest, *pg.Node_BooleanTest, *pg.Node_CollateClause, *pg.Node_JsonIsPredicate:
		return true
	case *pg.Node_SubLink:
		return held.SubLink.GetTestexpr() != nil
	case *pg.Node_XmlExpr:
		return held.XmlExpr.GetOp() == pg.XmlExprOp_IS_DOCUMENT
	case *pg.Node_FuncCall:
		return held.FuncCall.GetFuncformat() == pg.CoercionForm_COERCE_SQL_SYNTAX && infixFunctions[ast.NameOf(held.FuncCall.GetFuncname()).Name]
	}
	return false
}
