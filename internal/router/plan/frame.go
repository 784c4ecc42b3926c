package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/router/plan/finding"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/sql/timeword"
	"zoneproof/internal/terse"
)

// frame is the state of reading one body of code. It ignores the order of
// statements: a variable may have any value that is assigned to it anywhere.
type frame struct {
	finding.Effects
	caller code
	names  naming.Names
	// what names the code in errors, and label qualifies its parameters.
	what, label string
	// shadowsColumns is set if a name can't be both a column and a variable,
	// as in PL/pgSQL by default.
	shadowsColumns bool
	// plainSQL is set for a function in that language, where DECLARE is a statement.
	plainSQL bool
	// declared is set if it has keepsToShard, and catches if it has an exception handler.
	declared, catches bool
	// blinds is set if it runs under its own value of one of [WatchSettings].
	blinds bool
	// catchesExhaustion is set if a handler would catch a sequence's refusal to work off shard 0.
	catchesExhaustion bool
	// catchesRefusals is set if a handler would catch a shard's refusal of a write.
	catchesRefusals bool
	// catchesViolations is set if a handler might catch what a shard finds in keyChecks, which are those of all a block's DDL.
	catchesViolations bool
	keyChecks         keyChecks
	// ownSnapshots is set if each of its queries takes one.
	ownSnapshots bool
	// ownSettings is set if it runs under other settings than its caller, in a way that could change what code does.
	ownSettings bool
	// written is set for a body as its author wrote it, where a literal's type doesn't show.
	written                 bool
	opensCursor, usesCursor bool
	// renames says that a block's DDL so far has given a table, a function or a type another name.
	renames bool
	// returnsOther is set if it may return something that is neither NEW nor OLD.
	returnsOther bool
	// executed has the texts of dynamic SQL, and assigned the expressions that each variable gets.
	executed []lexer.Phrase
	assigned map[*variable][]string

	variables map[string]*variable
	// references are what constants of the origin fromVariable index.
	references []reference
	// using replaces all variables while the text of an EXECUTE is read.
	using []cell
	// into has the targets of the query that is being read, and result stands for what a function returns.
	into   []reference
	result *variable
	// givesOIDs is what oidResults says of the function, and returning is set within a RETURN QUERY.
	givesOIDs []bool
	returning bool
	// counters are the variables of loops over integers.
	counters []string
	// table is the one that fired it, whose rows it sees under the names rows.
	table *catalog.Relation
	rows  []string
	// trustedFields are those of records whose form was taken from the assignments read so far.
	trustedFields []reference
	// pending are keys whose variables are traced once all assignments are known.
	pending []pendingKey
}

type pendingKey struct {
	finding.Need
	values []confine.Constant
}

func newFrame(caller code, what string) *frame {
	return &frame{caller: caller, names: caller.Names, what: what, variables: map[string]*variable{}, assigned: map[*variable][]string{}}
}

