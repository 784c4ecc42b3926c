package fleet

import (
	"context"
	"maps"
	"sync"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/footprint"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// anchorDelay lets one round of calls serve the many shards whose backups begin together.
const anchorDelay = 200 * time.Millisecond

// anchorSpans brings an anchor to each primary that asks for one, unless another task is doing so (rule 25).
func (f *Fleet) anchorSpans(ctx context.Context) {
	for chans.Sleep(ctx, anchorDelay) {
		asked := map[*shard]string{}
		for _, s := range f.listed() {
			if span := s.view.Load().primaryStatus().Unanchored; span != "" && s.anchoring.CompareAndSwap(false, true) {
				asked[s] = span
			}
		}
		if len(asked) == 0 {
			return
		}
		f.anchor(ctx, asked)
	}
}

func (f *Fleet) anchor(ctx context.Context, asked map[*shard]string) {
	var working sync.WaitGroup
	positions := positions{fleet: f, taken: map[int]func() wal.Position{}}
	for s, span := range asked {
		working.Go(func() {
			defer s.anchoring.Store(false)
			shards, err := f.CountShards(ctx, s.index, wire.ReadMap{}) // a participant may have joined unknown to this router
			if err != nil {
				return
			}
			others := positions.ofFirst(ctx, shards)
			if delete(others, s.index); ctx.Err() == nil {
				_, _ = s.askPrimary(ctx, wire.Call{Anchor: &wire.Anchor{Span: span, Positions: others}}) // it fails only when the router stops
			}
		})
	}
	working.Wait()
	positions.asking.Wait()
}

// positions asks each shard for its own once, and all of them at once. A shard that is down so
// delays only its own, and the earlier a position is, the more moments can be proved whole.
type positions struct {
	fleet  *Fleet
	asking sync.WaitGroup

	mu    sync.Mutex
	taken map[int]func() wal.Position
}

func (p *positions) ofFirst(ctx context.Context, shards int) wal.Causes {
	p.mu.Lock()
	for index := len(p.taken); index < shards; index++ {
		take := sync.OnceValue(func() wal.Position { return p.fleet.shard(index).position(ctx) })
		p.taken[index] = take
		p.asking.Go(func() { take() })
	}
	taken := maps.Clone(p.taken)
	p.mu.Unlock()
	all := wal.Causes{}
	for index := range shards {
		all[index] = taken[index]()
	}
	return all
}

// position covers all that was durable on the shard before the call, unless ctx ends.
// To forget a decision that was never made changes nothing, and every release answers that past the gate.
func (s *shard) position(ctx context.Context) wal.Position {
	nothing := wire.Call{Forget: &wire.Decision{GID: wire.NewGID(s.index, &footprint.Footprint{})}}
	for {
		if answer, err := s.insist(ctx, nothing); err != nil || answer.Sighting.Epoch != 0 {
			return wal.Position{Epoch: answer.Sighting.Epoch, LSN: answer.Durable}
		}
	}
}
