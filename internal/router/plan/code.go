package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/catalog"
	"zoneproof/internal/footprint"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/router/plan/finding"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/sql/parser"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/terse"
)

// Users' code runs on one shard and sees only its rows. That is right if every
// key that the code uses belongs there. So each query in it is analyzed like a
// client's, and each key that confines one must be traced to a constant, to an
// argument, or to the key of a row at hand. Constants and arguments then count
// among the calling statement's keys. A row at hand is on the shard already.

// reader holds what is shared by the analysis of a statement and of the code that it runs.
type reader struct {
	steps int
	// known only grows. For recursive code it is incomplete until a pass adds nothing.
	known          map[codeKey]*finding.Effects
	visited        map[codeKey]bool
	depth          int
	repeated, grew bool
	// session has the names of the statement itself.
	session naming.Names
	// metFunction says that it has read one of the users'.
	// metOtherNames says that one takes its path from a caller, under which names mean something else than in the session.
	metFunction, metOtherNames bool
}

// codeKey names code with all that its meaning depends on.
type codeKey struct {
	function   *catalog.Function
	hook       *catalog.Hook
	path, role string
}

func (r *reader) effectsOf(key codeKey, read func() *finding.Effects) *finding.Effects {
	if r.depth > 0 {
		return r.visit(key, read)
	}
	if r.known == nil {
		r.known = map[codeKey]*finding.Effects{}
	}
	for {
		r.visited, r.repeated, r.grew = map[codeKey]bool{}, false, false
		if e := r.visit(key, read); !r.repeated || !r.grew || r.steps > finding.MaxSteps {
			return e
		}
	}
}

func (r *reader) visit(key codeKey, read func() *finding.Effects) *finding.Effects {
	e := cmp.Or(r.known[key], &finding.Effects{})
	if r.visited[key] {
		r.repeated = true
		return e
	}
	r.known[key], r.visited[key] = e, true
	r.depth++
	found, before := read(), e.Size()
	r.depth--
	e.Include(found)
	for _, use := range found.Keys {
		e.UseKey(use)
	}
	r.grew = r.grew || e.Size() > before
	return e
}

// code adds to one query's findings those of the functions, triggers, policies and checks that it runs.
type code struct {
	*finding.Findings
	reader *reader
}

// run adds the effects of code to the statement's. Argument gives the value of a parameter.
func (c code) run(e *finding.Effects, what string, argument func(confine.Constant) confine.Operand) {
	c.Include(e)
	for _, use := range e.Keys {
		value := confine.Operand{Values: []confine.Constant{use.Value}}
		if use.Value.Origin == confine.FromParam {
			value = argument(use.Value)
		}
		c.Confine(c.Require(use.Table, false), value)
		c.Needs[len(c.Needs)-1].Code = what
	}
}

// runFunction analyzes a call whose arguments have been walked.
func (c code) runFunction(n *confine.Namespace, f *catalog.Function, args []*pg.Node) (pure bool) {
	if f.Body == "" {
		return false
	}
	e := c.reader.effectsOf(codeKeyOf(c.Names, f, nil), func() *finding.Effects { return c.functionFrame(f).read(f.Body) })
	c.AddIf(e.Has(effect.CodeWrites), effect.Opaque) // though it is IMMUTABLE, it may call one that isn't
	c.run(e, fmt.Sprintf("function %q", f.Name), func(param confine.Constant) confine.Operand {
		arg := argumentFor(f, param.Index, args)
		if param.Array {
			return confine.Operand{Values: confine.WithCast(c.Text.Constants(arg, true), param.Cast)}
		}
		value := c.Operand(n, arg)
		return confine.Operand{Slot: value.Slot, Values: confine.WithCast(value.Values, param.Cast)}
	})
	c.AddIf(e.Has(effect.Varies) && n.Outer != nil, effect.OneShard) // as for a call that is declared volatile
	return isPure(f, e)
}

// argumentFor returns nil if the call leaves a parameter to its default.
func argumentFor(f *catalog.Function, index int, args []*pg.Node) *pg.Node {
	position := 0
	for _, p := range f.Params[:index] {
		position += terse.Choose(f.Procedure || isInput(p), 1, 0)
	}
	for i, arg := range args {
		switch named := arg.GetNamedArgExpr(); {
		case named == nil && i == position:
			return arg
		case named != nil && named.GetName() == f.Params[index].Name:
			return named.GetArg()
		}
	}
	return nil
}

