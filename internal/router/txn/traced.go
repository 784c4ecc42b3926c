package txn

import (
	"cmp"
	"slices"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/wire"
)

// A portal or a cursor runs its functions as it is read, which may be long after the router has traced them.
// Once that reading no longer holds, the shard is told to refuse any use of sharded rows.

// tracing is what gave the names in code their meaning. Its catalog is nil until the transaction has run DDL.
type tracing struct {
	catalog          *catalog.Catalog
	searchPath, role string
}

// tracedCursors is what a transaction knows of the cursors that code may open or read, whose names no router sees.
type tracedCursors struct {
	// first is that of the first statement that may have left one which runs code.
	first *tracing
	// sharded says that one may use sharded rows, and dynamic that SQL which no router has read may have opened one on shard 0.
	sharded, dynamic bool
	// misread says that one's function was traced under another path than the session's.
	misread bool
	// opened says that code which the router has read may have left one.
	opened bool
	// settings are those that the query of such a one may change.
	settings []plan.SettingChange
	// Nothing but shard_table has come between beforeSharding and afterSharding.
	beforeSharding, afterSharding tracing
}

// ChangesOf lists the settings that a statement may change, by itself or through a cursor that it reads.
func (tx *transaction) ChangesOf(p *plan.Plan) []plan.SettingChange {
	if tx.cursors.settings == nil || p.Kind != plan.Fetch && !p.HasAny(effect.Fetches, effect.Dynamic) && !p.Foresight().OpensCursor {
		return p.Settings
	}
	others := slices.DeleteFunc(slices.Clone(tx.cursors.settings), func(c plan.SettingChange) bool { return slices.Contains(p.Settings, c) })
	return append(others, p.Settings...)
}

// CodeMayHaveCursors reports whether a shard may have one whose name the router doesn't know.
func (tx *transaction) CodeMayHaveCursors() bool { return tx.cursors.opened || tx.cursors.dynamic }

func (s *State) tracing() tracing {
	return tracing{s.Tx.catalog, s.Config.Parameter(setting.SearchPath), s.Role().Name}
}

func (s *State) isOutdated(traced *tracing) bool { return traced != nil && *traced != s.tracing() }

// Trace takes each statement, and completes what its place says of its code.
func (s *State) Trace(p *plan.Plan, at *Place) {
	foreseen, cursors := p.Foresight(), &s.Tx.cursors
	if foreseen.RunsCode {
		at.traced = new(s.tracing())
	}
	if s.Tx.ddl && at.takesSnapshot() {
		at.Flags |= wire.FollowsDDL
	}
	if foreseen.OpensCursor && cursors.sharded { // it may read another's too
		at.Flags &^= wire.NoShardedRows
	}
	if foreseen.OpensCursor || p.Kind == plan.Declare {
		cursors.first, cursors.sharded = cmp.Or(cursors.first, at.traced), cursors.sharded || !foreseen.NoShardedRows && !p.Has(effect.Dynamic)
	}
	cursors.opened = cursors.opened || foreseen.OpensCursor
	for _, change := range p.Settings {
		if foreseen.OpensCursor && (change.Late || change.Dynamic) && !slices.Contains(cursors.settings, change) {
			cursors.settings = append(cursors.settings, change)
		}
	}
	cursors.dynamic, cursors.misread = cursors.dynamic || p.Has(effect.Dynamic), cursors.misread || foreseen.OtherNames
}

// AuditFetch is for a statement that reads a cursor which the router can't name. If it is a FETCH, code has opened that.
func (s *State) AuditFetch(p *plan.Plan, at *Place) {
	cursors := &s.Tx.cursors
	if cursors.dynamic && at.Only() == 0 || cursors.misread || s.isOutdated(cursors.first) || p.Kind == plan.Fetch && !cursors.sharded {
		at.Flags |= wire.NoShardedRows
	}
}

// SparingCursors runs shard_table, which refuses to while a cursor may call a volatile function. Any other function
// reads with its cursor's snapshot, in which shard 0 still has all the rows, and so needs no audit until more has changed.
func (s *State) SparingCursors(shardTable func() error) error {
	cursors, before := &s.Tx.cursors, s.tracing()
	if before == cursors.afterSharding {
		before = cursors.beforeSharding
	}
	if err := shardTable(); err != nil {
		return err
	}
	if after := s.tracing(); after != before { // the last statement of a transaction gets no catalog
		cursors.beforeSharding, cursors.afterSharding = before, after
	}
	return nil
}

// AuditPortal returns the flags of the audit under which a portal or a declared cursor is read now.
func (s *State) AuditPortal(at *Place) wire.StepFlags {
	switch cursors := &s.Tx.cursors; {
	case !s.isOutdated(at.traced):
		return at.Flags & (wire.NoShardedRows | wire.FollowsDDL)
	case *at.traced == cursors.beforeSharding && s.tracing() == cursors.afterSharding:
		return 0
	}
	return wire.NoShardedRows
}
