package plan

import (
	"slices"
	"strconv"
	"strings"
	"unicode"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// A value of a type such as regclass is an object: every shard spells it alike, but each has its own OID for it.
// Clients know shard 0's, so only that shard may turn one into a number, or a number into one.

var (
	objectTypes = setOf(`regclass regcollation regconfig regdictionary regnamespace regoper regoperator regproc regprocedure regrole regtype`)
	// objectFunctions give objects. pg_typeof is left to noteTableName, since most types have one OID everywhere.
	objectFunctions = setOf(`get_current_ts_config pg_filenode_relation pg_get_replica_identity_index pg_partition_ancestors pg_partition_root
		pg_partition_tree to_regclass to_regcollation to_regnamespace to_regoper to_regoperator to_regproc to_regprocedure to_regrole to_regtype`)
	// passingFunctions may give one of their arguments, or an element of one.
	passingFunctions = setOf(`any_value array_agg array_append array_cat array_prepend array_remove array_replace array_reverse array_sample
		array_shuffle array_sort first_value lag last_value lead nth_value trim_array unnest`)
	numberTypes = setOf(`oid int4 int8`)
)

// MayHoldOID is true of a number, or an array of them, unless all are below those that users' objects get.
func MayHoldOID(text string) bool {
	const firstUserOID = 16384
	for item := range strings.FieldsFuncSeq(text, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`{},"=`, r) }) {
		if number, err := strconv.ParseInt(item, 0, 64); err == nil && (number >= firstUserOID || number < -1) {
			return true
		}
	}
	return false
}

// isObject reports whether an expression that has been walked is known to give objects, or an array of them.
func (a *analysis) isObject(n *namespace, node *pg.Node) bool {
	switch e := unwrap(node).(type) {
	case *pg.TypeCast:
		return objectTypes[nameOf(e.GetTypeName().GetNames()).builtin()]
	case *pg.ColumnRef:
		c, owner := a.resolveColumn(n, e)
		return c.object || owner == nil && a.unnamedObjects
	case *pg.FuncCall:
		name := nameOf(e.GetFuncname()).builtin()
		return objectFunctions[name] || objectTypes[name] || passingFunctions[name] && a.anyObject(n, e.GetArgs()...)
	case *pg.SubLink:
		gives := e.GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK || e.GetSubLinkType() == pg.SubLinkType_ARRAY_SUBLINK
		return gives && hasObjects(a.sublinks[e.GetSubselect().GetSelectStmt()])
	case *pg.CaseExpr:
		return a.anyObject(n, e.GetDefresult()) || a.anyObject(n, e.GetArgs()...)
	case *pg.CaseWhen:
		return a.anyObject(n, e.GetResult())
	case *pg.CoalesceExpr:
		return a.anyObject(n, e.GetArgs()...)
	case *pg.MinMaxExpr:
		return a.anyObject(n, e.GetArgs()...)
	case *pg.A_ArrayExpr:
		return a.anyObject(n, e.GetElements()...)
	case *pg.A_Indirection:
		return a.anyObject(n, e.GetArg())
	case *pg.A_Expr:
		return e.GetKind() == pg.A_Expr_Kind_AEXPR_NULLIF && a.anyObject(n, e.GetLexpr())
	case *pg.List: // a function in FROM
		return a.anyObject(n, e.GetItems()...)
	}
	return false
}

func (a *analysis) anyObject(n *namespace, nodes ...*pg.Node) bool {
	return a.metObjects && slices.ContainsFunc(nodes, func(node *pg.Node) bool { return node != nil && a.spend(1) && a.isObject(n, node) })
}

func hasObjects(columns []column) bool {
	return slices.ContainsFunc(columns, func(c column) bool { return c.object })
}

// noteObjectCast follows the walk of a cast's argument.
func (a *analysis) noteObjectCast(n *namespace, typeName string, arg *pg.Node) {
	if objectTypes[typeName] {
		a.metObjects, a.numbersObjects = true, a.numbersObjects || isNumber(arg)
	} else if numberTypes[typeName] && (a.anyObject(n, arg) || typeName == "oid" && a.mayHideObject(arg)) {
		a.numbersObjects = true
	}
}

// noteObjectCall follows the walk of a call's arguments. The call may be a cast, and min and max give an object's number.
func (a *analysis) noteObjectCall(n *namespace, name string, args []*pg.Node) {
	a.metObjects = a.metObjects || objectFunctions[name]
	if len(args) == 1 {
		a.noteObjectCast(n, choose(name == "min" || name == "max", "int8", name), args[0])
	}
}

// noteObjectTest follows the walk of an operator's arguments.
func (a *analysis) noteObjectTest(n *namespace, test *pg.A_Expr) {
	left, right := test.GetLexpr(), test.GetRexpr()
	given := func(node *pg.Node) bool { return isNumber(node) || node.GetParamRef() != nil } // which is compared as an oid
	if given(left) && a.anyObject(n, right) || (given(right) || slices.ContainsFunc(right.GetList().GetItems(), given)) && a.anyObject(n, left) {
		a.numbersObjects = true
	}
}

// isNumber is true of a literal number, and of a literal or a parameter that is cast to one.
func isNumber(node *pg.Node) bool {
	if cast := node.GetTypeCast(); cast != nil && numberTypes[nameOf(cast.GetTypeName().GetNames()).builtin()] {
		return cast.GetArg().GetAConst() != nil || cast.GetArg().GetParamRef() != nil
	}
	return node.GetAConst().GetIval() != nil || node.GetAConst().GetFval() != nil
}

// mayHideObject is true of what has a type that the catalog doesn't give: a field, a user's function, or a cast to a user's type.
func (a *analysis) mayHideObject(node *pg.Node) bool {
	if cast := node.GetTypeCast(); cast != nil {
		name := nameOf(cast.GetTypeName().GetNames())
		return name.schema != systemSchema && keyTypes[name.builtin()] == "" && !numberTypes[name.builtin()]
	}
	return slices.ContainsFunc(node.GetAIndirection().GetIndirection(), func(part *pg.Node) bool { return part.GetString_() != nil }) ||
		node.GetFuncCall() != nil && a.names.candidates(nameOf(node.GetFuncCall().GetFuncname())) != nil
}

// placeObjects comes once the whole statement has been analyzed.
func (a *analysis) placeObjects() {
	a.plan.GivesObjects = a.metObjects
	if a.perShard || !a.sharded && len(a.needs)+a.copyScans == 0 {
		return
	}
	a.plan.TakesObjects = a.metObjects || a.plan.UserTypes
	if a.numbersObjects {
		a.keepToOneShard()
		a.home = true
	}
}
