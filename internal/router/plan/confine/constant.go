package confine

import (
	"bytes"
	"slices"
	"sort"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/catalog"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/terse"
)

// origin says where a constant's value is found.
type origin uint8

// The origins.
const (
	FromPlan    origin = iota // in constant.value, nil for NULL
	FromLiteral               // in Statement.literals[constant.index]
	FromParam                 // in Params.Values[constant.index]
	// These are only in users' code, where a parameter is the function's.
	FromVariable // in frame.references[constant.index]
	FromRow      // the key of some row that the shard has
)

// Constant is an expression whose value is known before the statement runs.
type Constant struct {
	Origin origin
	Index  int
	Value  []byte
	// Cast is the kind of type that it is cast to, if any. Only casts that
	// keep a key's value, or else fail, are accepted.
	Cast    catalog.KeyType
	Number  bool // a literal with no quotes
	Negated bool
	Array   bool // it stands for its elements
}

// Equal reports whether two are the same in every execution.
func (c Constant) Equal(other Constant) bool {
	return c.Origin == other.Origin && c.Index == other.Index && c.Cast == other.Cast && c.Number == other.Number &&
		c.Negated == other.Negated && c.Array == other.Array && bytes.Equal(c.Value, other.Value) && (c.Value == nil) == (other.Value == nil)
}

// KeyTypes gives the kind of each built-in type that a key may have.
var KeyTypes = map[string]catalog.KeyType{
	"int2": catalog.IntegerKey, "int4": catalog.IntegerKey, "int8": catalog.IntegerKey,
	"text": catalog.TextKey, "varchar": catalog.TextKey,
	"uuid": catalog.UUIDKey,
}

// Constants returns an expression as one constant, or an array expression as
// the constants that give its elements. It returns nil for anything else.
func (s *Text) Constants(node *pg.Node, array bool) []Constant {
	if s.Variables != nil {
		if values, ok := s.codeConstants(node); ok {
			return terse.Choose(array, AsElements(values), values)
		}
	}
	switch n := node.GetNode().(type) {
	case *pg.Node_ParamRef:
		return []Constant{{Origin: FromParam, Index: int(n.ParamRef.GetNumber()) - 1, Array: array}}
	case *pg.Node_AConst:
		return s.literalConstant(n.AConst, array)
	case *pg.Node_AArrayExpr:
		if array {
			return s.AllConstants(n.AArrayExpr.GetElements())
		}
	case *pg.Node_CaseExpr:
		return s.Constants(givenKey(n.CaseExpr), array)
	case *pg.Node_TypeCast:
		return WithCast(s.Constants(n.TypeCast.GetArg(), array), KeyTypeOf(n.TypeCast.GetTypeName(), array))
	case *pg.Node_AExpr:
		if !array && n.AExpr.GetLexpr() == nil && ast.NameOf(n.AExpr.GetName()).Builtin() == "-" {
			if c := s.Constants(n.AExpr.GetRexpr(), false); len(c) == 1 && c[0].Origin != FromRow && c[0].Cast == catalog.IntegerKey {
				c[0].Negated = !c[0].Negated
				return c
			}
		}
	}
	return nil
}

// AllConstants returns nil unless every expression is a constant.
func (s *Text) AllConstants(nodes []*pg.Node) []Constant {
	var all []Constant
	for _, node := range nodes {
		c := s.Constants(node, false)
		if c == nil {
			return nil
		}
		all = append(all, c...)
	}
	return all
}

// codeConstants reads what only users' code may give as a key: a variable, or
// a choice among several.
func (s *Text) codeConstants(node *pg.Node) (values []Constant, ok bool) {
	switch n := node.GetNode().(type) {
	case *pg.Node_ParamRef:
		return slices.Clone(s.Variables[n.ParamRef]), true
	case *pg.Node_ColumnRef:
		return slices.Clone(s.Variables[n.ColumnRef]), true
	case *pg.Node_CoalesceExpr:
		return s.AllConstants(n.CoalesceExpr.GetArgs()), true
	case *pg.Node_CaseExpr:
		var results []*pg.Node
		for _, when := range n.CaseExpr.GetArgs() {
			results = append(results, when.GetCaseWhen().GetResult())
		}
		if otherwise := n.CaseExpr.GetDefresult(); otherwise != nil {
			results = append(results, otherwise)
		}
		return s.AllConstants(results), true
	}
	return nil, false
}

// AsElements makes variables stand for their elements.
func AsElements(values []Constant) (elements []Constant) {
	for _, c := range values {
		if c.Origin != FromVariable || c.Array {
			return nil
		}
		c.Array = true
		elements = append(elements, c)
	}
	return elements
}

// KeyTypeOf is empty for a type that could change a key's value.
func KeyTypeOf(name *pg.TypeName, array bool) catalog.KeyType {
	if len(name.GetTypmods()) > 0 || (len(name.GetArrayBounds()) > 0) != array {
		return ""
	}
	return KeyTypes[ast.NameOf(name.GetNames()).Builtin()]
}

// WithCast changes values in place, or returns nil if the cast would change a key.
func WithCast(values []Constant, keyType catalog.KeyType) []Constant {
	if keyType == "" || slices.ContainsFunc(values, func(c Constant) bool { return c.Cast != "" && c.Cast != keyType }) {
		return nil
	}
	for i := range values {
		values[i].Cast = keyType
	}
	return values
}

func (s *Text) literalConstant(node *pg.A_Const, array bool) []Constant {
	c := Constant{Number: node.GetIval() != nil || node.GetFval() != nil, Array: array}
	switch {
	case node.GetIsnull():
		return []Constant{c}
	case !c.Number && node.GetSval() == nil:
		return nil
	}
	// The parser folds minus signs into a number, which then starts at the first.
	start := int(node.GetLocation())
	i := sort.Search(len(s.Literals), func(i int) bool { return s.Literals[i].Start >= start })
	if start >= 0 && i < len(s.Literals) {
		if signs := s.SQL[start:s.Literals[i].Start]; strings.TrimLeft(signs, "-( ") == "" {
			c.Origin, c.Index, c.Negated = FromLiteral, i, strings.Count(signs, "-")%2 == 1
			return []Constant{c}
		}
	}
	c.Value = append([]byte{}, ast.TextOf(node)...)
	return []Constant{c}
}

// Literal is a number or string that was lifted out of a statement.
type Literal struct {
	Start int // in Statement.SQL
	Value []byte
}

// AtHand is the key of a row that the shard has.
func AtHand(keyType catalog.KeyType) Constant { return Constant{Origin: FromRow, Cast: keyType} }

// Text is a statement, as far as its constants are concerned.
type Text struct {
	SQL      string
	Literals []Literal
	// Variables is set in users' code. It has the values of the nodes that name one.
	Variables map[any][]Constant
}
