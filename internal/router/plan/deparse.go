package plan

import (
	"crypto/rand"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// MaxTreeDepth bounds the nested messages of a tree that is written out (54001). The
// deparser takes about 1 KB of the C stack for each, and overflowing that ends the process.
const MaxTreeDepth = 4 * MaxDepth

// treeVersion is what the deparser demands of a tree. Even an empty one has it.
var treeVersion = func() int32 {
	tree, _ := pg.Parse("")
	return tree.GetVersion()
}()

var errUnwritable = unsupported("this syntax, in a statement that the router must rewrite,", "Write it in a simpler form.")

// bracketsMark is a function whose name no client can know. Erasing the name leaves its argument in brackets.
var bracketsMark = "brackets_" + strings.ToLower(rand.Text())

// Deparse writes one statement as SQL that parses back to the same tree, or fails. The
// library's deparser alone does not: it drops some brackets, and some clauses.
func Deparse(node *pg.Node) (string, error) {
	if deeperThan(node, MaxTreeDepth) {
		return "", errTooDeep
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
	if _, err := checkLimits(sql, func(token, int) {}); err != nil {
		return "", false
	}
	got, err := parse(sql)
	return sql, err == nil && len(got) == 1 && sameTree(want.ProtoReflect(), got[0].GetStmt().ProtoReflect())
}

func deeperThan(tree proto.Message, depth int) bool {
	deeper := depth == 0
	eachChild(tree, func(child proto.Message) { deeper = deeper || deeperThan(child, depth-1) })
	return deeper
}

// flattenLogic gives the ANDs and ORs that the router has built the form that the parser would.
func flattenLogic(tree proto.Message) {
	eachChild(tree, flattenLogic)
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
	eachChild(tree, markOperands)
	markNames(tree)
	node, _ := tree.(*pg.Node)
	if selected := node.GetAIndirection(); selected != nil && selected.GetArg().GetColumnRef() == nil {
		mark(selected.GetArg())
	} else if hasOperator(node) {
		mark(node)
	}
}

// markNames keeps the deparser from respelling a type, as it turns 't'::boolean into true, and quotes windows' names, which it doesn't.
func markNames(tree proto.Message) {
	quoted := func(name string) string { return choose(name == "", "", pgx.Identifier{name}.Sanitize()) }
	switch m := tree.(type) {
	case *pg.TypeName:
		if names := m.GetNames(); len(names) == 2 && names[0].GetString_().GetSval() == "pg_catalog" {
			names[1] = pg.MakeStrNode(bracketsMark + names[1].GetString_().GetSval())
		}
	case *pg.WindowDef:
		m.Name = quoted(m.GetName())
	}
}

func mark(node *pg.Node) {
	node.Node = pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode(bracketsMark)}, []*pg.Node{{Node: node.GetNode()}}, 0).GetNode()
}

// infixFunctions are those that SQL also writes as operators, such as AT TIME ZONE.
var infixFunctions = setOf(`timezone overlaps is_normalized`)

func hasOperator(node *pg.Node) bool {
	switch held := node.GetNode().(type) {
	case *pg.Node_AExpr, *pg.Node_BoolExpr, *pg.Node_NullTest, *pg.Node_BooleanTest, *pg.Node_CollateClause, *pg.Node_JsonIsPredicate:
		return true
	case *pg.Node_SubLink:
		return held.SubLink.GetTestexpr() != nil
	case *pg.Node_XmlExpr:
		return held.XmlExpr.GetOp() == pg.XmlExprOp_IS_DOCUMENT
	case *pg.Node_FuncCall:
		return held.FuncCall.GetFuncformat() == pg.CoercionForm_COERCE_SQL_SYNTAX && infixFunctions[nameOf(held.FuncCall.GetFuncname()).name]
	}
	return false
}

// sameTree compares all but positions in the text. An enum that want leaves unset stands for its first value.
func sameTree(want, got protoreflect.Message) bool {
	same := true
	want.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		same = isPosition(field) || got.Has(field) && sameValue(field, value, got.Get(field))
		return same
	})
	got.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		same = same && (want.Has(field) || isPosition(field) || field.Enum() != nil && !field.IsList() && value.Enum() == 1)
		return same
	})
	return same
}

func isPosition(field protoreflect.FieldDescriptor) bool {
	return field.Kind() == protoreflect.Int32Kind && strings.HasSuffix(string(field.Name()), "location")
}

func sameValue(field protoreflect.FieldDescriptor, want, got protoreflect.Value) bool {
	switch {
	case field.Message() == nil:
		return want.Equal(got)
	case !field.IsList():
		return sameTree(want.Message(), got.Message())
	}
	same := want.List().Len() == got.List().Len()
	for i := 0; same && i < want.List().Len(); i++ {
		same = sameTree(want.List().Get(i).Message(), got.List().Get(i).Message())
	}
	return same
}