func isInput(p catalog.Param) bool  { return p.Mode != "o" && p.Mode != "t" }
func isOutput(p catalog.Param) bool { return p.Mode != "i" && p.Mode != "v" }

// mayTake reports whether a call with so many arguments could mean the function.
func mayTake(f *catalog.Function, args int) bool {
	return len(f.Params) == 0 || args <= len(f.Params) || slices.ContainsFunc(f.Params, func(p catalog.Param) bool { return p.Mode == "v" })
}

// fire notes the relations that a name may mean, and analyzes their hooks. Assigned is an update's SET list, if that is known.
func (c code) fire(v *pg.RangeVar, events catalog.Events, assigned ...*pg.Node) {
	c.fireSome(v, events, true, assigned)
}

func (c code) fireSome(v *pg.RangeVar, events catalog.Events, policies bool, assigned []*pg.Node) {
	for _, r := range c.Names.Meanings(v) {
		mark := footprint.TableMark(r.Schema, r.Name)
		if c.UseTables(mark); events != catalog.Select {
			c.WrittenTables = finding.WithTables(c.WrittenTables, mark)
		}
		c.fireHooks(r, events, policies, assigned)
	}
}

func (c code) fireHooks(r *catalog.Relation, events catalog.Events, policies bool, assigned []*pg.Node) {
	if r.TriggersFirst && strings.Contains(string(events), string(catalog.Delete)) { // a trigger may spare the locked row
		c.Add(effect.LocksCopies)
	}
	for i := range r.Hooks {
		if hook := &r.Hooks[i]; strings.ContainsAny(string(hook.On), string(events)) && (policies || !naming.IsPolicy(hook)) && mayFire(hook, assigned) {
			spreads := !c.Has(effect.OneShard)
			c.runHook(r, hook, events == catalog.Select)
			if spreads && c.Has(effect.OneShard) && events == catalog.Update && hook.Relation != (catalog.Name{}) &&
				(hook.After && hook.On != catalog.Update || !mayCascade(c.Names, r, assigned)) {
				c.Remove(effect.OneShard) // no cascade reaches that trigger, and a partition's own doesn't fire
			}
		}
	}
}

// mayFire goes by the SET list alone, as PostgreSQL does: a column that a BEFORE trigger changes fires nothing.
func mayFire(hook *catalog.Hook, assigned []*pg.Node) bool {
	return hook.Columns == nil || assigned == nil ||
		slices.ContainsFunc(assigned, func(target *pg.Node) bool { return slices.Contains(hook.Columns, target.GetResTarget().GetName()) })
}

// meetUpdatePolicies analyzes what PostgreSQL also applies to a read that locks rows, even through a view.
func (c code) meetUpdatePolicies(v *pg.RangeVar, met map[*catalog.Relation]bool) {
	for _, r := range c.Names.Meanings(v) {
		if met[r] {
			continue
		}
		met[r] = true
		for i := range r.Hooks {
			switch hook := &r.Hooks[i]; {
			case hook.On == catalog.Update && naming.IsPolicy(hook):
				c.runHook(r, hook, true)
			case hook.Relation != (catalog.Name{}) && r.Key == "" && !r.Reference:
				c.meetUpdatePolicies(&pg.RangeVar{Schemaname: hook.Relation.Schema, Relname: hook.Relation.Name}, met)
			}
		}
	}
}

func (c code) runHook(r *catalog.Relation, hook *catalog.Hook, reading bool) {
	if hook.Spans != "" {
		c.Add(spanEffects[hook.Spans]...)
		return
	}
	e := c.reader.effectsOf(codeKeyOf(c.Names, nil, hook), func() *finding.Effects { return c.readHook(r, hook) })
	// A router may repeat a read of several shards, or roll it back.
	c.AddIf(reading && (e.HasAny(effect.CodeWrites, effect.Draws)), effect.Opaque)
	c.noteLateCode(hook, e)
	c.noteTurns(hook, e)
	c.run(e, "", nil)
	if hook.Deferrable && c.Names.SearchPath != c.reader.session.SearchPath { // by the commit, a function's own path has ended
		late := naming.New(c.Names.Index, Scope{SearchPath: c.reader.session.SearchPath, Role: c.Names.Role})
		under := newAnalysis(c.reader, late, &Statement{}, Plan{}).code
		c.run(c.reader.effectsOf(codeKeyOf(late, nil, hook), func() *finding.Effects { return under.readHook(r, hook) }), "", nil)
	}
}

