package execute

import (
	"zoneproof/internal/builtin"
	"zoneproof/internal/footprint"
	"zoneproof/internal/router/execute/cursor"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/own"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/snapshot"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/wire"
)

// runsOnShards reports whether PostgreSQL runs a statement, not the router.
func runsOnShards(p *plan.Plan) bool {
	switch p.Kind {
	case plan.Query, plan.Call, plan.Lock, plan.Declare, plan.Fetch, plan.DDL, plan.Maintenance:
		return true
	case plan.Close:
		return p.Name != ""
	case plan.Show:
		return own.Column(p) == ""
	}
	return false
}

// locate settles what a route leaves to the session.
func (s *placer) locate(at *txn.Place, scope *plan.Scope, p *plan.Plan, route *plan.Route) (err error) {
	*at = txn.Place{
		Shard: route.Shard, Catalog: scope.Catalog, Flags: executor.StepFlags(p), Opaque: p.Has(effect.Opaque),
		Ties:  p.HasAny(effect.Opaque, effect.Writes, effect.Clock, effect.HiddenClock, effect.AsksStart) || len(p.Settings) > 0,
		Reads: !p.MayWrite() && (p.Kind == plan.Query || p.Kind == plan.Show),
	}
	at.Reach, at.Basis = snapshot.ReachOf(p, route), route.Basis
	at.Rereads = p.MayWrite() || p.HasAny(effect.CallsVolatile, effect.ReachesVolatile)
	s.ExpectSteps(&at.Basis)
	s.Tx.FollowCursors(p, &at.Basis)
	s.Trace(p, at)
	at.WritesRows, at.Ticks = p.Has(effect.CodeWrites) && !at.Footprint.Empty(), p.Ticks()
	s.Tx.Expect(p)
	at.Needs = p.Needs(scope.Catalog)
	s.Tx.Need(at.Needs)
	if s.Tx.Dynamic.Shown() && (p.Kind == plan.Fetch || p.Has(effect.Fetches)) { // code may have opened the cursor
		at.Flags |= wire.ShowsSQL
	}
	if s.Config.MayDefine(p) {
		at.Flags |= wire.Defines
	}
	switch {
	case p.Kind == plan.DDL || p.Kind == plan.Maintenance || route.Target == plan.AllShards:
		at.Scope, at.Shards = wire.ManyShards, s.AllShards()
		if routed := route.Basis.Map; routed != nil { // a shard may have joined since
			at.Shards = at.Shards[:routed.Shards()]
		}
	case p.Kind == plan.Fetch || p.Kind == plan.Close:
		if *at, err = s.locateCursor(*at, p.Name); p.Kind == plan.Fetch {
			s.auditCursor(p, at)
		}
		return err
	case route.Target == plan.SomeShards:
		at.Scope, at.Shards, at.Rows = wire.ManyShards, route.Shards, route.Rows
	case route.Target == plan.AnyShard:
		at.Shard = s.AnyShard()
	case route.Keyed:
		at.Scope, at.Key = wire.OneKey, route.Hash
	case route.Target == plan.CurrentShard:
		at.Shard = s.Tx.KeyedShard()
	}
	if (p.Tag == "EXPLAIN" || p.ComputesAtHome() && at.Shard != 0 || p.Has(effect.RepeatsEdits)) && at.Shards == nil && len(p.Settings) == 0 { // a spread tells the route, gets values and updates copies
		at.Shards = []int{at.Shard}
	}
	if p.Has(effect.Fetches) {
		s.AuditFetch(p, at)
	}
	if err := cursor.CheckFetchesInCode(s.Env, p, at); err != nil {
		return err
	}
	return s.Co.Isolate(p, at)
}

// auditCursor has the shard hold a FETCH to what was foreseen of its cursor.
func (s *placer) auditCursor(p *plan.Plan, at *txn.Place) {
	if known := s.names.portals.get(p.Name); known != nil {
		at.Flags |= s.AuditPortal(&known.place)
	} else {
		s.AuditFetch(p, at)
	}
}

// locateCursor finds a cursor's shard. One that the router doesn't know may have been opened by a function.
func (s *preparer) locateCursor(at txn.Place, name string) (_ txn.Place, err error) {
	switch known := s.names.portals.get(name); {
	case known == nil:
		at.Footprint, at.Flags = footprint.Everything, at.Flags|wire.Draws
		at.Needs = builtin.AnyGiven
		at.Shard, err = cursor.FindFunctions(s.Env, name)
	case !known.onShard() || known.pace != nil:
		return at, pgmsg.Unsupported("this portal is not on one shard, so SQL cannot name it", "Use the protocol's Execute and Close messages.")
	default:
		at.Shard, at.Flags = known.place.Shard, at.Flags|known.place.Flags&(wire.Unkeyed|wire.ShowsSQL|wire.Draws)
		at.Reach, at.Needs, at.Basis = known.place.Reach, known.place.Needs, known.place.OnceOpen()
		if known.place.Flags&(wire.Draws|wire.DrawsUnnamed) != 0 {
			at.Flags |= wire.DrawsUnnamed | known.place.Flags&wire.Recalls
		}
	}
	return at, err
}
