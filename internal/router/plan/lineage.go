package plan

import (
	"slices"
	"strconv"
	"strings"
	"unicode"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/terse"
)

const firstUserOID = 16384

var (
	objectTypes = terse.SetOf(`regclass regcollation regconfig regdictionary regnamespace regoper regoperator regproc regprocedure regrole regtype`)
	// objectFunctions give objects.
	objectFunctions = terse.SetOf(`get_current_ts_config pg_filenode_relation pg_get_replica_identity_index pg_partition_ancestors pg_partition_root
		pg_partition_tree to_regclass to_regcollation to_regnamespace to_regoper to_regoperator to_regproc to_regprocedure to_regrole to_regtype`)
	// passingFunctions may give one of their arguments, or an element of one.
	passingFunctions = terse.SetOf(`any_value array_agg array_append array_cat array_fill array_prepend array_remove array_replace array_reverse array_sample
		array_shuffle array_sort first_value lag last_value lead max min nth_value trim_array unnest`)
	numberTypes = terse.SetOf(`oid int4 int8`)
	// These give text, which may name an object.
	nameTypes     = terse.SetOf(`text varchar bpchar name`)
	nameOperators = terse.SetOf(`|| ->> #>>`)
)

var (
	objectLineage = confine.Lineage{Object: true}
	// A number in a catalog, or in a column whose type is not known, is taken for its shard's own.
	storedLineage = confine.Lineage{Number: true}
)

func holdsNames() confine.Lineage      { return confine.Lineage{} }
func holdsObjects() confine.Lineage    { return objectLineage }
func holdsStored() confine.Lineage     { return storedLineage }
func holdsOwnNumbers() confine.Lineage { return confine.Lineage{Object: true, Number: true} }
func holdsForeign() confine.Lineage    { return confine.Lineage{Number: true, Foreign: true} }

// lineageOf covers all of some expressions that have been walked, and the elements of those that are arrays.
func (o *objectUses) lineageOf(n *confine.Namespace, nodes ...*pg.Node) (all confine.Lineage) {
	for _, node := range nodes {
		if node != nil && o.Spend(1) {
			all.Add(o.lineageOfOne(n, node))
		}
	}
	return all
}

func (o *objectUses) lineageOfOne(n *confine.Namespace, node *pg.Node) confine.Lineage {
	expression := ast.Unwrap(node)
	if o.ownNumbers[expression] {
		return confine.Lineage{Object: true, Number: true}
	}
	switch e := expression.(type) {
	case *pg.A_Const:
		isBound := o.frame != nil && e.GetIval().GetIval() == firstUserOID // as in oid >= 16384
		return confine.Lineage{Literal: !e.GetIsnull(), Foreign: !isBound && (e.GetFval() != nil || MayHoldOID(ast.TextOf(e)))}
	case *pg.ParamRef:
		if o.frame != nil {
			return o.lineageOfVariable("$" + strconv.Itoa(int(e.GetNumber())))
		}
		return confine.Lineage{Params: []int{int(e.GetNumber()) - 1}}
	case *pg.ColumnRef:
		return o.lineageOfColumn(n, e)
	case *pg.TypeCast:
		return o.lineageOfCast(n, ast.NameOf(e.GetTypeName().GetNames()).Builtin(), e.GetArg())
	case *pg.FuncCall:
		return o.lineageOfCall(n, e)
	case *pg.SubLink:
		if columns := o.Sublinks[e.GetSubselect().GetSelectStmt()]; givesColumns(e) && len(columns) == 1 {
			return columns[0].Lineage()
		}
	case *pg.A_Indirection:
		if field := fieldOf(e); field != "" {
			return terse.Choose(o.objectNames[field] || o.lineageOf(n, e.GetArg()).Object, objectLineage, storedLineage)
		}
		return o.lineageOf(n, e.GetArg())
	case *pg.A_Expr:
		if e.GetKind() == pg.A_Expr_Kind_AEXPR_NULLIF {
			return o.lineageOf(n, e.GetLexpr())
		} else if operator := ast.NameOf(e.GetName()).Builtin(); nameOperators[operator] {
			return confine.Lineage{Object: operator == "||" && o.metObjects && o.lineageOf(n, e.GetLexpr(), e.GetRexpr()).Object} // it may join arrays
		}
	case *pg.RowExpr:
		return confine.Lineage{Foreign: true, Object: o.lineageOf(n, e.GetArgs()...).Object}
	case *pg.List:
		return o.lineageOf(n, e.GetItems()...)
	case *pg.CollateClause:
		return o.lineageOf(n, e.GetArg())
	case *pg.JsonFuncExpr:
		if e.GetOutput() == nil || isText(e.GetOutput().GetTypeName()) {
			return confine.Lineage{}
		}
	case nil, *pg.SetToDefault, *pg.SQLValueFunction, *pg.JsonSerializeExpr, *pg.XmlSerialize: // none gives a number
		return confine.Lineage{}
	default:
		if choices := choicesOf(e); choices != nil {
			return o.lineageOf(n, choices...)
		}
	}
	return confine.UnknownLineage
}

