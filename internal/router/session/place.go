package session

import (
	"math/rand/v2"

	"zoneproof/internal/catalog"
	"zoneproof/internal/footprint"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// place is where and how one execution of a statement runs.
type place struct {
	// shard is set for a statement that joins a batch, and shards for a spread.
	shard  int
	shards []int
	// rows are the Route's.
	rows []int
	// catalog is the one that routed it.
	catalog *catalog.Catalog
	scope   wire.Scope
	key     uint64
	flags   wire.StepFlags
	// reads says that a replica may be asked to run it, and opaque that it runs users' code.
	reads, opaque bool
	// ties says that it may leave a lock, a cursor or a setting on its backend, or read its clock.
	ties bool
	// timed says that it has a string such as 'now' as a time.
	timed bool
	// merged says that package merge chooses among the shards, for each of its steps.
	merged bool
	// embedding has the types of the result's columns that need translateRow, or is nil.
	embedding []uint32
	reach
}

// runsOnShards reports whether PostgreSQL runs a statement, not the router.
func runsOnShards(p *plan.Plan) bool {
	switch p.Kind {
	case plan.Query, plan.Call, plan.Lock, plan.Declare, plan.Fetch, plan.DDL, plan.Maintenance:
		return true
	case plan.Close:
		return p.Name != ""
	case plan.Show:
		return ownColumn(p) == ""
	}
	return false
}

// locate settles what a route leaves to the session.
func (s *session) locate(scope plan.Scope, p *plan.Plan, route plan.Route) (place, error) {
	at := place{
		shard: route.Shard, catalog: scope.Catalog, flags: stepFlags(p), opaque: p.Opaque,
		ties:  p.Opaque || p.Writes || p.Clock || p.HiddenClock || len(p.Settings) > 0,
		reads: !p.Writes && (p.Kind == plan.Query || p.Kind == plan.Show),
	}
	at.reach = reachOf(p, &route)
	if s.mayDefine(p) {
		at.flags |= wire.Defines
	}
	switch {
	case p.Kind == plan.DDL || p.Kind == plan.Maintenance || route.Target == plan.AllShards:
		at.scope, at.shards = wire.ManyShards, s.allShards()
	case p.Kind == plan.Fetch || p.Kind == plan.Close:
		return s.locateCursor(at, p.Name)
	case route.Target == plan.SomeShards:
		at.scope, at.shards, at.rows = wire.ManyShards, route.Shards, route.Rows
	case route.Target == plan.AnyShard:
		at.shard = s.anyShard()
	case route.Keyed:
		at.scope, at.key = wire.OneKey, route.Hash
	case route.Target == plan.CurrentShard && s.tx.keyed && len(s.tx.shards) == 1:
		at.shard = s.tx.shards[0]
	}
	if p.Tag == "EXPLAIN" && at.shards == nil && len(p.Settings) == 0 { // a spread tells the route
		at.shards = []int{at.shard}
	}
	return at, s.checkIsolation(p, &at)
}

func stepFlags(p *plan.Plan) (flags wire.StepFlags) {
	if p.Writes {
		flags |= wire.Writes
	}
	if p.Dynamic {
		flags |= wire.Unkeyed
	}
	if p.Draws || (p.Tag == "COPY" && p.Writes) {
		flags |= wire.Draws
	}
	if p.NoSnapshot {
		flags |= wire.NoSnapshot
	}
	if p.Kind == plan.Call {
		flags |= wire.NeedsBlock
	}
	if p.Kind == plan.DDL {
		flags |= wire.DDL | wire.Writes
	}
	return flags
}

// locateCursor finds a cursor's shard. One that the router doesn't know may have
// been opened by a function, in the statement before.
func (s *session) locateCursor(at place, name string) (place, error) {
	switch cursor := s.names.portals[name]; {
	case cursor == nil:
		at.shard, at.footprint = s.anyShard(), footprint.Everything
	case cursor.deferred != nil:
		return at, unsupported("this portal is not on one shard, so SQL cannot name it", "Use the protocol's Execute and Close messages.")
	default:
		at.shard, at.flags = cursor.place.shard, at.flags|cursor.place.flags&(wire.Unkeyed|wire.Draws)
		at.reach = cursor.place.reach
	}
	return at, nil
}

// checkIsolation refuses a second shard to a transaction that was promised one
// snapshot. DDL reads no rows, so it doesn't count.
func (s *session) checkIsolation(p *plan.Plan, at *place) error {
	level := s.modes().Isolation
	if level != repeatableRead && level != serializable || !at.takesSnapshot() || p.Kind == plan.Maintenance {
		return nil
	}
	if len(at.shards) > 1 || len(s.tx.shards) > 0 && s.tx.shards[0] != at.only() {
		return unsupported("a "+level+" transaction cannot use more than one shard",
			"Give every statement in it the same shard key, the first included, or use READ COMMITTED.")
	}
	return nil
}

func (at *place) takesSnapshot() bool { return at.flags&(wire.NoSnapshot|wire.DDL) == 0 }

// only is the shard of a place that has just one.
func (at *place) only() int {
	if at.shards != nil {
		return at.shards[0]
	}
	return at.shard
}

func (s *session) allShards() []int {
	shards := make([]int, len(s.fleet.Topology().Shards))
	for i := range shards {
		shards[i] = i
	}
	return shards
}

// anyShard picks a shard for a statement that uses no table.
func (s *session) anyShard() int {
	switch {
	case s.tx.started:
		return s.tx.last
	case s.tx.explicit:
		return s.availableShard(0) // the one that holds the unsharded tables
	}
	return s.availableShard(rand.N(len(s.fleet.Topology().Shards)))
}

// availableShard returns the first shard from the given one on that admits
// requests now, or the given one if none does.
func (s *session) availableShard(preferred int) int {
	count := len(s.fleet.Topology().Shards)
	for i := range count {
		if shard := (preferred + i) % count; s.fleet.Shard(shard).Admitting {
			return shard
		}
	}
	return preferred
}
