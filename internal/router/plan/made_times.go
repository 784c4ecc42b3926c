package plan

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/terse"
)

// Text that becomes a time may be a time word. No router can guard that in users' code or inside a built-in, so those count as
// reading their shard's clock, unless the value is proved to spell no such word (journal/bugs/stored-time-word.md).
// The catalog's hooks say the same of views and other stored expressions, whose types it knows.
//
// A value's form is [catalog.PlainTime] if it is so proved, the name of a row type that holds a time, or empty if it may be anything.
// That of ROW(...) lists those of its fields, each after a fieldMark.

const fieldMark = "\x00\x00"

var (
	// rowMakers read each field of their result from a document.
	rowMakers = terse.SetOf(`json_populate_record json_populate_recordset jsonb_populate_record jsonb_populate_recordset populate_record`)
	// recordMakers do too, and take its types from a list of columns.
	recordMakers   = terse.SetOf(`json_to_record json_to_recordset jsonb_to_record jsonb_to_recordset`)
	inputFunctions = terse.SetOf(`array_in date_in domain_in multirange_in range_in record_in time_in timestamp_in timestamptz_in timetz_in`)
	// wordlessFunctions give times or numbers.
	wordlessFunctions = terse.SetOf(`age clock_timestamp count date_add date_bin date_part date_subtract date_trunc extract generate_series make_date make_interval make_time
		make_timestamp make_timestamptz now range_agg range_merge statement_timestamp sum timezone to_date to_timestamp transaction_timestamp uuid_extract_timestamp`)
	// formKeepers give the type of their first argument, or of its elements or bounds.
	formKeepers = terse.SetOf(`any_value array_agg array_append array_cat array_remove first_value lag last_value lead lower max min nth_value unnest upper`)
)

// noteMadeTime follows the walk of an expression's parts.
func (a *analysis) noteMadeTime(n *confine.Namespace, message proto.Message) {
	if !a.Names.WrapsClock { // such a catalog tells no types, so every cast would count
		return
	}
	made := false
	switch e := message.(type) {
	case *pg.TypeCast:
		made = a.Names.IsTimeType(e.GetTypeName()) && a.castsWord(n, e.GetArg(), ast.NameOf(e.GetTypeName().GetNames()).Name)
	case *pg.A_Indirection:
		made = a.Names.TimeTypes.CastsTo(fieldOf(e)) && a.castsWord(n, e.GetArg(), "") && a.formOf(n, e.GetArg()) == ""
	case *pg.ColumnRef: // x.date, if x is a function in FROM
		name := ast.NameOf(e.GetFields())
		made = a.frame != nil && a.frame.written && slices.Contains(a.plan.scalarFields, name)
	case *pg.A_Expr:
		made = ast.NameOf(e.GetName()).Name == "#=" && a.mayHoldTime(e.GetLexpr())
	case *pg.FuncCall:
		name, args := ast.NameOf(e.GetFuncname()).Name, e.GetArgs()
		made = inputFunctions[name] || len(args) == 1 && a.Names.TimeTypes.CastsTo(name) && a.castsWord(n, args[0], "")
		if rowMakers[name] && len(args) > 1 && a.mayHoldTime(args[0]) {
			a.readTimesFrom(n, args[1])
		}
	case *pg.RangeFunction:
		a.noteRecords(n, e)
	case *pg.JsonFuncExpr:
		made = a.Names.IsTimeType(e.GetOutput().GetTypeName())
	case *pg.JsonTableColumn:
		made = a.Names.IsTimeType(e.GetTypeName())
	case *pg.RangeTableFuncCol:
		made = a.Names.IsTimeType(e.GetTypeName())
	}
	a.AddIf(made, effect.HiddenClock)
}

// castsWord takes the operand of a cast to a time type. It is false outside a function's body, and of a literal, for which there are other rules.
func (a *analysis) castsWord(n *confine.Namespace, operand *pg.Node, to string) bool {
	if a.frame == nil || !a.frame.written || operand.GetAConst() != nil {
		return false
	}
	target := a.formOfType(to)
	return !fitsWhole(a.formOf(n, operand), target, a.frame.tableOf(target))
}

// fits reports whether a value can be converted to a type of some form with no clock read.
func fits(value, target string) bool {
	return target == "" || value == catalog.PlainTime || value == target
}