func (o *objectUses) lineageOfCast(n *confine.Namespace, typeName string, arg *pg.Node) confine.Lineage {
	switch {
	case objectTypes[typeName]:
		return objectLineage
	case nameTypes[typeName]:
		return confine.Lineage{}
	case numberTypes[typeName]:
		l := o.lineageOf(n, arg)
		l.Number, l.Foreign = true, l.Foreign || typeName != "oid" && !l.Object && !l.Literal && l.Params == nil
		return l
	}
	return confine.UnknownLineage
}

func (o *objectUses) lineageOfCall(n *confine.Namespace, call *pg.FuncCall) confine.Lineage {
	switch name := ast.NameOf(call.GetFuncname()); {
	case objectFunctions[name.Builtin()] || objectTypes[name.Builtin()]:
		return objectLineage
	case name.Builtin() == "pg_typeof": // a built-in type has one OID everywhere
		return confine.Lineage{Object: o.storedTypes}
	case passingFunctions[name.Builtin()]:
		return o.lineageOf(n, call.GetArgs()...)
	case slices.ContainsFunc(o.Names.Candidates(name), func(f *catalog.Function) bool { return f.Gives == catalog.AsNumber || f.Gives == catalog.AsObject }):
		return objectLineage
	case slices.ContainsFunc(o.Names.Candidates(name), func(f *catalog.Function) bool { return f.GivesInteger }):
		return holdsForeign()
	case textFunctions[name.Builtin()] || o.Names.Candidates(name) != nil: // which gives no integer
		return confine.Lineage{}
	case o.frame != nil && readsCatalog(name.Builtin()):
		return storedLineage
	}
	return confine.UnknownLineage
}

// lineageOfColumn covers all the columns that a reference may mean.
func (o *objectUses) lineageOfColumn(n *confine.Namespace, ref *pg.ColumnRef) (all confine.Lineage) {
	name, found := ast.NameOf(ref.GetFields()), false
	if o.frame.holdsObject(name) {
		return objectLineage
	}
	if name.Name == tableOID {
		return storedLineage
	}
	if isRowVersion(o.Findings, n, ref) {
		return confine.Lineage{Foreign: true, Version: true}
	}
	if o.namesVariable(n, ref) {
		return o.lineageOfVariable(name.Schema, name.Name)
	}
	if name.Schema != "" {
		columns, _ := o.Qualifier(n, ref)
		n = &confine.Namespace{RowSource: confine.RowSource{Columns: columns}}
	}
	for ; n != nil && name.Name != ""; n = n.Outer {
		if i, _ := o.Find(n.Columns, name.Name); i >= 0 {
			all.Add(n.Columns[i].Lineage())
			return all
		}
		for _, c := range n.Columns {
			if holds := c.Parts[name.Name]; holds != nil {
				all.Add(holds())
				return all
			}
			if c.Name == "" && (c.Label == "" || c.Label == name.Name) {
				all.Add(c.Lineage())
				found = true
			}
		}
	}
	if !found {
		return o.lineageOfVariable(name.Schema, name.Name)
	}
	return all
}