func (c code) functionFrame(function *catalog.Function) *frame {
	f := newFrame(c, fmt.Sprintf("function %q", function.Name))
	c.reader.metFunction = true
	f.label, f.shadowsColumns, f.written = function.Name, function.Language == "plpgsql", true
	f.plainSQL = function.Language == "sql"
	f.AddIf(function.Language != "" && !f.plainSQL && !f.shadowsColumns, effect.Dynamic, effect.Undeclarable)
	if function.Language == "" && function.Name == "triggered_change_notification" {
		f.Err = errCompiledNotify
	}
	f.AddIf(function.Volatile, effect.ReachesVolatile)
	f.ownSnapshots = function.Volatile
	path, role, inheritsPath := f.names.SearchPath, cmp.Or(function.Definer, f.names.Role), true
	for _, setting := range function.Settings {
		switch name, value, _ := strings.Cut(setting, "="); lexer.LowerASCII(name) {
		case "search_path":
			path, inheritsPath = value, false
		case "role":
			role = value
		case keepsToShard:
			f.declared = onOff(value) == "on"
		default:
			f.AddIf(lexer.LowerASCII(name) == TimeZone && timeword.MakesUpNames(value), effect.NamesZone)
			f.blinds = f.blinds || slices.Contains(WatchSettings, lexer.LowerASCII(name))
			f.ownSettings = f.ownSettings || !tunesOnly(lexer.LowerASCII(name))
		}
	}
	f.names = naming.New(f.names.Index, Scope{SearchPath: path, Role: role})
	f.ownSettings = f.ownSettings || !f.names.AgreesWith(c.Names)
	c.reader.metOtherNames = c.reader.metOtherNames || inheritsPath && !c.Names.AgreesWith(c.reader.session)
	f.result = &variable{keyType: terse.Choose(function.GivesInteger, catalog.IntegerKey, ""), object: function.Gives != ""}
	f.result.time, f.givesOIDs = function.Converts, oidResults(function)
	number := 0
	for i, p := range function.Params {
		v := &variable{keyType: p.KeyType, array: p.Array, outermost: true, number: p.Holds == catalog.AsNumber, object: p.Holds == catalog.AsObject}
		v.time = p.Time
		if isInput(p) {
			v.initial = []confine.Constant{{Origin: confine.FromParam, Index: i, Cast: p.KeyType, Array: p.Array}}
		} else if !f.shadowsColumns {
			continue
		}
		number++
		f.variables[p.Name], f.variables["$"+strconv.Itoa(number)] = v, v
	}
	delete(f.variables, "")
	return f
}

// seeRows gives a hook the rows that fired it.
func (f *frame) seeRows(table *catalog.Relation, names []string) {
	f.table, f.rows = table, names
	if f.shadowsColumns {
		for _, name := range []string{"new", "old"} {
			f.variables[name] = &variable{rowType: table, initial: []confine.Constant{confine.AtHand(table.KeyType)}, outermost: true}
			f.variables[name].time = terse.Choose(len(table.Times) > 0, table.Name, "")
		}
	}
}

// read analyzes the body, and returns its effects.
func (f *frame) read(body string) *finding.Effects {
	if !f.script(body) {
		f.Add(effect.Dynamic, effect.Undeclarable)
	}
	f.traceKeys()
	f.noteAssignedTimes()
	f.readExecuted()
	f.applyDeclaration()
	f.noteHandlers()
	f.noteObligations()
	f.noteOwnSettings()
	f.noteOwnRole()
	f.AddIf(f.Has(effect.Dynamic) && NamesSetConstraints(body), effect.SetsConstraints)
	if f.ownSnapshots {
		f.Remove(effect.SharesSnapshot)
		f.SnapshotTables = nil
	}
	f.AddIf(f.opensCursor, effect.OpensCursor)
	f.AddIf(f.usesCursor && !f.opensCursor, effect.Fetches)
	if f.Has(effect.Dynamic) && f.catches { // rolling back would drop the locks that show what it read
		f.Refusal = cmp.Or(f.Refusal, errDynamic)
	}
	if f.Has(effect.DrawsAtHome) && (f.catchesExhaustion || f.catchesRefusals) {
		f.Add(effect.NeedsHome)
	}
	if f.keyChecks.mayBeAcross() {
		f.Add(effect.ForeignKeyAcross)
		f.AddIf(f.catchesViolations, effect.CatchesViolation)
	}
	checkRowVersions(&f.Effects)
	if f.catchesRefusals && f.Has(effect.Sharded) {
		f.Refusal = cmp.Or(f.Refusal, errCatchesRefusals)
	}
	if f.catchesRefusals && (f.HasAny(effect.Defines, effect.Irregular)) {
		f.Err = cmp.Or(f.Err, errCatchesRefusals)
	}
	return &f.Effects
}

var errCatchesRefusals = sqlerr.Unsupported("catching assert_failure or plpgsql_error in code that uses a sharded table or has DDL",
	"That would catch a shard's refusal of a write too. Catch raise_exception, no_data_found, too_many_rows or OTHERS.")

