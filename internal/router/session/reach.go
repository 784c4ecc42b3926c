package session

import (
	"slices"

	"zoneproof/internal/footprint"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// reach is what a statement means for the order of commits across shards (rule 19).
type reach struct {
	// footprint has the rows that it may use, and changes says that it may write them.
	footprint footprint.Footprint
	changes   bool
	// locks and defers are as its plan says.
	locks, defers bool
}

func reachOf(p *plan.Plan, route *plan.Route) reach {
	return reach{footprint: route.Footprint, changes: p.Writes || p.Opaque || p.Dynamic || p.Kind == plan.DDL, locks: p.MayLock(), defers: p.Defers()}
}

// stake is what a transaction's statements have put at stake in its commit.
type stake struct {
	changes footprint.Footprint
	// locked are the shards where it may hold a lock that protects rows elsewhere.
	locked []int
	defers bool
}

func (k *stake) add(at *place) {
	if k.defers = k.defers || at.defers; at.changes {
		k.changes.Add(&at.footprint)
	}
	if at.locks {
		k.locked = slices.Concat(k.locked, at.shards, []int{at.only()})
		slices.Sort(k.locked)
		k.locked = slices.Compact(k.locked)
	}
}

// joinsCommit reports whether a part has written, or holds a lock that must last as long as the commit does.
func (tx *transaction) joinsCommit(p *part) bool {
	return p.wrote || slices.Contains(tx.stake.locked, p.shard) && p.stream != nil && !p.stream.OnReplica()
}

// leaveAll ends parts that have left no trace.
func (tx *transaction) leaveAll() {
	for len(tx.parts) > 0 {
		tx.leave(tx.parts[0].shard)
	}
}

// lookAhead gives a request the footprint of what it reads beyond its own statements.
func (x *exchange) lookAhead() {
	switch s, end := x.s, x.request.End; {
	case end == wire.Commit && s.tx.stake.defers:
		x.request.Footprint = s.tx.stake.changes
	case end == wire.Stay && !x.part.hasSnapshot && x.takesSnapshot():
		// All of such a transaction's statements use this snapshot, and their keys are not known yet.
		if level := s.modes().Isolation; level == repeatableRead || level == serializable {
			x.request.Footprint = footprint.Everything
		}
	}
}

func (x *exchange) takesSnapshot() bool {
	return slices.ContainsFunc(x.request.Steps, func(step wire.Step) bool { return step.SQL != "" && step.Flags&wire.NoSnapshot == 0 })
}