// fitsWhole also takes ROW(...), if the type is that of a table's rows. The table may be nil.
func fitsWhole(value, target string, table *catalog.Relation) bool {
	if fields, isRow := strings.CutPrefix(value, fieldMark); isRow {
		return fitsFields(strings.Split(fields, fieldMark), table)
	}
	return fits(value, target)
}

// fitsFields takes the values that fill a row in turn. If its table is unknown, any of its fields may be a time.
func fitsFields(values []string, table *catalog.Relation) bool {
	if table == nil {
		return !slices.ContainsFunc(values, func(value string) bool { return value != catalog.PlainTime })
	}
	for i, column := range table.Columns {
		if table.Times[column] != "" && (i >= len(values) || !fits(values[i], table.Times[column])) {
			return false
		}
	}
	return true
}

func (a *analysis) formOfType(name string) string {
	return cmp.Or(a.Names.TimeTypes.FormOf(name), catalog.PlainTime)
}

// mayHoldTime takes the row that a function is to fill.
func (a *analysis) mayHoldTime(row *pg.Node) bool {
	if cast := row.GetTypeCast(); cast != nil {
		name := ast.NameOf(cast.GetTypeName().GetNames()).Name
		return name == "record" || a.Names.TimeTypes.Has(name)
	}
	r := a.variableOf(ast.Unwrap(row))
	return r.variable == nil || r.field != "" || r.variable.record || r.variable.time != ""
}

func (a *analysis) noteRecords(n *confine.Namespace, item *pg.RangeFunction) {
	isTime := func(column *pg.Node) bool { return a.Names.IsTimeType(column.GetColumnDef().GetTypeName()) }
	for _, function := range item.GetFunctions() {
		parts := function.GetList().GetItems()
		call, columns := parts[0].GetFuncCall(), slices.Concat(item.GetColdeflist(), parts[len(parts)-1].GetList().GetItems())
		if recordMakers[ast.NameOf(call.GetFuncname()).Name] && len(call.GetArgs()) == 1 && slices.ContainsFunc(columns, isTime) {
			a.readTimesFrom(n, call.GetArgs()[0])
		}
	}
}

// checkAddedCasts follows the walk of a new constraint. Each shard would judge a stored word by its own clock, and now() by the transaction's.
func (d rowCode) checkAddedCasts(table *catalog.Relation, added *pg.Constraint) {
	mayBeText := func(node proto.Message) bool {
		column, ok := node.(*pg.ColumnRef)
		return ok && storedForm(table, ast.NameOf(column.GetFields()).Name) == ""
	}
	castsText := func(node proto.Message) bool {
		cast, ok := node.(*pg.TypeCast)
		return ok && d.Names.IsTimeType(cast.GetTypeName()) && ast.NameOf(cast.GetArg().GetTypeCast().GetTypeName().GetNames()).Name != timeless && d.Holds(cast, mayBeText)
	}
	if check := added.GetRawExpr(); check != nil && table.Key != "" && d.Names.WrapsClock && d.Has(effect.Clock) && d.Holds(check, castsText) {
		d.RefuseIfSharded(sqlerr.Unsupported("adding a check that reads the time and casts text to one",
			"The text may be the word now. Write value::zoneproof.timeless::timestamptz, or use to_timestamp."))
	}
}

// formOf takes expressions of one type that have been walked.
func (a *analysis) formOf(n *confine.Namespace, nodes ...*pg.Node) string {
	form := catalog.PlainTime
	for _, node := range nodes {
		if node != nil {
			form = commonForm(form, a.formOfOne(n, node))
		}
	}
	return form
}

func commonForm(x, y string) string {
	return terse.Choose(x == catalog.PlainTime || x == y, y, terse.Choose(y == catalog.PlainTime, x, ""))
}