func (f *frame) traceKeys() {
	for _, key := range f.pending {
		values, traced := f.trace(key.values, key.Table.KeyType, map[reference]bool{})
		// The table's guard refuses to store a row on the wrong shard.
		switch guarded := key.Stored && !slices.ContainsFunc(key.Table.Hooks, runsCode); {
		case traced && key.values != nil:
		case guarded:
			f.Add(effect.AnyKey)
		default:
			f.Refusal = cmp.Or(f.Refusal, errUntraced(cmp.Or(key.Code, f.what), key.Table))
		}
		for _, value := range values {
			if value.Origin != confine.FromRow && f.caller.Spend(len(f.Keys)) {
				f.UseKey(finding.KeyUse{Table: key.Table, Value: value})
			}
		}
	}
}

// conclude returns the effects of an analysis that uses no variables.
func (f *frame) conclude(a *analysis) *finding.Effects {
	f.absorb(a)
	f.traceKeys()
	return &f.Effects
}

func (f *frame) absorb(a *analysis) (confined []*confine.Seed) {
	confined = a.Confined()
	a.CheckShadows()
	f.AddIf(a.CopyScans > 0, effect.ReadsTables)
	f.Include(&a.Effects)
	f.AddIf(a.Has(effect.Writes), effect.CodeWrites)
	f.AddIf(a.Has(effect.NamesTransaction), effect.NamesTransaction)
	if a.CopyScans+len(a.Needs) > 0 {
		f.Add(effect.SharesSnapshot)
		f.SnapshotTables = finding.WithTables(f.SnapshotTables, a.Tables...)
	}
	for _, n := range a.Needs {
		f.AddIf(!n.Stored, effect.ReadsTables)
		key := pendingKey{Need: n}
		if s := confined[n.Slot]; s != nil {
			key.values = s.Values
		}
		f.Add(effect.Sharded)
		f.pending = append(f.pending, key)
	}
	return confined
}

// statement analyzes one statement of SQL, and returns what is known of its rows.
func (f *frame) statement(sql string) []cell {
	node := f.caller.parseCode(sql)
	if node == nil {
		f.Add(effect.Dynamic, effect.Undeclarable)
		return nil
	}
	a := newAnalysis(f.caller.reader, f.names, &Statement{}, Plan{})
	a.Text.Variables = map[any][]confine.Constant{}
	a.enter(f)
	rows := f.codeStatement(a, node, f.rowsAtHand(a))
	f.noteCodesNumbers(a, node, rows.Columns)
	confined := f.absorb(a)
	f.Remove(effect.OneShard) // how its own rows are combined is no matter to the caller
	var cells []cell
	for _, c := range rows.Columns {
		found := cell{name: c.Name, form: c.Form()}
		switch keyType := a.Slots[c.Slot].KeyType; {
		case c.Gap:
			return append(cells, found)
		case keyType != "":
			found.values = []confine.Constant{confine.AtHand(keyType)}
		case confined[c.Slot] != nil:
			found.values = confined[c.Slot].Values
		}
		cells = append(cells, found)
	}
	return cells
}

// rowsAtHand returns a namespace in which a hook's rows are like WITH queries.
func (f *frame) rowsAtHand(a *analysis) *confine.Namespace {
	n := confine.NewLevel(nil)
	n.CTEs = map[string]*confine.CTE{}
	for _, name := range f.rows {
		n.CTEs[name] = &confine.CTE{Columns: a.columnsAtHand(f.table)}
	}
	return n
}

func (a *analysis) columnsAtHand(table *catalog.Relation) []confine.Column {
	key := confine.NoSlot
	if table.Key != "" {
		key = a.NewSlot(table.KeyType)
		a.Confine(key, confine.Operand{Values: []confine.Constant{confine.AtHand(table.KeyType)}})
	}
	return a.columnsOf(table, key)
}

