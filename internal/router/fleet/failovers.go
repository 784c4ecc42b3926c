package fleet

import (
	"slices"
	"sync"
	"time"

	"zoneproof/internal/health"
	"zoneproof/internal/topology"
	"zoneproof/internal/wal"
)

// keptFailovers has room for the loss of a zone that leads every one of 256 shards.
const keptFailovers = 256

// Failover is one change of a shard's epoch, as this router saw it.
type Failover = health.Failover

// tenure is a primary that has admitted streams.
type tenure struct {
	epoch wal.Epoch
	zone  topology.Zone
	// handingOver says that its last hold was for a planned failover.
	handingOver bool
}

type failovers struct {
	mu     sync.Mutex
	recent []Failover
}

// Failovers returns the most recent, oldest first.
func (f *Fleet) Failovers() []Failover {
	f.failovers.mu.Lock()
	defer f.failovers.mu.Unlock()
	return slices.Clone(f.failovers.recent)
}

// noteFailover is told of each new turn, and records those that begin an epoch.
func (s *shard) noteFailover(old, next *view) {
	f, now := s.fleet, time.Now()
	held := now
	if old.turn == 0 {
		held = old.heldAt
	}
	if old.served.epoch == 0 || next.epoch <= old.served.epoch {
		return
	}
	zones, contact := f.Topology().Zones, f.contact.spell.Load()
	failover := Failover{
		At: held, Shard: s.index, From: zones[old.served.zone], To: zones[next.served.zone], Ended: old.served.epoch, Epoch: next.epoch,
		Planned: old.served.handingOver, Stall: now.Sub(held), CutOff: contact.ctx.Err() != nil || contact.since.After(held),
	}
	f.failovers.mu.Lock()
	f.failovers.recent = append(f.failovers.recent[max(len(f.failovers.recent)-keptFailovers+1, 0):], failover)
	f.failovers.mu.Unlock()
	if f.config.OnFailover != nil {
		f.config.OnFailover(failover)
	}
}
