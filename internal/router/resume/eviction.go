package resume

import (
	"context"
	"sync"
	"sync/atomic"

	"zoneproof/internal/wire"
)

// Eviction ends what a session has left open through another router, so that its locks don't wait for that router to be missed.
type Eviction struct {
	// Claim has the seed that the session had there.
	Claim wire.Claim

	inquiries *Inquiries
	// cleared has the shards that have answered, and over says that all have.
	cleared sync.Map
	over    atomic.Bool
}

// Evict begins one on so many shards, and waits for nothing.
func (in *Inquiries) Evict(claim wire.Claim, shards int) *Eviction {
	e := &Eviction{Claim: claim, inquiries: in}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), callPatience)
		defer cancel()
		e.over.Store(e.clear(ctx, 0, shards) == nil)
	}()
	return e
}

// Over reports whether no shard has anything left.
func (e *Eviction) Over() bool { return e.over.Load() }

// Await returns once one shard has nothing left. It needs no other shard's primary.
func (e *Eviction) Await(ctx context.Context, shard int) error {
	if _, cleared := e.cleared.Load(shard); cleared {
		return nil
	}
	return e.clear(ctx, shard, 1)
}

func (e *Eviction) clear(ctx context.Context, first, count int) error {
	verdicts := make(chan Verdict, count)
	for i := range count {
		e.inquiries.add(first+i, inquiry{ctx, wire.Resolve{Tag: e.Claim.Tag(wire.Shape{})}, verdicts})
	}
	for range count {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case verdict := <-verdicts:
			e.cleared.Store(verdict.Shard, true)
		}
	}
	return nil
}