func (c code) readHook(r *catalog.Relation, hook *catalog.Hook) *finding.Effects {
	if hook.Relation != (catalog.Name{}) {
		// One event can become another: an update may move a row, and a delete set nulls.
		passed := newAnalysis(c.reader, c.Names, &Statement{}, Plan{})
		target := &pg.RangeVar{Schemaname: hook.Relation.Schema, Relname: hook.Relation.Name}
		passed.code.fireSome(target, hook.On, r.Kind == catalog.View, nil) // a cascade meets no policy, and a child only its parent's
		if table := c.Relation(target); r.Reference && table != nil && table.Key != "" {
			passed.copies.noteCascade()
		}
		return newFrame(c, "").conclude(passed)
	}
	f, body := newFrame(c, fmt.Sprintf("a policy, default, check or query of %q", r.Name)), hook.SQL
	for _, function := range c.Names.Functions[hook.Trigger.Name] {
		if function.Schema == hook.Trigger.Schema && len(function.Params) == 0 {
			f, body = c.functionFrame(function), function.Body
		}
	}
	f.seeRows(r, hook.Rows)
	e := f.read(body)
	e.AddIf(isWhole(hook), effect.OneShard)
	if f.mayChangeKey() {
		e.Add(effect.AnyKey)
	}
	// It may run after the shard's last check, and after the router has read settings back.
	if hook.Deferrable {
		e.Add(effect.Defers)
		e.AddIf(e.Has(effect.StatementClock), effect.HiddenClock) // a lone COMMIT shares no start
		e.AddIf(c.Names.NamesStart && e.Has(effect.HiddenClock), effect.DefersStart)
	}
	if hook.Deferrable && e.HasAny(effect.Dynamic, effect.Declared) {
		e.Err = errDynamic
	}
	if hook.Deferrable && (e.Has(effect.Defines) || slices.ContainsFunc(e.Settings, func(change SettingChange) bool { return !change.Local })) {
		e.Err = sqlerr.Unsupported("DDL or SET in a deferrable trigger", "Send it as a statement of its own.")
	}
	return e
}

// inline analyzes a view over sharded tables as a subquery.
func (a *analysis) inline(view *catalog.Relation) confine.RowSource {
	node := a.code.parseCode(view.Definition)
	if node == nil {
		a.refuseView(view)
		return confine.RowSource{Columns: confine.UnknownColumns()}
	}
	statement, text, frame := a.statement, a.Text, a.frame
	a.statement = &Statement{}
	a.Text = a.statement.text()
	a.enter(nil)
	a.Views++
	defer func() {
		a.statement, a.Text, a.Views = statement, text, a.Views-1
		a.enter(frame)
	}()
	rows := a.query(node, confine.NewLevel(nil))
	a.objects.passNumbers(node)
	if len(rows.Columns) != len(view.Columns) || slices.ContainsFunc(rows.Columns, func(c confine.Column) bool { return c.Gap }) {
		return confine.RowSource{Columns: confine.UnknownColumns()}
	}
	a.system.passRowVersions(node, rows.Columns)
	for i, name := range view.Columns {
		rows.Columns[i].Name = name
	}
	return rows
}

func (a *analysis) refuseView(view *catalog.Relation) {
	a.RefuseIfSharded(sqlerr.Unsupported(fmt.Sprintf("this use of the view %q over a sharded table", view.Name), "Use its tables directly."))
}

// parseCode parses one statement of users' code, or returns nil.
func (c code) parseCode(sql string) *pg.Node {
	measured, err := parser.CheckLimits(sql, func(lexer.Token, int) {})
	if err != nil || measured.Tokens > maxCodeTokens || !c.Spend(stepsPerParse+stepsPerToken*measured.Tokens) {
		return nil
	}
	tree, err := parser.Statements(sql)
	if err != nil || len(tree) != 1 {
		return nil
	}
	return tree[0].GetStmt()
}

func errUntraced(code string, table *catalog.Relation) error {
	return sqlerr.Unsupported(fmt.Sprintf("%s may use rows of %q on other shards, which", code, table.Name),
		fmt.Sprintf("In each of its queries, compare %q with a constant, an argument or the key of a row, "+
			"and pass that argument as a literal, a parameter or a key column. "+
			"For a computed key, use EXECUTE format(...) in a function that has SET %s = on.", table.Key, keepsToShard))
}

func codeKeyOf(n naming.Names, function *catalog.Function, hook *catalog.Hook) codeKey {
	return codeKey{function, hook, n.SearchPath, n.Role}
}
