package txn

import (
	"math/rand/v2"
	"slices"

	"zoneproof/internal/builtin"
	"zoneproof/internal/catalog"
	"zoneproof/internal/owners"
	"zoneproof/internal/router/emulate/clock"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/snapshot"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/wire"
)

// Place is where and how one execution of a statement runs.
type Place struct {
	// Shard is set for a statement that joins a pipeline, and shards for a spread.
	Shard  int
	Shards []int
	// Rows are the Route's.
	Rows []int
	// Stores are the Route's.
	Stores []wire.Value
	// Catalog is the one that routed it.
	Catalog *catalog.Catalog
	Scope   wire.Scope
	Key     uint64
	Flags   wire.StepFlags
	// Needs are those of its context.
	Needs builtin.Needs
	// Reads says that a replica may be asked to run it, and opaque that it runs users' code.
	Reads, Opaque bool
	// Ties says that it may leave a lock, a cursor or a setting on its backend, or read its clock.
	Ties bool
	// WritesRows says that it may write, though its Flags may not say so. Ticks says that it may store or show the time of a running clock.
	WritesRows, Ticks bool
	// Timed says that it has a string such as 'now' as a time.
	Timed bool
	// Embedding has the types of the result's columns that need TranslateRow, or is nil.
	Embedding []uint32
	snapshot.Reach
	// Basis is the Route's. Rereads says that its portal may yet take snapshots or lock rows once it has its own snapshot.
	Basis   owners.Basis
	Rereads bool
	// traced is how its code was read, or nil if it runs none.
	traced *tracing
}

// OnceOpen is the basis of requests that read on from such a snapshot, which no later step changes.
func (at *Place) OnceOpen() owners.Basis {
	if at.Rereads {
		return at.Basis
	}
	return owners.Basis{}
}

var errConfined = pgmsg.Unsupported("a transaction that runs SET CONSTRAINTS inside a function or a DO block cannot use more than one shard",
	"Send SET CONSTRAINTS as a statement of its own.")

// CheckIsolation refuses a second shard to a transaction that was promised one
// snapshot and isn't wide, or is confined. DDL reads no rows, so it doesn't count.
func (s *State) CheckIsolation(p *plan.Plan, at *Place) error {
	isolated, confined := s.Isolated() && !s.Tx.Wide(), s.Tx.confined || p.Has(effect.SetsConstraints)
	if !isolated && !confined || !at.takesSnapshot() || p.Kind == plan.Maintenance {
		return nil
	}
	switch several := len(at.Shards) > 1 || s.Tx.UsesOtherThan(at.Only()); {
	case several && isolated && !confined && s.Tx.breadth.opener != nil:
		s.retriesWide = true
		return errNotWide
	case several && isolated:
		return pgmsg.Unsupported("this "+s.modes().Isolation+" transaction cannot use more than one shard",
			"Give every statement in it the same shard key. Or else use REPEATABLE READ, and put a query before any LOCK or DDL.")
	case several:
		return errConfined
	}
	s.Tx.confined = confined
	return nil
}

// Isolated reports whether all the transaction's statements share one snapshot.
func (s *State) Isolated() bool {
	level := s.modes().Isolation
	return level == repeatableRead || level == serializable
}

func (at *Place) takesSnapshot() bool { return at.Flags&(wire.NoSnapshot|wire.DDL) == 0 }

// Only is the shard of a place that has just one.
func (at *Place) Only() int {
	if at.Shards != nil {
		return at.Shards[0]
	}
	return at.Shard
}

// AllShards lists them in order.
func (s *State) AllShards() []int {
	shards := make([]int, s.View.Map().Shards())
	for i := range shards {
		shards[i] = i
	}
	return shards
}

// AnyShard picks a shard for a statement that uses no table.
func (s *State) AnyShard() int {
	switch {
	case s.Tx.started:
		return s.Tx.last
	case len(s.Tx.early.spares) > 0:
		return s.Tx.early.spares[0].shard
	case s.Repeating(): // the other router chose that one
		return s.carried.round.applied.Shard
	case s.Tx.explicit:
		return s.AvailableShard(0) // the one that holds the unsharded tables
	case s.Settings().Replica: // another shard's replica might show an older copy of a reference table
		return s.AvailableShard(int(s.PID()) % s.View.Map().Shards())
	}
	return s.AvailableShard(rand.N(s.View.Map().Shards()))
}

// AvailableShard returns the first shard from the given one on that admits
// requests now, or the given one if none does.
func (s *State) AvailableShard(preferred int) int {
	count := s.View.Map().Shards()
	for i := range count {
		if shard := (preferred + i) % count; s.View.Shard(shard).Admitting {
			return shard
		}
	}
	return preferred
}

// NearbyShard is anyShard, but prefers one on which the transaction has a backend.
func (s *State) NearbyShard() int {
	if parts := s.Tx.parts; len(parts) > 0 {
		return parts[rand.N(len(parts))].shard
	}
	return s.AnyShard()
}

// KeyedShard returns the transaction's one shard, if a key chose it, and else shard 0.
func (tx *transaction) KeyedShard() int {
	if tx.keyed && len(tx.shards) == 1 {
		return tx.shards[0]
	}
	return 0
}

// UsesOtherThan reports whether the transaction has used the rows of another shard than this.
func (tx *transaction) UsesOtherThan(shard int) bool {
	return slices.ContainsFunc(tx.shards, func(used int) bool { return used != shard })
}

// Site is what a clock needs to know of it.
func (at *Place) Site() clock.Site {
	if len(at.Shards) == 0 {
		return clock.Site{Shard: at.Shard}
	}
	return clock.Site{Shard: at.Shards[0], Several: len(at.Shards) > 1}
}
