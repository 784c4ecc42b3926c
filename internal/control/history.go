package control

import (
	"context"
	"slices"
	"sync"
	"time"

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

func (p *Plane) watchFailovers(ctx context.Context) {
	var watching sync.WaitGroup
	for shard := range p.fleet.Topology().Shards {
		watching.Go(func() { p.watchShard(ctx, shard) })
	}
	watching.Wait()
}

// watchShard times each gap between one primary's last admission and the next's first.
func (p *Plane) watchShard(ctx context.Context, shard int) {
	var (
		served fleet.Shard
		held   time.Time
	)
	for {
		seen, now := p.fleet.Shard(shard), time.Now()
		if held.IsZero() {
			held = now
		}
		if seen.Admitting {
			if served.Admitting && seen.Epoch > served.Epoch {
				p.record(shard, served, seen, held, now)
			}
			served, held = seen, time.Time{}
		}
		select {
		case <-seen.Changed:
		case <-ctx.Done():
			return
		}
	}
}

func (p *Plane) record(shard int, before, after fleet.Shard, held, now time.Time) {
	zones := p.fleet.Topology().Zones
	f := api.Failover{
		At: held, Shard: shard, From: zones[before.Primary], To: zones[after.Primary], Epoch: after.Epoch,
		Reason: api.Unplanned, Stall: now.Sub(held),
	}
	if reason, asked := p.history.asked.LoadAndDelete(turn{shard, before.Epoch}); asked {
		f.Reason = reason.(api.Reason)
	}
	p.history.add(f)
	p.Process.Log.Info("failover", "shard", shard, "from", f.From, "to", f.To, "epoch", f.Epoch, "reason", f.Reason, "stall", f.Stall)
}
