package asyncindex

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/owners"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

const (
	// stalest is rule 3's limit, on the same two clocks.
	stalest = 4 * time.Second
	// LongCalm is 5 s, on a clock that may run a fifth too fast.
	LongCalm = 6 * time.Second
	// A lookup would rather ask fewShards that are behind than wait. For more it waits for deliveries, up to its patience.
	fewShards = 4
	patience  = time.Second
	// keptReceipts is more than several feeders take in the time that a watermark counts.
	keptReceipts = 256
)

// instant is a time on the boot clock and on the wall clock.
type instant struct {
	boot duty.Moment
	wall time.Duration
}

func now() instant { return instant{duty.Now(), time.Duration(time.Now().UnixNano())} }

func (i instant) since(earlier instant) time.Duration {
	return max(time.Duration(i.boot-earlier.boot), i.wall-earlier.wall)
}

// watermark says that a primary has the entries of a shard's commits up to a position, and of all that were shown before an instant.
type watermark struct {
	through wire.ShardPosition
	// calm is such a position, up to which each commit across shards is older than any watermark that counts.
	calm wire.ShardPosition
	// at is zero for none.
	at instant
}

// Watermarks are a primary's, one for each shard.
type Watermarks struct {
	lookedUp atomic.Bool

	mu sync.Mutex
	// They hold for the hashes that its own shard had in this tenure.
	tenure owners.Tenure
	shards []watermark
	raised chan struct{}
	// Receipts count up from a random number, so that no other primary's is taken for one of these.
	first, next wire.Receipt
	given       [keptReceipts]instant
}

func newWatermarks() *Watermarks {
	first := wire.Receipt(rand.Uint64()/2 + 1)
	return &Watermarks{first: first, next: first, raised: make(chan struct{})}
}

// Raise follows the commit of a delivery's entries.
func (w *Watermarks) Raise(tenure owners.Tenure, told []wire.Watermark) wire.Receipt {
	w.mu.Lock()
	defer w.mu.Unlock()
	if tenure > w.tenure {
		w.tenure, w.shards = tenure, nil
	}
	if tenure == w.tenure {
		for _, mark := range told {
			w.raise(mark)
		}
		close(w.raised)
		w.raised = make(chan struct{})
	}
	w.given[w.next%keptReceipts] = now()
	w.next++
	return w.next - 1
}

func (w *Watermarks) raise(told wire.Watermark) {
	if missing := told.Through.Shard + 1 - len(w.shards); missing > 0 {
		w.shards = append(w.shards, make([]watermark, missing)...)
	}
	own := &w.shards[told.Through.Shard]
	if own.through = later(own.through, told.Through); told.Calm {
		own.calm = later(own.calm, told.Through)
	}
	if told.After < w.first || told.After >= w.next || w.next-told.After > keptReceipts || told.Unsettled >= stalest {
		return
	}
	given := w.given[told.After%keptReceipts]
	if at := (instant{given.boot - duty.Moment(told.Unsettled), given.wall - told.Unsettled}); at.boot > own.at.boot {
		own.at = at
	}
}

func later(p, q wire.ShardPosition) wire.ShardPosition {
	return terse.Choose(p.Vouch > q.Vouch || p.Vouch == q.Vouch && p.Position > q.Position, p, q)
}

func covers(p, q wire.ShardPosition) bool { return p.Vouch == q.Vouch && p.Position >= q.Position }

// Lookup is one for some hashes.
type Lookup struct {
	wire.Demand
	Shards int
	// Kept reports whether the primary's shard has had those hashes ever since a tenure.
	Kept func(owners.Tenure) bool
}

// Behind lists the shards whose rows a search that begins afterwards might miss, and how long before the call the others' watermarks were.
func (w *Watermarks) Behind(ctx context.Context, l *Lookup) (behind []int, lag time.Duration) {
	w.lookedUp.Store(true)
	for arrived := now(); ; {
		behind, lag, raised := w.behind(l, arrived)
		left := patience - now().since(arrived)
		if len(behind) <= fewShards || left <= 0 || !chans.SleepUnless(ctx, left, raised) {
			return behind, lag
		}
	}
}

// LookedUp reports whether Behind has been called since its own last call.
func (w *Watermarks) LookedUp() bool { return w.lookedUp.Swap(false) }

func (w *Watermarks) behind(l *Lookup, arrived instant) (behind []int, lag time.Duration, raised <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	marks := w.shards
	if !l.Kept(w.tenure) {
		marks = nil
	}
	short := make([]bool, len(marks))
	for _, seen := range l.Positions {
		if seen.Shard < len(marks) {
			short[seen.Shard] = short[seen.Shard] || !covers(marks[seen.Shard].through, seen)
		}
	}
	everything := l.Everything || slices.ContainsFunc(l.Met, func(met wire.ShardPosition) bool {
		return met.Shard >= len(marks) || !covers(marks[met.Shard].calm, met)
	})
	present := now()
	for shard := range l.Shards {
		if shard >= len(marks) || short[shard] || present.since(marks[shard].at) >= stalest || everything && marks[shard].at.boot <= arrived.boot {
			behind = append(behind, shard)
		} else {
			lag = max(lag, arrived.since(marks[shard].at))
		}
	}
	return behind, lag, w.raised
}