// codeStatement leaves DDL to the shard, which refuses it.
func (f *frame) codeStatement(a *analysis, node *pg.Node, n *confine.Namespace) confine.RowSource {
	switch stmt := ast.Unwrap(node).(type) {
	case *pg.SelectStmt, *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt, *pg.DoStmt, *pg.RefreshMatViewStmt:
		return a.query(node, n)
	case *pg.CallStmt:
		a.query(node, n)
		f.forgetOutputs(a, stmt.GetFunccall())
	case *pg.ExplainStmt:
		f.codeStatement(a, stmt.GetQuery(), n)
	case *pg.DeclareCursorStmt:
		if stmt.GetOptions()&cursorWithHold != 0 {
			a.Refuse(ErrHoldInCode)
		}
		a.Add(effect.OpensCursor)
		a.query(stmt.GetQuery(), n)
		for i := range a.Settings {
			a.Settings[i].Late = true
		}
	case *pg.VariableSetStmt:
		a.changeSetting(SettingChange{Name: terse.Choose(stmt.GetKind() == pg.VariableSetKind_VAR_SET_VALUE, stmt.GetName(), ""), Local: stmt.GetIsLocal()})
	case *pg.PrepareStmt, *pg.ExecuteStmt, *pg.DeallocateStmt:
		a.Refuse(errPrepare)
	default:
		f.noteUtility(a, stmt)
	}
	return confine.RowSource{}
}

// forgetOutputs notes that a procedure may assign to its arguments.
func (f *frame) forgetOutputs(a *analysis, call *pg.FuncCall) {
	for _, procedure := range a.Names.Candidates(ast.NameOf(call.GetFuncname())) {
		for i, p := range procedure.Params {
			values := a.Text.Constants(argumentFor(procedure, i, call.GetArgs()), false)
			if isOutput(p) && len(values) == 1 && values[0].Origin == confine.FromVariable {
				f.references[values[0].Index].assign(nil)
			}
		}
	}
}

// do analyzes an anonymous block.
func (c code) do(stmt *pg.DoStmt) {
	block := catalog.Function{Language: "plpgsql"}
	for _, arg := range stmt.GetArgs() {
		if option, text := arg.GetDefElem().GetDefname(), arg.GetDefElem().GetArg().GetString_().GetSval(); option == "as" {
			block.Body = text
		} else {
			block.Language = text
		}
	}
	f := c.functionFrame(&block)
	f.what, c.Exact = theBlock, true
	c.run(f.read(block.Body), f.what, nil)
}

// noteVariable reports whether a name is surely a variable's, and then records its value. The frame may be nil.
func (f *frame) noteVariable(a *analysis, n *confine.Namespace, ref *pg.ColumnRef) bool {
	q := ast.NameOf(ref.GetFields())
	if f == nil || f.using != nil || len(ref.GetFields()) > 2 || q.Name == "" {
		return false
	}
	found := reference{variable: f.variables[q.Name]}
	if q.Schema != "" {
		if _, owner := a.Qualifier(n, ref); owner != nil {
			return false
		}
		if found = f.lookup([]string{q.Schema, q.Name}); found.field == "" && q.Schema != f.label {
			return false
		}
	}
	if found.variable == nil {
		return false
	}
	for ; q.Schema == "" && n != nil; n = n.Outer {
		if i, maybe := a.Find(n.Columns, q.Name); i >= 0 || maybe && (!f.shadowsColumns || !found.variable.outermost) {
			return false
		}
	}
	a.Text.Variables[ref] = f.refer(found)
	return true
}

func (f *frame) noteParam(a *analysis, ref *pg.ParamRef) {
	switch number := int(ref.GetNumber()); {
	case f == nil:
	case f.using == nil:
		if v := f.variables["$"+strconv.Itoa(number)]; v != nil {
			a.Text.Variables[ref] = f.refer(reference{variable: v})
		}
	case 0 < number && number <= len(f.using):
		a.Text.Variables[ref] = slices.Clone(f.using[number-1].values)
	}
}
