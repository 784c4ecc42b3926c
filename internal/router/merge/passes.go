package merge

import (
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/terse"
)

// A cast that may fail is made only for a statement that hands the value to something which can tell its type.

// pass says that a statement hands a column or a whole row to a function, an operator, or one of the takers below.
type pass struct{ taker, name string }

const (
	arrayTaker = "[]"
	castTaker  = "::"
	// comparison is the taker where the syntax implies one.
	comparison = "()"
	// anyName stands for a value that the statement has renamed, or doesn't name.
	anyName = ""
)

// keepTypes are the built-in functions whose result can have the domain of an argument.
var keepTypes = terse.SetOf(`any_value array_agg first_value lag last_value lead nth_value unnest`)

// notePasses records those of a whole statement.
func (c *compiler) notePasses(stmt *pg.Node) {
	c.passes = map[pass]bool{}
	aliases := aliasesIn(stmt)
	note := func(taker string, values ...*pg.Node) {
		for _, name := range c.namesIn(values) {
			if aliases[name] {
				name = anyName
			}
			c.passes[pass{taker, name}] = true
		}
	}
	walk(stmt, func(node proto.Message) bool {
		switch node := node.(type) {
		case *pg.FuncCall:
			note(takerOf(node.GetFuncname()), node.GetArgs()...)
		case *pg.ColumnRef:
			if qualifier, name := lastTwo(node.GetFields()); qualifier != "" && name != "" && c.isUsers(dotted(name)) {
				note(name, columnRef(qualifier))
			}
		case *pg.A_Expr:
			note(takerOf(node.GetName()), node.GetLexpr(), node.GetRexpr())
		case *pg.CaseExpr:
			note(comparison, node.GetArg())
		case *pg.JoinExpr:
			if node.GetIsNatural() {
				c.passes[pass{comparison, anyName}] = true
			}
			for _, name := range node.GetUsingClause() {
				note(comparison, columnRef(name.GetString_().GetSval()))
			}
		case *pg.SubLink:
			if node.GetSubLinkType() == pg.SubLinkType_ARRAY_SUBLINK {
				note(arrayTaker, node.GetSubselect())
			} else if node.GetTestexpr() != nil {
				note(takerOf(node.GetOperName()), node.GetTestexpr(), node.GetSubselect())
			}
		case *pg.A_ArrayExpr:
			note(arrayTaker, node.GetElements()...)
		case *pg.TypeCast:
			note(castTaker, node.GetArg())
		}
		return true
	})
}

// takerOf takes the name of a function or operator. That of IN (SELECT) is empty.
func takerOf(qualified []*pg.Node) string {
	_, name := lastTwo(qualified)
	switch {
	case name == "array_fill":
		return arrayTaker
	case name == "" || strings.Contains(name, "BETWEEN"):
		return comparison
	}
	return name
}

// aliasesIn has the names that a statement gives to columns.
func aliasesIn(stmt *pg.Node) map[string]bool {
	aliases := map[string]bool{}
	walk(stmt, func(node proto.Message) bool {
		var names []*pg.Node
		switch node := node.(type) {
		case *pg.SelectStmt:
			for _, target := range node.GetTargetList() {
				aliases[target.GetResTarget().GetName()] = true
			}
		case *pg.Alias:
			names = node.GetColnames()
		case *pg.CommonTableExpr:
			names = node.GetAliascolnames()
		}
		for _, name := range names {
			aliases[name.GetString_().GetSval()] = true
		}
		return true
	})
	return aliases
}

// namesIn lists the columns and whole rows from which values may have their types.
func (c *compiler) namesIn(values []*pg.Node) (names []string) {
	for _, value := range values {
		walk(value, func(node proto.Message) bool {
			switch node := node.(type) {
			case *pg.ColumnRef:
				qualifier, name := lastTwo(node.GetFields())
				if name == "" {
					name = qualifier
				}
				names = append(names, name)
			case *pg.SelectStmt:
				if len(node.GetTargetList()) > 0 {
					names = append(names, c.namesIn(node.GetTargetList())...)
					return false
				}
			case *pg.FuncCall:
				if keepTypes[ast.NameOf(node.GetFuncname()).Builtin()] || c.isUsers(node.GetFuncname()) {
					names = append(names, c.namesIn(node.GetArgs())...)
				}
				return false
			case *pg.A_Indirection:
				return node.GetArg().GetColumnRef() == nil
			case *pg.A_Expr:
				return node.GetKind() == pg.A_Expr_Kind_AEXPR_NULLIF
			case *pg.TypeCast:
				return false
			}
			return true
		})
	}
	return names
}

// passesSQL is an item of FROM with the statement's passes.
func (c *compiler) passesSQL() string {
	var takers, names []string
	for _, p := range slices.SortedFunc(maps.Keys(c.passes), func(a, b pass) int { return strings.Compare(a.taker+" "+a.name, b.taker+" "+b.name) }) {
		takers, names = append(takers, pgsql.Literal(p.taker)), append(names, pgsql.Literal(p.name))
	}
	unnest := func(literals []string) string {
		return "pg_catalog.unnest(ARRAY[" + strings.Join(literals, ", ") + "]::pg_catalog.name[])"
	}
	return "ROWS FROM (" + unnest(takers) + ", " + unnest(names) + ") AS passes (taker, passed)"
}
