// Package feeder carries the entries of asynchronous global indexes from the outboxes to the shards that
// keep them (rule 21a). A round takes two calls for each shard, however many routers there are.
//
// One router does that for the cluster. Any other takes over when a shard's lease has run out. Several at
// once only cost more, so nothing here needs an agreement, and no clock here bears on an answer.
package feeder

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/owners"
	"zoneproof/internal/terse"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

const (
	// A round lasts shortestRound, or longer in a cluster so large that it would take too much of a router.
	shortestRound, roundPerShard = 100 * time.Millisecond, 390 * time.Microsecond
	// Rounds last idleRound once there has been no entry and no lookup for idleAfter.
	idleRound, idleAfter = 500 * time.Millisecond, 10 * time.Second
	// leaseRounds may pass before another router takes over.
	leaseRounds = 4
	// callPatience bounds a call. A shard that takes no entries for stuckAfter has its share left in the outboxes.
	callPatience, stuckAfter = 5 * time.Second, time.Second
	// All routers together ask once in probeGap whether a feeder is needed, so that few take over at once. Each asks within longestPause.
	probeGap, longestPause, probePatience = 50 * time.Millisecond, 3 * time.Second, 500 * time.Millisecond
	// spareRounds is how long a feeder goes on while it is outranked on every shard that answers.
	spareRounds = 2
	// idleLook is how often a router looks for a first such index.
	idleLook = 250 * time.Millisecond
)

// Cluster is a router's view of the shards.
type Cluster interface {
	Map() *owners.Map
	Topology() *topology.Topology
	HasAsyncIndex() bool
	// Ask repeats a call until the shard's primary answers it, or ctx ends.
	Ask(ctx context.Context, shard int, call wire.Call) (wire.Answer, error)
}

func roundOf(m *owners.Map) time.Duration {
	return max(shortestRound, time.Duration(m.Shards())*roundPerShard)
}

// Run feeds whenever some shard has no feeder, until ctx ends.
func Run(ctx context.Context, c Cluster) {
	rank := rand.Uint64()
	for pause := idleLook; chans.Sleep(ctx, pause); {
		if pause = idleLook; !c.HasAsyncIndex() {
			continue
		}
		routers := max(len(c.Topology().Routers), 1)
		if pause = rand.N(min(time.Duration(2*routers)*probeGap, longestPause)); isNeeded(ctx, c) {
			(&feeder{cluster: c, rank: rank, used: time.Now(), results: make(chan func())}).run(ctx)
		}
	}
}

// isNeeded asks one shard.
func isNeeded(ctx context.Context, c Cluster) bool {
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	answer, err := c.Ask(ctx, rand.N(c.Map().Shards()), wire.Call{ListOutbox: &wire.ListOutbox{}})
	return err == nil && !answer.Listing.Outranked
}

// feeder is one spell of that work. Its state belongs to the goroutine of run.
type feeder struct {
	cluster Cluster
	rank    uint64
	cargo   cargo
	links   []*link
	round   uint64
	// awaited counts this round's listings that have not come.
	awaited int
	// needed and outranked are the last rounds in which a shard had no better feeder, and had one.
	needed, outranked uint64
	// used is when it last heard of an entry or a lookup.
	used time.Time

	calls   sync.WaitGroup
	results chan func()
}

// link has the calls to one shard. Each kind has one under way at most, so that a slow shard delays only its own.
type link struct {
	listing, delivering bool
	// undelivered is when the first delivery was sent that has not been followed by a success, or zero.
	undelivered time.Time
}

func (f *feeder) run(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer f.calls.Wait()
	defer cancel()
	for f.round = 1; ctx.Err() == nil && f.cluster.HasAsyncIndex() && f.outranked < f.needed+spareRounds; f.round++ {
		m := f.cluster.Map()
		began, length := time.Now(), roundOf(m)
		idle := func() bool { return time.Since(f.used) > idleAfter }
		longest := terse.Choose(idle(), max(length, idleRound), length)
		for f.cargo.grow(m.Shards()); len(f.links) < m.Shards(); {
			f.links = append(f.links, new(link))
		}
		f.list(ctx, m, leaseRounds*longest)
		f.takeResults(ctx, began.Add(length/2), func() bool { return f.awaited == 0 })
		f.deliver(ctx, m)
		f.takeResults(ctx, began.Add(length), func() bool { return false })
		f.takeResults(ctx, began.Add(longest), func() bool { return !idle() })
	}
}

func (f *feeder) takeResults(ctx context.Context, until time.Time, enough func() bool) {
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	for !enough() {
		select {
		case take := <-f.results:
			take()
		case <-ctx.Done():
			return
		}
	}
}

// call has takeResults pass on the outcome.
func (f *feeder) call(ctx context.Context, shard int, call wire.Call, take func(wire.Answer, error)) {
	f.calls.Go(func() {
		patient, cancel := context.WithTimeout(ctx, callPatience)
		defer cancel()
		answer, err := f.cluster.Ask(patient, shard, call)
		select {
		case f.results <- func() { take(answer, err) }:
		case <-ctx.Done():
		}
	})
}

func (f *feeder) list(ctx context.Context, m *owners.Map, lease time.Duration) {
	var skip []owners.Range
	for shard, l := range f.links {
		if !l.undelivered.IsZero() && time.Since(l.undelivered) > stuckAfter {
			skip = append(skip, m.Ranges(shard)...)
		}
	}
	round := f.round
	f.awaited = 0
	for shard, l := range f.links {
		if l.listing {
			continue
		}
		l.listing, f.awaited = true, f.awaited+1
		call := &wire.ListOutbox{Feeder: f.rank, Lease: lease, Stored: f.cargo.takeStored(shard), Skip: skip}
		f.call(ctx, shard, wire.Call{ListOutbox: call}, func(answer wire.Answer, err error) {
			if l.listing = false; round == f.round {
				f.awaited--
			}
			if err != nil {
				return
			}
			if len(answer.Listing.Rows) > 0 {
				f.used = time.Now()
			}
			if f.cargo.load(shard, round, skip, answer.Listing); answer.Listing.Outranked {
				f.outranked = f.round
			} else {
				f.needed = f.round
			}
		})
	}
}

func (f *feeder) deliver(ctx context.Context, m *owners.Map) {
	for shard, d := range f.cargo.deal(m, func(shard int) bool { return !f.links[shard].delivering }) {
		if d == nil {
			continue
		}
		l := f.links[shard]
		if l.delivering = true; l.undelivered.IsZero() {
			l.undelivered = time.Now()
		}
		f.call(ctx, shard, wire.Call{Tenure: m.Tenure(shard), Shards: uint32(m.Shards()), Deliver: &d.Deliver}, func(answer wire.Answer, err error) {
			if l.delivering = false; err == nil {
				l.undelivered = time.Time{}
				f.cargo.delivered(shard, d, f.round, answer.Receipt)
			}
			if answer.LookedUp {
				f.used = time.Now()
			}
		})
	}
}
