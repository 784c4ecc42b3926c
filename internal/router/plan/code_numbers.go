package plan

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/terse"
)

// Code is held to the rules of objects.go too. Its own shard's OIDs stay in variables of their types, so any integer is a client's number.

// noteCodesNumbers follows a query in code. Its outputs are for the frame's targets, if it has any.
func (f *frame) noteCodesNumbers(a *analysis, query *pg.Node, columns []confine.Column) {
	into := terse.Choose(f.plainSQL, []reference{{variable: f.result}}, f.into) // any of its queries may be the last
	for i, output := range query.GetSelectStmt().GetTargetList() {
		if i < len(into) && i < len(columns) && into[i].variable != nil {
			a.objects.storeInVariable(into[i], output.GetResTarget().GetVal(), columns[i].Lineage)
		}
	}
	for i, column := range columns {
		returned := f.plainSQL || f.returning || len(into) == 1 && into[0].variable == f.result
		if returned && i < len(f.givesOIDs) && f.givesOIDs[i] || i < len(into) && into[i].variable != f.result && into[i].holdsOID() {
			a.objects.takeForObject(column.Lineage())
		}
		if len(into) == 1 && into[0].variable != nil && into[0].variable.record && column.Name+into[0].field != "" && column.Lineage().Foreign {
			into[0].variable.numberFields = append(into[0].variable.numberFields, cmp.Or(into[0].field, column.Name))
		}
	}
	differs := len(a.objects.ownNumbers) > 0 || a.objects.mixesObjects
	a.AddIf(differs, effect.GivesOwnNumber)
	a.AddIf(differs && f.what != theBlock, effect.NeedsHome) // a block may yet run on every shard, as DDL
}

func (r reference) holdsOID() bool {
	return r.variable != nil && r.field == "" && (r.variable.number || r.variable.object || r.variable.takesOIDs)
}

// oidResults says for each column of a function's result whether it is an object or an oid.
func oidResults(function *catalog.Function) (results []bool) {
	for _, p := range function.Params {
		if isOutput(p) {
			results = append(results, isOID(p.Holds))
		}
	}
	return terse.Choose(results == nil, []bool{isOID(function.Gives)}, results)
}

// lineageOfVariable is for a name that is no column's. One whose type is not known is taken for text, or for the shard's own OID.
func (o *objectUses) lineageOfVariable(parts ...string) confine.Lineage {
	if o.frame == nil {
		return confine.UnknownLineage
	}
	switch r := o.frame.lookup(parts); {
	case slices.Contains(o.frame.counters, parts[len(parts)-1]) && parts[0] == "":
		return holdsForeign()
	case r.variable == nil:
	case r.variable.rowType != nil && r.field != "":
		return o.storedColumn(r.field, r.variable.rowType)()
	case r.variable.keyType == catalog.IntegerKey, r.variable.integer, slices.Contains(r.variable.numberFields, r.field):
		return holdsForeign()
	}
	return confine.Lineage{}
}

// namesVariable is true of the qualifier of a record's field, or of a row's.
func (o *objectUses) namesVariable(n *confine.Namespace, ref *pg.ColumnRef) bool {
	if o.frame == nil || o.frame.variables[ast.NameOf(ref.GetFields()).Schema] == nil {
		return false
	}
	_, owner := o.Qualifier(n, ref)
	return owner == nil
}

// objectArguments counts the first arguments of a built-in that reads the catalogs, which may be objects.
func objectArguments(name string) int {
	switch {
	case name == "pg_get_serial_sequence":
	case name == "pg_has_role", name == "pg_describe_object", strings.HasPrefix(name, "pg_identify_object"), strings.HasSuffix(name, "_privilege") && name != "has_column_privilege":
		return 2
	case name == "format_type", name == "has_column_privilege", strings.HasPrefix(name, "pg_get_"), strings.HasSuffix(name, "_description"), strings.HasSuffix(name, "_is_visible"):
		return 1
	}
	return 0
}

// numbersOfType says what a declared type holds, which may be an array of it or a column's.
func (f *frame) numbersOfType(p lexer.Phrase) (integer, oid bool) {
	parts, rest := p.Dotted()
	last := len(parts) - 1
	switch {
	case last < 0:
	case rest.Word(0)+rest.Word(1) != "%type":
		return confine.KeyTypes[cmp.Or(typeAliases[parts[last]], parts[last])] == catalog.IntegerKey, parts[last] == "oid" || objectTypes[parts[last]]
	case f.lookup(parts).variable != nil:
		v := f.lookup(parts).variable
		return v.integer || v.keyType == catalog.IntegerKey, f.lookup(parts).holdsOID()
	case last > 0 && f.names.DottedRelation(parts[:last]) != nil:
		table := f.names.DottedRelation(parts[:last])
		return slices.Contains(table.Integers, parts[last]), slices.Contains(slices.Concat(table.Objects, table.Numbers), parts[last])
	}
	return false, false
}

func (o *objectUses) storeInVariable(to reference, value *pg.Node, holds func() confine.Lineage) {
	switch v := to.variable; {
	case v.number || v.object, v.record && catalogNumbers[outputLabel(value)] != nil:
		o.excuseNumbers(value)
	case o.metObjects && (v.keyType == catalog.IntegerKey && holds().Object || v.rowType == nil && isOwnNumber(holds())):
		o.noteOwnNumber(ast.Unwrap(value))
	case to.field != "":
		o.store(v.rowType, to.field, value, holds)
	default:
		o.storeRow(confine.NewLevel(nil), v.rowType, nil, value.GetRowExpr().GetArgs())
	}
}
