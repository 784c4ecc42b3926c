package advisory

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

const (
	// recallLife is for how long a router counts on a recall. Shard 0 keeps one for three times as long.
	recallLife = 10 * time.Second
	// callPatience bounds the wait for one shard, so that a silent one holds up no other's locks for long.
	callPatience = time.Second
	// Run looks this often at first, while shard 0 awaits a shard or a holdover, and then ever more rarely.
	briskInterval, idleInterval = 20 * time.Millisecond, 500 * time.Millisecond
)

// Cluster is what a Dealer needs of a fleet.
type Cluster interface {
	Topology() *topology.Topology
	Leaderless() []int
	AskPrimary(ctx context.Context, shard int, call wire.Call) (wire.Answer, error)
}

// Dealer carries word between shard 0 and the others of which advisory locks each may grant (rule 28).
// The shards enforce that, so what it believes decides only how soon a lock is found. It is safe for concurrent use.
type Dealer struct {
	cluster Cluster
	// turn is held for a round. Wake has Run look at once.
	turn, wake chan struct{}
	belief     atomic.Pointer[belief]
	doubted    atomic.Bool
	// owed are the lots of recalls that shard 0 has yet to hear of.
	owed atomic.Uint64
}

// belief is the outcome of a round. It never changes.
type belief struct {
	began    time.Time
	recalled wire.Lots
	// told are the shards that were in the round, and settled says that shard 0 awaits nothing more.
	told    []int
	settled bool
	// asked are the lots that this router has recalled since a time.
	asked wire.Lots
	since time.Time
}

func (b *belief) counts(lots wire.Lots) bool {
	return b.asked&lots == lots && time.Since(b.since) < recallLife
}

// NewDealer returns that of a router.
func NewDealer(c Cluster) *Dealer {
	d := &Dealer{cluster: c, turn: make(chan struct{}, 1), wake: make(chan struct{}, 1)}
	d.belief.Store(new(belief))
	return d
}

// Recalled reports whether shard 0 was last known to grant the lock with a hash.
func (d *Dealer) Recalled(hash uint64) bool { return d.belief.Load().recalled&wire.LotOf(hash) != 0 }

// Recall has shard 0 grant some lots for a while. It reports whether that is done, with no holdover. If not, Run goes on with it.
func (d *Dealer) Recall(ctx context.Context, lots wire.Lots) (settled bool) {
	if b := d.belief.Load(); b.settled && b.counts(lots) {
		return true
	}
	d.owed.Or(uint64(lots))
	d.round(ctx)
	chans.Signal(d.wake)
	b := d.belief.Load()
	return b.settled && b.counts(lots)
}

// Refresh follows a lock that neither shard 0 nor another would grant. It has each learn what the other has given up since.
func (d *Dealer) Refresh(ctx context.Context, shard int) { d.round(ctx, shard) }

// Doubt follows a lock that was found in its second place.
func (d *Dealer) Doubt() { d.doubted.Store(true) }

// Run spreads the locks whenever it may. It sends nothing once they are all spread.
func (d *Dealer) Run(ctx context.Context) {
	for interval := briskInterval; len(d.cluster.Topology().Founders()) > 1; interval = min(interval*5/4, idleInterval) {
		select {
		case <-ctx.Done():
		case <-time.After(interval):
		case <-d.wake:
			interval = briskInterval
			chans.Sleep(ctx, interval)
		}
		if ctx.Err() != nil {
			return
		}
		b := d.belief.Load()
		if d.doubted.Swap(false) || d.owed.Load() != 0 || !b.settled || b.recalled != 0 && time.Since(b.began) > recallLife/5 {
			d.round(ctx)
		}
	}
}

// round has shard 0 deal, tells the shards that it names and some more, and gives it their answers. Callers that wait together share one.
func (d *Dealer) round(ctx context.Context, more ...int) {
	arrived := time.Now()
	select {
	case d.turn <- struct{}{}:
		defer func() { <-d.turn }()
	case <-ctx.Done():
		return
	}
	next, recall := *d.belief.Load(), wire.Lots(d.owed.Load())
	if next.began.After(arrived) && recall == 0 && (more == nil || slices.Contains(next.told, more[0])) || time.Since(arrived) > 2*callPatience {
		return
	}
	down := d.cluster.Leaderless()
	if slices.Contains(down, 0) {
		return
	}
	next.began = time.Now()
	deal, err := d.call(ctx, 0, wire.DealLocks{Recall: recall, Spread: down == nil})
	if err != nil {
		return
	}
	d.owed.And(^uint64(recall))
	next.told = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(slices.Concat(deal.Shards, more)))), func(shard int) bool {
		return shard == 0 || slices.Contains(down, shard)
	})
	if heard := d.tell(ctx, deal, next.told); heard.Shards != nil {
		if later, err := d.call(ctx, 0, wire.DealLocks{Heard: heard}); err == nil {
			deal = later
		}
	}
	if time.Since(next.since) >= recallLife {
		next.asked, next.since = 0, next.began
	}
	next.recalled, next.settled, next.asked = deal.Recalled, len(deal.Shards) == 0, next.asked|recall
	d.belief.Store(&next)
}

// tell returns what some shards have answered to shard 0's deal. If one has a later deal, that number makes shard 0 heed none of it.
func (d *Dealer) tell(ctx context.Context, deal wire.Deal, shards []int) wire.Deal {
	var mu sync.Mutex
	var calls sync.WaitGroup
	heard := wire.Deal{Number: deal.Number}
	deal.Shards = nil
	for _, shard := range shards {
		calls.Go(func() {
			answer, err := d.call(ctx, shard, wire.DealLocks{Heard: deal})
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				heard.Number, heard.Shards, heard.Holdovers = max(heard.Number, answer.Number), append(heard.Shards, shard), append(heard.Holdovers, answer.Holdovers...)
			}
		})
	}
	calls.Wait()
	if heard.Number != deal.Number {
		return wire.Deal{Number: heard.Number, Shards: []int{}}
	}
	return heard
}

func (d *Dealer) call(ctx context.Context, shard int, call wire.DealLocks) (wire.Deal, error) {
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	switch answer, err := d.cluster.AskPrimary(ctx, shard, wire.Call{DealLocks: &call}); {
	case err != nil:
		return wire.Deal{}, err
	case answer.Deal == nil:
		return wire.Deal{}, errors.New(answer.Error)
	default:
		return *answer.Deal, nil
	}
}
