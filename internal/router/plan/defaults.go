package plan

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/terse"
)

// Table returns the users' relation that a name means, or nil.
func (p *Planner) Table(scope Scope, name *pg.RangeVar) *catalog.Relation {
	table, err := naming.New(p.cache.indexOf(scope.Catalog), scope).Relation(name)
	return terse.Choose(err == nil, table, nil)
}

// takesDefault reports whether an INSERT may leave a column to its default in some row.
func takesDefault(table *catalog.Relation, stmt *pg.InsertStmt, given []confine.Column, name string) bool {
	position := slices.Index(table.Columns, name)
	if len(stmt.GetCols()) > 0 {
		position = slices.IndexFunc(stmt.GetCols(), func(col *pg.Node) bool { return col.GetResTarget().GetName() == name })
	} else if position >= len(given) {
		return true
	}
	return position < 0 || slices.ContainsFunc(stmt.GetSelectStmt().GetSelectStmt().GetValuesLists(), func(row *pg.Node) bool {
		values := row.GetList().GetItems()
		return position < len(values) && values[position].GetSetToDefault() != nil
	})
}

// drawUses follows the defaults and sequences that give a statement's rows their values.
type drawUses struct {
	divider
	plan *Plan
}

// noteDefaults finds out whether an INSERT reads the time through a default. A
// router can write such defaults out, but only in a client's own statement.
func (u *drawUses) noteDefaults(stmt *pg.InsertStmt, given []confine.Column, outermost bool) {
	u.Add(effect.Advances)
	used := func(table *catalog.Relation, name string) bool { return takesDefault(table, stmt, given, name) }
	u.noteNumbered(stmt.GetRelation(), used)
	// The defaults of the table under a view are unknown.
	u.AddIf(slices.ContainsFunc(u.Names.Meanings(stmt.GetRelation()), func(r *catalog.Relation) bool { return r.Kind == catalog.View }), effect.HiddenClock)
	if outermost && !u.InCode && u.plan.Tag == "INSERT" {
		u.AddIf(len(u.Names.TimedDefaults(stmt.GetRelation(), used)) > 0, effect.DefaultClock)
		u.Add(effect.MayFill)
	} else {
		u.noteTimedDefaults(stmt.GetRelation(), used)
	}
}

// noteTimedDefaults is for defaults that no router can write out.
func (u *drawUses) noteTimedDefaults(name *pg.RangeVar, used func(table *catalog.Relation, column string) bool) {
	for _, d := range u.Names.TimedDefaults(name, used) {
		u.Add(terse.Choose(u.Names.WrapsClock && readsOnlyWrappedClock(d.SQL), effect.WrappedClock, effect.HiddenClock))
	}
}

// noteNumbered finds out whether a used default draws from a sequence, or reads a running clock. Those under a view are unknown.
func (u *drawUses) noteNumbered(name *pg.RangeVar, used func(table *catalog.Relation, column string) bool) {
	for _, table := range u.Names.Meanings(name) {
		u.AddIf(table.Kind == catalog.View || slices.ContainsFunc(table.Numbered, func(column string) bool { return used(table, column) }), effect.Draws)
		u.AddIf(table.Kind == catalog.View || slices.ContainsFunc(table.Ticking, func(column string) bool { return used(table, column) }), effect.WallClock)
		for _, d := range table.Defaults {
			u.AddIf(strings.Contains(d.SQL, "statement_timestamp") && used(table, d.Column), effect.AsksStart)
		}
		u.AddIf(u.Names.NumbersKeys && (table.Kind == catalog.View || slices.ContainsFunc(table.Numbered, func(column string) bool {
			return used(table, column) && !slices.ContainsFunc(table.Sequences, func(use catalog.SequenceUse) bool { return use.Column == column })
		})), effect.UsesHomeSequence)
		for _, use := range table.Sequences {
			if used(table, use.Column) {
				u.UseSequences(naming.SequenceName(use.Schema, use.Name))
			}
		}
	}
}

func (u *drawUses) noteMergedDefaults(table *pg.RangeVar, when *pg.MergeWhenClause) {
	if when.GetCommandType() != pg.CmdType_CMD_INSERT {
		u.noteAssignedDefaults(table, when.GetTargetList())
		return
	}
	row := &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{ValuesLists: []*pg.Node{pg.MakeListNode(when.GetValues())}}}}
	u.noteDefaults(&pg.InsertStmt{Relation: table, Cols: when.GetTargetList(), SelectStmt: row}, make([]confine.Column, len(when.GetValues())), false)
}