// resultParts returns what the named columns of a function in FROM hold, as far as they can be told apart.
func (o *objectUses) resultParts(n *confine.Namespace, item *pg.Node) map[string]func() confine.Lineage {
	parts, function := map[string]func() confine.Lineage{}, item.GetRangeFunction()
	for _, node := range function.GetColdeflist() {
		if def := node.GetColumnDef(); isText(def.GetTypeName()) {
			parts[def.GetColname()] = holdsNames
		}
	}
	if table := item.GetJsonTable(); table.GetAlias().GetColnames() == nil {
		for _, node := range table.GetColumns() {
			if def := node.GetJsonTableColumn(); isText(def.GetTypeName()) {
				parts[def.GetName()] = holdsNames
			}
		}
	}
	var arrays []*pg.Node
	for _, node := range function.GetFunctions() {
		call := node.GetList().GetItems()[0].GetFuncCall()
		if name := ast.NameOf(call.GetFuncname()); name.Builtin() != "unnest" || o.Names.Candidates(name) != nil {
			return parts
		}
		arrays = append(arrays, call.GetArgs()...)
	}
	// An array of rows gives several columns, and so takes more names.
	if names := function.GetAlias().GetColnames(); len(names) == len(arrays)+terse.Choose(function.GetOrdinality(), 1, 0) {
		for i, array := range arrays {
			parts[names[i].GetString_().GetSval()] = func() confine.Lineage { return o.lineageOf(n, array) }
		}
	}
	return parts
}

func isText(t *pg.TypeName) bool { return nameTypes[ast.NameOf(t.GetNames()).Builtin()] }

// outputLabel returns the name that PostgreSQL gives an output, or nothing if that is not plain.
func outputLabel(node *pg.Node) string {
	for node.GetTypeCast() != nil {
		node = node.GetTypeCast().GetArg()
	}
	if call := node.GetFuncCall(); call != nil {
		return ast.NameOf(call.GetFuncname()).Name
	}
	return ast.NameOf(node.GetColumnRef().GetFields()).Name
}

// choicesOf returns the expressions to which some other gives one type.
func choicesOf(expression any) (choices []*pg.Node) {
	switch e := expression.(type) {
	case *pg.CaseExpr:
		for _, arm := range e.GetArgs() {
			choices = append(choices, arm.GetCaseWhen().GetResult())
		}
		return append(choices, e.GetDefresult())
	case *pg.CoalesceExpr:
		return e.GetArgs()
	case *pg.MinMaxExpr:
		return e.GetArgs()
	case *pg.A_ArrayExpr:
		return append([]*pg.Node{}, e.GetElements()...)
	}
	return nil
}

func givesColumns(link *pg.SubLink) bool {
	return link.GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK || link.GetSubLinkType() == pg.SubLinkType_ARRAY_SUBLINK
}

// fieldOf returns the last f of (x).f, or nothing if there are only subscripts.
func fieldOf(e *pg.A_Indirection) string {
	for _, part := range slices.Backward(e.GetIndirection()) {
		if field := part.GetString_(); field != nil {
			return field.GetSval()
		}
	}
	return ""
}

// MayHoldOID is true of a number, or an array of them, unless all are below those that users' objects get.
func MayHoldOID(text string) bool {
	for item := range strings.FieldsFuncSeq(text, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`{}(),"=`, r) }) {
		if number, err := strconv.ParseInt(item, 0, 64); err == nil && (number >= firstUserOID || number < -1) {
			return true
		}
	}
	return false
}
