package onsale

import (
	"context"
	"sync"

	"zoneproof/internal/chans"
)

// returningRouters is how many routers have their pools refilled at once.
const returningRouters = 3

// expert reaches the database as an application that was written for it could. It checks each router's health,
// keeps pools for each, and limits what one shard or one hot row may hold of them.
type expert struct {
	seller       *seller
	stopWatching context.CancelFunc
	watchers     sync.WaitGroup
}

// newExpert starts every router's health checks, and waits until those that are up have full pools.
func newExpert(ctx context.Context, s *seller) *expert {
	e := &expert{seller: s}
	limits := poolLimits{connections: s.cfg.Connections, events: len(s.events), undivided: s.cfg.Workload == HotRow}
	for i := range s.events {
		limits.shards = max(limits.shards, s.events[i].shard+1)
	}
	ctx, e.stopWatching = context.WithCancel(ctx)
	connected, returning := make(chan struct{}), make(limiter, returningRouters)
	defer close(connected)
	var unsettled sync.WaitGroup
	for _, r := range s.routers {
		unsettled.Add(1)
		settled := sync.OnceFunc(unsettled.Done)
		open := func(life context.Context) *pools {
			// A returning zone's handshakes must not crowd out the requests.
			if chans.Closed(connected) && returning.acquire(life) == nil {
				defer returning.release()
			}
			return e.openPools(life, r, limits)
		}
		e.watchers.Go(func() {
			defer settled()
			r.watch(ctx, s.cfg.RouterTimeout, open, settled)
		})
	}
	unsettled.Wait()
	return e
}

func (e *expert) openPools(life context.Context, r *router, limits poolLimits) *pools {
	atOnce := min(parallelSetup, max(1, returningRouters*parallelSetup/len(e.seller.routers)))
	primary := newPool(life, r.config, limits, "")
	primary.fill(atOnce)
	if !e.seller.routersChooseReplicas() {
		return &pools{primary: primary, replica: primary}
	}
	replica := newPool(life, r.config, limits, readFromReplica)
	replica.fill(atOnce)
	return &pools{primary: primary, replica: replica}
}

func (e *expert) lend(b *buyer, work func(*conn) error) (int, error) {
	if n := len(b.Attempts); n == 1 || blamesRouter(b.Attempts[n-2].Code) {
		e.changeRouter(b)
	}
	if b.router == nil {
		return noRouter, errNoRouter
	}
	pools := b.router.pools.Load()
	if pools == nil {
		return b.router.index, errAbandoned
	}
	pool := pools.primary
	if b.Replica {
		pool = pools.replica
	}
	if b.Kind == BuyAdmission {
		counter := pool.counters[b.event.rank%len(pool.counters)]
		if err := counter.acquire(pool.life); err != nil {
			return b.router.index, err
		}
		defer counter.release()
	}
	return b.router.index, pool.use(b.event.shard, work)
}

// changeRouter moves a buyer to another router that is up, if there is one.
func (e *expert) changeRouter(b *buyer) {
	previous := b.router
	b.turn++
	b.router = nil
	if b.Replica {
		b.router = choose(e.seller.standbys, b.turn, previous)
	}
	if b.router == nil {
		b.router = choose(e.seller.writers, b.turn, previous)
	}
}

func (e *expert) close() {
	var up []int
	for _, r := range e.seller.writers {
		if r.pools.Load() != nil {
			up = append(up, r.index)
		}
	}
	if len(up) > 0 {
		e.seller.healthy = up
	}
	e.stopWatching()
	e.watchers.Wait()
}
