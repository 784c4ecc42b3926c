package plan

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/finding"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/terse"
)

var errCopiesAndKeys = sqlerr.Unsupported("writing a reference table in a statement that also uses a sharded table",
	"Write the reference table in a statement of its own, in the same transaction.")

var errCopiesApart = sqlerr.Unsupported("writing a reference table from a cursor or DDL, or in a statement that also changes a setting,",
	"Write it in a statement of its own, in the same transaction.")

// copyUses follows a statement's reads, writes and locks of reference tables.
type copyUses struct {
	*finding.Findings
	plan *Plan
}

// useCopies notes a mention of a reference table. Any shard can read one, but writes start on shard 0,
// and only its copy may say how a row is stored.
func (u *copyUses) useCopies(v *pg.RangeVar, events catalog.Events, physical bool) {
	u.CopyScans++
	u.AddIf(physical, effect.NeedsHome)
	if u.Add(effect.ReadsCopies); events != catalog.Select {
		u.Add(effect.NeedsHome, effect.WritesCopies)
		if meanings := u.Names.Meanings(v); u.InStatement() && len(meanings) == 1 {
			u.plan.namedCopies = append(u.plan.namedCopies, ast.Name{Schema: meanings[0].Schema, Name: meanings[0].Name})
		}
	}
}

// WritesByName reports whether the statement's own text writes a reference table, which is spelled as in SQL, with its schema.
func (p *Plan) WritesByName(table string) bool {
	parts, _ := lexer.Tokenize(table).Dotted()
	return len(parts) == 2 && slices.Contains(p.namedCopies, ast.Name{Schema: parts[0], Name: parts[1]})
}

// lockCopies follows the FROM of a query that has a reference table there. Row locks
// must all begin on one copy, or they would not conflict. Only FOR UPDATE also conflicts
// with the checks of foreign keys, which lock their own shard's copy.
func (u *copyUses) lockCopies(stmt *pg.SelectStmt) {
	for _, clause := range stmt.GetLockingClause() {
		named := clause.GetLockingClause().GetLockedRels()
		if len(named) > 0 && !slices.ContainsFunc(named, func(name *pg.Node) bool {
			return !u.Names.NamesSharded(stmt.GetFromClause(), name.GetRangeVar().GetRelname())
		}) {
			continue
		}
		if u.Add(effect.NeedsHome); clause.GetLockingClause().GetStrength() == pg.LockClauseStrength_LCS_FORUPDATE {
			wait := clause.GetLockingClause().GetWaitPolicy()
			u.Add(effect.LocksCopies)
			u.AddIf(wait == pg.LockWaitPolicy_LockWaitError, effect.LocksCopiesAtOnce)
			u.AddIf(wait == pg.LockWaitPolicy_LockWaitSkip, effect.LocksCopiesAtOnce, effect.SkipsLockedCopies)
		}
	}
}

// lockAssigned follows a SET list. An upsert or a trigger locks the row first, and as FOR UPDATE
// does if the list names a unique column, though the row may then keep its key or stay as it is.
func (u *copyUses) lockAssigned(v *pg.RangeVar, assignments []*pg.Node, upsert bool) {
	table := u.Relation(v)
	if table != nil && (upsert || table.TriggersFirst) && slices.ContainsFunc(assignments, func(node *pg.Node) bool {
		return slices.Contains(table.Unique, node.GetResTarget().GetName())
	}) {
		u.Add(effect.LocksCopies)
	}
}

// CopyLocks says how a statement's FOR UPDATE locks the rows of reference tables.
type CopyLocks struct {
	// Taken is set if it has one, AtOnce if that doesn't wait, and Skips if it then leaves the row out.
	Taken, AtOnce, Skips bool
}

// CopyLocks covers the statement's code too.
func (p *Plan) CopyLocks() CopyLocks {
	return CopyLocks{p.Has(effect.LocksCopies), p.Has(effect.LocksCopiesAtOnce), p.Has(effect.SkipsLockedCopies)}
}

