package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/router/plan/finding"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/terse"
)

// A value of a type such as regclass is an object: every shard spells it alike, but each has its own OID for it.
// Clients know shard 0's. So on another shard, an object may only be made of, compared with or mixed with what has
// a lineage that is known to be harmless. It may become a number only to be compared, or to become an object again.

// objectUses is what a statement does with objects.
type objectUses struct {
	*finding.Findings
	plan  *Plan
	frame *frame
	// storedTypes is set if a table of its has a user's type.
	storedTypes bool
	// metObjects is set once it has met one, and objectNames has its tables' columns that hold them.
	metObjects bool
	// metNumbers is set once it has met a sharded table with a column of type oid.
	metNumbers  bool
	objectNames map[string]bool
	// mixesObjects is set if one may meet shard 0's number, and objectParams are the parameters that could give that.
	// objectLiterals is set if a literal could.
	mixesObjects, objectLiterals bool
	objectParams                 []int
	// ownNumbers are the expressions that make a number of one, unless that goes no further.
	ownNumbers map[proto.Message]bool
}

// storedColumn returns what a table's column holds.
func (o *objectUses) storedColumn(name string, r *catalog.Relation) func() confine.Lineage {
	number := slices.Contains(r.Numbers, name)
	switch {
	case number && r.Key == "", slices.Contains(r.Integers, name): // every copy of a reference table has shard 0's, and so has a client
		return holdsForeign
	case !number && !slices.Contains(r.Objects, name):
		return holdsStored
	}
	if o.objectNames == nil {
		o.objectNames = map[string]bool{}
	}
	o.metObjects, o.metNumbers, o.objectNames[name] = true, o.metNumbers || number, true
	return terse.Choose(number, holdsOwnNumbers, holdsObjects)
}

// noteObjects follows the walk of an expression's parts.
func (o *objectUses) noteObjects(n *confine.Namespace, message proto.Message) {
	switch e := message.(type) {
	case *pg.TypeCast:
		o.noteObjectCast(n, e, ast.NameOf(e.GetTypeName().GetNames()).Builtin(), e.GetArg())
	case *pg.FuncCall:
		o.noteObjectCall(n, e)
		o.noteNumberCall(n, e)
	}
	if !o.metObjects {
		return
	}
	switch e := message.(type) {
	case *pg.A_Indirection:
		if field := fieldOf(e); numberTypes[field] && o.lineageOf(n, e.GetArg()).Object {
			o.noteOwnNumber(e)
		}
	case *pg.A_Expr:
		o.noteObjectOperator(n, e)
	case *pg.NullTest:
		o.excuseNumbers(e.GetArg())
	case *pg.SubLink:
		if e.GetTestexpr() != nil {
			o.compareFields(o.fieldsOf(n, e.GetTestexpr()), o.fieldsOfQuery(e))
			o.excuseNumbers(terse.Choose(e.GetOperName() == nil, e.GetTestexpr(), nil)) // IN
		}
	case *pg.CaseExpr:
		for _, arm := range terse.Choose(e.GetArg() != nil, e.GetArgs(), nil) {
			o.meetObjects(o.lineageOf(n, e.GetArg(), arm.GetCaseWhen().GetExpr()))
		}
		o.excuseNumbers(e.GetArg())
	}
	o.mixObjects(o.lineageOf(n, choicesOf(message)...))
}

func (o *objectUses) noteObjectCast(n *confine.Namespace, cast proto.Message, typeName string, arg *pg.Node) {
	switch {
	case objectTypes[typeName]:
		o.takeForObject(o.lineageOf(n, arg))
		delete(o.ownNumbers, ast.Unwrap(arg))
	case nameTypes[typeName] && (!o.metObjects || !isOwnNumber(o.lineageOf(n, arg))):
	case o.metObjects && o.lineageOf(n, arg).Object, typeName == "oid" && o.mayHideObject(arg):
		o.noteOwnNumber(cast)
		o.excuseNumbers(arg)
	}
}

func (o *objectUses) noteObjectCall(n *confine.Namespace, call *pg.FuncCall) {
	name, args := ast.NameOf(call.GetFuncname()).Builtin(), call.GetArgs()
	o.metObjects = o.metObjects || objectFunctions[name] || name == "pg_typeof" && o.storedTypes
	switch {
	case len(args) == 1 && (objectFunctions[name] || objectTypes[name] || numberTypes[name]):
		o.noteObjectCast(n, call, terse.Choose(objectFunctions[name], "regclass", name), args[0])
	case !o.metObjects || name == "unnest":
	case name == "min" || name == "max":
		if o.lineageOf(n, args...).Object {
			o.noteOwnNumber(call)
			o.KeepToOneShard() // or a merge would take the greatest of several shards' numbers
		}
	case name == "array_position" || name == "array_positions":
		o.meetObjects(o.lineageOf(n, args...))
	case passingFunctions[name]:
		o.mixObjects(o.lineageOf(n, args...))
	}
}