// noteAssignedDefaults is for SET column = DEFAULT.
func (u *drawUses) noteAssignedDefaults(table *pg.RangeVar, assignments []*pg.Node) {
	assigned := func(_ *catalog.Relation, name string) bool {
		return slices.ContainsFunc(assignments, func(node *pg.Node) bool {
			value := node.GetResTarget().GetVal()
			values := append(ast.FieldsOf(value.GetMultiAssignRef().GetSource()), value)
			return node.GetResTarget().GetName() == name && slices.ContainsFunc(values, func(v *pg.Node) bool { return v.GetSetToDefault() != nil })
		})
	}
	if len(assignments) > 0 {
		u.noteNumbered(table, assigned)
		u.noteTimedDefaults(table, assigned)
	}
}

// shardsTable stands for zoneproof.shards(), which has a row on each shard.
var shardsTable = &catalog.Relation{Name: "zoneproof.shards()", Key: "shards", KeyType: catalog.IntegerKey}

// eachShard analyzes a call of it in FROM. Its column is no key, whatever it is compared with.
func (u *drawUses) eachShard(item *pg.RangeFunction) (rows confine.RowSource, found bool) {
	functions := item.GetFunctions()
	if len(functions) != 1 || u.Names.Own(ast.NameOf(functions[0].GetList().GetItems()[0].GetFuncCall().GetFuncname())) != "shards" {
		return rows, false
	}
	u.PerShard = true
	rows = confine.RowSource{Columns: confine.UnknownColumns(), Drivers: []confine.Slot{u.Require(shardsTable, false)}}
	return rows.Aliased("shards", item.GetAlias()), true
}

// readSequence refuses to take one shard's part of an interleaved sequence for the whole.
func (u *drawUses) readSequence(sequence *catalog.Relation) {
	if !u.PerShard {
		u.RefuseIfSharded(sqlerr.Unsupported(fmt.Sprintf("this use of the sequence %q, which feeds a sharded table,", sequence.Name),
			"Read it in a SELECT that writes nothing and calls no user function."))
	}
}

// SetvalOf returns the call in SELECT setval(...), with or without a FROM, or nil.
func SetvalOf(stmt *pg.SelectStmt) *pg.FuncCall {
	targets := stmt.GetTargetList()
	if len(targets) != 1 {
		return nil
	}
	call := targets[0].GetResTarget().GetVal().GetFuncCall()
	return terse.Choose(ast.NameOf(call.GetFuncname()).Builtin() == "setval" && len(call.GetArgs()) >= 2, call, nil)
}

// planSelect leaves a setval with no route if it may have to reach every shard.
func planSelect(n naming.Names, s *Statement, node *pg.Node) (*Plan, error) {
	plan, err := analyze(n, s, Plan{Kind: Query, Tag: "SELECT"}, node)
	if call := SetvalOf(node.GetSelectStmt()); err == nil && n.NumbersSharded && call != nil && n.Candidates(ast.NameOf(call.GetFuncname())) == nil {
		plan.Effects.Add(effect.MayFill)
		plan.placement.refusal = sqlerr.Unsupported("setval in this place", "Send SELECT setval(...) as a statement of its own.")
	}
	return plan, err
}

// noteCopiedDefaults lists the defaults that a COPY can be given as one value for all rows.
func (u *drawUses) noteCopiedDefaults(stmt *pg.CopyStmt, c *Copy) {
	if name := stmt.GetRelation(); new(Copy).readOptions(stmt.GetOptions()) == nil {
		u.plan.Into = slices.DeleteFunc([]string{name.GetSchemaname(), name.GetRelname()}, func(part string) bool { return part == "" })
	}
	marksDefaults := slices.ContainsFunc(stmt.GetOptions(), func(o *pg.Node) bool { return o.GetDefElem().GetDefname() == "default" })
	meanings := u.Names.Meanings(stmt.GetRelation())
	for _, table := range meanings {
		for _, d := range table.Defaults {
			shared := !slices.ContainsFunc(meanings, func(other *catalog.Relation) bool { return !slices.Contains(other.Defaults, d) })
			listed := len(stmt.GetAttlist()) == 0 ||
				slices.ContainsFunc(stmt.GetAttlist(), func(name *pg.Node) bool { return name.GetString_().GetSval() == d.Column })
			switch {
			case !d.Clock || listed && !marksDefaults || slices.Contains(c.Times, d):
			case !listed && c.Table != nil && shared && u.sameEverywhere(u.code.parseCode("SELECT "+d.SQL).GetSelectStmt(), 0):
				c.Times = append(c.Times, d)
			default:
				u.Add(effect.HiddenClock)
			}
		}
	}
}

// WithTimes returns the text of a COPY with the columns of Times first, and a query for their values.
func (c *Copy) WithTimes(sql string) (copySQL, valuesSQL string) {
	var names, values []string
	for _, d := range c.Times {
		names, values = append(names, d.Column), append(values, "("+d.SQL+")::"+d.Type)
	}
	return withColumns(sql, names...), "SELECT " + strings.Join(values, ", ")
}
