package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
)

// variation finds what may give another value each time that it is evaluated. It also looks
// behind operators, casts, the notation t.f, and functions that are not declared volatile.
type variation struct {
	code  code
	level *confine.Namespace
}

func newVariation(n naming.Names) variation {
	return variation{newAnalysis(new(reader), n, &Statement{}, Plan{}).code, confine.NewLevel(nil)}
}

// within looks at a whole expression.
func (v variation) within(node proto.Message) bool {
	found := v.at(node)
	ast.EachChild(node, func(child proto.Message) { found = found || v.within(child) })
	return found
}

// at leaves out a node's operands.
func (v variation) at(message proto.Message) (declared bool) {
	v.code.Remove(effect.Varies)
	switch node := message.(type) {
	case *pg.FuncCall:
		declared = v.code.Names.IsVolatile(ast.NameOf(node.GetFuncname()))
		v.call(ast.NameOf(node.GetFuncname()), len(node.GetArgs()))
	case *pg.TypeName:
		v.call(ast.NameOf(node.GetNames()), 0)
	case *pg.ColumnRef:
		if name := ast.NameOf(node.GetFields()); name.Schema != "" {
			v.call(ast.Name{Name: name.Name}, 1)
		}
	case *pg.A_Indirection:
		for _, field := range node.GetIndirection() {
			v.call(ast.Name{Name: field.GetString_().GetSval()}, 1)
		}
	default:
		v.code.runOperators(v.level, node)
	}
	return declared || v.code.Has(effect.Varies)
}

func (v variation) call(name ast.Name, args int) {
	v.code.runFunctions(v.level, name, make([]*pg.Node, args))
}