func (a *analysis) formOfOne(n *confine.Namespace, node *pg.Node) string {
	if !a.Spend(1) {
		return ""
	}
	expression := ast.Unwrap(node)
	if a.frame == nil {
		return a.formOfDocument(n, expression)
	}
	switch e := expression.(type) {
	case *pg.A_Const: // each time word has one of these letters, so no such text can be joined into one
		text := lexer.LowerASCII(ast.TextOf(e))
		return plainIf(!strings.ContainsAny(text, "wy") || strings.TrimLeft(text, "+-") == "infinity")
	case *pg.SQLValueFunction:
		return plainIf(isClockValue(e))
	case *pg.TypeCast:
		return a.formOfCast(n, e)
	case *pg.FuncCall:
		return a.formOfCall(n, e)
	case *pg.A_Expr:
		return a.formOfOperator(n, e)
	case *pg.SubLink:
		if columns := a.Sublinks[e.GetSubselect().GetSelectStmt()]; givesColumns(e) && len(columns) == 1 {
			return columns[0].Form()
		}
	case *pg.A_Indirection:
		return terse.Choose(fieldOf(e) == "", a.formOf(n, e.GetArg()), "")
	case *pg.ParamRef:
		if f, i := a.frame, int(e.GetNumber())-1; f != nil && 0 <= i && i < len(f.using) {
			return f.using[i].form
		}
		return a.frame.formOf(a.variableOf(e))
	case *pg.ColumnRef:
		if r := a.variableOf(e); r.variable != nil {
			return a.frame.formOf(r)
		}
		return a.ColumnOf(n, e).Form()
	case *pg.RowExpr:
		var fields strings.Builder
		for _, field := range e.GetArgs() {
			if ast.IsStar(field) {
				return ""
			}
			form := a.formOf(n, field)
			fields.WriteString(fieldMark + terse.Choose(strings.Contains(form, fieldMark), "", form))
		}
		return fields.String()
	case *pg.CoalesceExpr:
		return terse.Choose(isSharedClock(e), catalog.PlainTime, a.formOf(n, e.GetArgs()...))
	default:
		if choices := choicesOf(e); choices != nil {
			return a.formOf(n, choices...)
		}
	}
	return ""
}

func plainIf(proved bool) string { return terse.Choose(proved, catalog.PlainTime, "") }

func (a *analysis) formOfCast(n *confine.Namespace, cast *pg.TypeCast) string {
	switch name := ast.NameOf(cast.GetTypeName().GetNames()); {
	case a.Names.TimeTypes.Has(name.Name):
		return a.formOfType(name.Name)
	case name.Builtin() == "text":
		return plainIf(a.formOf(n, cast.GetArg()) == catalog.PlainTime)
	default:
		return plainIf(numberTypes[name.Builtin()] || name.Builtin() == "interval" || name == ast.Name{Schema: ast.OwnSchema, Name: timeless})
	}
}

func (a *analysis) formOfCall(n *confine.Namespace, call *pg.FuncCall) string {
	name, args := ast.NameOf(call.GetFuncname()), call.GetArgs()
	users := a.Names.Candidates(name)
	switch plain := name.Builtin(); {
	case slices.ContainsFunc(users, func(f *catalog.Function) bool { return f.Language != "" || f.Time != "" }) && !formKeepers[plain]:
		return terse.Choose(slices.ContainsFunc(users, func(f *catalog.Function) bool { return f.Time != users[0].Time }), "", users[0].Time)
	case wordlessFunctions[plain] || a.Names.TimeTypes.CastsTo(plain):
		return catalog.PlainTime
	case formKeepers[plain]:
		return a.formOf(n, args...)
	case plain == "to_char" && len(args) == 2: // outside quotes, its format's w and y are digits
		return plainIf(args[1].GetAConst() != nil && !strings.Contains(ast.TextOf(args[1].GetAConst()), `"`))
	}
	return ""
}

func (a *analysis) formOfOperator(n *confine.Namespace, e *pg.A_Expr) string {
	switch name := ast.NameOf(e.GetName()); {
	case e.GetKind() == pg.A_Expr_Kind_AEXPR_NULLIF:
		return a.formOf(n, e.GetLexpr())
	case e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || a.Names.Candidates(name) != nil:
		return ""
	case name.Name == "||":
		return a.formOf(n, e.GetLexpr(), e.GetRexpr())
	case name.Name == "-": // which also takes a key from a document
		return plainIf(a.formOf(n, e.GetLexpr()) == catalog.PlainTime)
	default:
		return plainIf(name.Name == "+" || name.Name == "*" || name.Name == "/")
	}
}

// variableOf returns the variable that a name or a parameter surely means, if any.
func (a *analysis) variableOf(expression any) reference {
	if values := a.Text.Variables[expression]; a.frame != nil && a.frame.using == nil && len(values) == 1 && values[0].Origin == confine.FromVariable {
		return a.frame.references[values[0].Index]
	}
	return reference{}
}

// storedForm returns that of a table's column.
func storedForm(r *catalog.Relation, column string) string {
	return cmp.Or(r.Times[column], plainIf(slices.Contains(r.Integers, column)))
}
