package control

import (
	"slices"
	"sync"

	"zoneproof/internal/control/api"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/wal"
)

// keptFailovers bounds the history, in memory and in etcd.
const keptFailovers = 2000

// turn names a failover: its shard, and the epoch that it began or ended.
type turn struct {
	shard int
	epoch wal.Epoch
}

func turnOf(f api.Failover) turn { return turn{f.Shard, f.Epoch} }

// history holds the most recent failovers, oldest first.
type history struct {
	mu        sync.Mutex
	failovers []api.Failover
	// asked holds the reasons for which epochs are being ended.
	asked sync.Map
}

func (h *history) recent() []api.Failover {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.failovers)
}

// add takes in records, which replace any others of the same failovers.
func (h *history) add(records ...api.Failover) {
	added := map[turn]bool{}
	for _, f := range records {
		added[turnOf(f)] = true
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	all := append(slices.DeleteFunc(h.failovers, func(f api.Failover) bool { return added[turnOf(f)] }), records...)
	slices.SortStableFunc(all, func(a, b api.Failover) int { return a.At.Compare(b.At) })
	h.failovers = slices.Delete(all, 0, max(len(all)-keptFailovers, 0))
}

func (p *Plane) record(seen fleet.Failover) {
	f := api.Failover{At: seen.At, Shard: seen.Shard, From: seen.From, To: seen.To, Epoch: seen.Epoch, Reason: api.Unplanned, Stall: seen.Stall}
	if reason, asked := p.history.asked.LoadAndDelete(turn{seen.Shard, seen.Ended}); asked {
		f.Reason = reason.(api.Reason)
	} else if seen.Planned {
		f.Reason = api.Handover
	}
	p.history.add(f)
	p.stalls.WithLabelValues(string(f.Reason)).Observe(f.Stall.Seconds())
	p.Process.Log.Info("failover", "shard", f.Shard, "from", f.From, "to", f.To, "epoch", f.Epoch, "reason", f.Reason, "stall", f.Stall)
}