// cursorQuery reads the query of a cursor, whose rows may be fetched after the statement has ended.
func (f *frame) cursorQuery(query lexer.Phrase) {
	wrote, changes := f.Has(effect.WritesCopies), f.Settings
	f.Remove(effect.WritesCopies)
	f.Settings = nil
	if f.query(query); f.Has(effect.WritesCopies) {
		f.Refusal = cmp.Or(f.Refusal, errCopiesApart)
	}
	f.AddIf(wrote, effect.WritesCopies)
	f.Settings, changes = changes, f.Settings
	for _, change := range changes {
		change.Late = true
		f.AddSetting(change)
	}
}

// noteCascade follows the analysis of the code that a write of a reference table passes on to a sharded table.
// Each shard runs that for its own rows, and all but shard 0 do so apart from the statement.
func (u *copyUses) noteCascade() {
	if u.Add(effect.CascadesToCode); u.Has(effect.ReadsCopies) {
		u.Add(effect.WatchesCopies)
	}
	if u.HasAny(effect.OneShard, effect.NeedsHome, effect.Dynamic, effect.Declared, effect.HiddenClock, effect.WrappedClock, effect.ChecksClock, effect.Fetches, effect.ListsSequences) ||
		u.Has(effect.Recalls) && !u.Has(effect.Advances) || u.Has(effect.ReadsAfterRows) {
		u.Add(effect.CascadesToHome)
	}
}

// Cascade describes the code of the sharded rows to which a statement's writes of reference tables may cascade.
type Cascade struct {
	// Code is set if there is any, and Watches if it reads a reference table.
	Code, Watches bool
	// NeedsHome is set if it is right only while all those rows are on shard 0.
	NeedsHome bool
}

// Cascade covers the writes of the statement's code too.
func (p *Plan) Cascade() Cascade {
	return Cascade{p.Has(effect.CascadesToCode), p.Has(effect.WatchesCopies), p.Has(effect.CascadesToHome)}
}

// noteHandlers comes once a body has been read.
func (f *frame) noteHandlers() {
	if f.catches && f.HasAny(effect.WritesCopies, effect.LocksCopies) {
		f.Add(effect.CatchesCopies)
	}
}

// noteOwnSettings comes then too. The other shards run a cascade's code after the function has returned, and so without those.
func (f *frame) noteOwnSettings() {
	if f.ownSettings && f.Has(effect.CascadesToCode) {
		f.Add(effect.CascadesToHome)
	}
}

// noteOwnRole comes then too. The caller of a definer's function need not trust the tables that it writes or locks.
func (f *frame) noteOwnRole() {
	if f.names.Role != f.caller.Names.Role && f.HasAny(effect.WritesCopies, effect.LocksCopies, effect.Dynamic, effect.Declared) {
		f.Add(effect.EditsAsAnother)
	}
}

var tuningSettings = terse.SetOf(`client_min_messages jit lock_timeout plan_cache_mode statement_timeout work_mem`)

// tunesOnly is true of a setting that changes no value.
func tunesOnly(name string) bool { return tuningSettings[name] || strings.HasPrefix(name, "enable_") }

// placeCopies comes once the whole statement has been analyzed.
func (u *copyUses) placeCopies() {
	if u.plan.Kind == Declare && u.CopyScans > 0 { // WHERE CURRENT OF will look there
		u.Add(effect.PrefersHome)
	}
	if !u.Has(effect.WritesCopies) {
		return
	}
	if len(u.Needs) > 0 {
		u.RefuseIfSharded(errCopiesAndKeys)
	}
	if u.AddIf((u.plan.Kind == Query || u.plan.Kind == Call) && len(u.Settings) == 0, effect.RepeatsEdits); !u.Has(effect.RepeatsEdits) {
		u.RefuseIfSharded(errCopiesApart)
	}
	u.Add(effect.Writes)
}