func (o *objectUses) noteObjectOperator(n *confine.Namespace, e *pg.A_Expr) {
	operator := ast.NameOf(e.GetName()).Builtin()
	if nameOperators[operator] || e.GetLexpr() == nil {
		return
	}
	others := e.GetRexpr().GetList().GetItems()
	if others == nil {
		others = []*pg.Node{e.GetRexpr()}
	}
	left := o.fieldsOf(n, e.GetLexpr())
	for _, other := range others {
		o.compareFields(left, o.fieldsOf(n, other))
		if operator == "=" || operator == "<>" {
			delete(o.ownNumbers, ast.Unwrap(other))
			delete(o.ownNumbers, ast.Unwrap(e.GetLexpr()))
		}
	}
	if e.GetKind() == pg.A_Expr_Kind_AEXPR_NULLIF && left[0].Object { // it has the type that = takes
		o.noteOwnNumber(e)
	}
}

// fieldsOf has one lineage for each field of a row, or else just one.
func (o *objectUses) fieldsOf(n *confine.Namespace, node *pg.Node) (fields []confine.Lineage) {
	if link := node.GetSubLink(); link != nil && givesColumns(link) {
		fields = o.fieldsOfQuery(link)
	}
	for _, field := range node.GetRowExpr().GetArgs() {
		fields = append(fields, o.lineageOf(n, field))
	}
	if fields == nil {
		return []confine.Lineage{o.lineageOf(n, node)}
	}
	return fields
}

func (o *objectUses) fieldsOfQuery(link *pg.SubLink) (fields []confine.Lineage) {
	for _, c := range o.Sublinks[link.GetSubselect().GetSelectStmt()] {
		fields = append(fields, c.Lineage())
	}
	return fields
}

// compareFields takes each field to meet all the others, if it can't pair them.
func (o *objectUses) compareFields(left, right []confine.Lineage) {
	groups := make([]confine.Lineage, terse.Choose(len(left) == len(right), len(left), 1))
	for i, field := range slices.Concat(left, right) {
		groups[i%len(groups)].Add(field)
	}
	for _, l := range groups {
		o.meetObjects(l)
	}
}

// meetObjects takes the lineage of values that are compared.
func (o *objectUses) meetObjects(l confine.Lineage) {
	if l.Object && o.Spend(len(l.Params)) {
		o.mixesObjects, o.objectParams = o.mixesObjects || l.Foreign, append(o.objectParams, l.Params...)
		o.objectLiterals = o.objectLiterals || l.Literal && o.Views == 0
	}
}

// mixObjects takes that of values that get one type, which may be a number's. Code may hold its shard's own.
func (o *objectUses) mixObjects(l confine.Lineage) {
	l.Foreign = l.Foreign || l.Number && o.frame == nil
	o.meetObjects(l)
}

// mixed returns what a column holds that gives one type to its sources. Most statements never need to know.
func (o *objectUses) mixed(sources func() confine.Lineage) func() confine.Lineage {
	if !o.metObjects {
		return sources
	}
	l := sources()
	o.mixObjects(l)
	return func() confine.Lineage { return l }
}

func (o *objectUses) mixedColumns(left, right confine.Column) func() confine.Lineage {
	return o.mixed(func() (l confine.Lineage) {
		if o.Spend(1) {
			l.Add(left.Lineage())
			l.Add(right.Lineage())
		}
		return l
	})
}

func (o *objectUses) noteOwnNumber(expression proto.Message) {
	if o.ownNumbers == nil {
		o.ownNumbers = map[proto.Message]bool{}
	}
	o.ownNumbers[expression] = true
}

// mayHideObject is true of what has a type that the catalog doesn't give: a field, a user's function, or a cast to a user's type.
func (o *objectUses) mayHideObject(node *pg.Node) bool {
	if cast := node.GetTypeCast(); cast != nil {
		name := ast.NameOf(cast.GetTypeName().GetNames())
		return name.Schema != ast.SystemSchema && confine.KeyTypes[name.Builtin()] == "" && !numberTypes[name.Builtin()]
	}
	return fieldOf(node.GetAIndirection()) != "" || node.GetFuncCall() != nil && o.Names.Candidates(ast.NameOf(node.GetFuncCall().GetFuncname())) != nil
}

// placeObjects comes once the whole statement has been analyzed.
func (o *objectUses) placeObjects() {
	o.AddIf(o.metObjects, effect.GivesObjects)
	o.AddIf(o.Has(effect.GivesOwnNumber), effect.NeedsHome)
	if o.PerShard || !o.Has(effect.Sharded) && len(o.Needs)+o.CopyScans == 0 {
		return
	}
	o.AddIf(o.metObjects || o.Has(effect.UserTypes), effect.TakesObjects)
	o.plan.ObjectParams = slices.Compact(slices.Sorted(slices.Values(o.objectParams)))
	o.AddIf(o.objectParams != nil, effect.PrefersHome)
	o.Exact = o.Exact || o.objectLiterals
	if o.mixesObjects || len(o.ownNumbers) > 0 {
		o.KeepToOneShard()
		o.Add(effect.NeedsHome, effect.GivesOwnNumber)
	}
}
