package fleet

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"zoneproof/internal/chans"
	"zoneproof/internal/wire"
)

// roll has every shard that the router has heard of, from its topology or from a node. Those
// that have joined come first, and the map of owners counts them (rule 36).
type roll struct {
	// shards is replaced under mu, and read without it.
	shards atomic.Pointer[[]*shard]
	mu     sync.Mutex
	// linking is set once the fleet runs.
	linking bool
}

// listed includes the shards that have yet to join.
func (f *Fleet) listed() []*shard { return *f.roll.shards.Load() }

// joined leaves those out.
func (f *Fleet) joined() []*shard { return f.first(f.Map().Shards()) }

func (f *Fleet) shard(index int) *shard { return f.first(index + 1)[index] }

// first returns so many shards. Any that the topology lacks stay out of reach until it has them.
func (f *Fleet) first(count int) []*shard {
	if count > len(f.listed()) {
		f.enroll(count)
	}
	return f.listed()[:count]
}

func (f *Fleet) enroll(count int) {
	f.roll.mu.Lock()
	defer f.roll.mu.Unlock()
	shards := slices.Clone(f.listed())
	known := len(shards)
	for index := known; index < count; index++ {
		shards = append(shards, newShard(f, index))
	}
	if f.roll.shards.Store(&shards); f.roll.linking {
		f.link(shards[known:])
	}
}

// CountShards includes every shard whose join had begun on the given one before the call, unless that join fails. AtOnce, it must have committed there.
func (f *Fleet) CountShards(ctx context.Context, shard int, how wire.ReadMap) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, MaxWait)
	defer cancel()
	for tries := 0; ; tries++ {
		answer, err := f.shard(shard).askPrimary(ctx, wire.Call{ReadMap: &how})
		if answer.OwnMap != nil {
			f.owners.grow(answer.OwnMap.Joined)
			return f.Map().Shards(), nil
		}
		if err != nil || !chans.Sleep(ctx, backoff(tries, retryLimit)) { // a join or a step still has the map locked
			return 0, fmt.Errorf("shard %d has no primary, or is in a join: %w", shard, context.Cause(ctx))
		}
	}
}

// startLinks also has each later shard linked as it is enrolled.
func (f *Fleet) startLinks() {
	f.roll.mu.Lock()
	defer f.roll.mu.Unlock()
	f.roll.linking = true
	f.link(f.listed())
}

func (f *Fleet) link(shards []*shard) {
	for _, s := range shards {
		for _, seat := range s.seats {
			f.spawn(seat.keepLinked)
		}
	}
}
