package onsale

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"
)

// maxCounters bounds a pool's limiters of counters. Colder events share them.
const maxCounters = 1024

// limiter is a semaphore that serves its waiters in order.
type limiter chan struct{}

func (l limiter) acquire(ctx context.Context) error {
	select {
	case l <- struct{}{}:
		return nil
	case <-ctx.Done():
		return errAbandoned
	}
}

func (l limiter) release() { <-l }

func newLimiters(count, size int) []limiter {
	limiters := make([]limiter, count)
	for i := range limiters {
		limiters[i] = make(limiter, size)
	}
	return limiters
}

// poolLimits bounds a pool, and the parts of it that one shard and one event's counter can hold.
type poolLimits struct {
	connections, shards, events int
	// undivided lets one counter hold it all.
	undivided bool
}

// perShard is one and a half fair shares, so that while a lost zone stalls a third of the shards,
// or even half, the others still find connections.
func (l poolLimits) perShard() int {
	const least = 2
	if l.undivided {
		return l.connections
	}
	return min(l.connections, max(least, 3*l.connections/(2*l.shards)))
}

// perCounter leaves half of a shard's connections to the neighbours of a row that is fought over.
func (l poolLimits) perCounter() int {
	if l.undivided {
		return l.connections
	}
	return max(1, l.perShard()/2)
}

// pool holds an expert's connections to one router for as long as it passes its health checks.
type pool struct {
	*connections
	shards   []limiter
	counters []limiter // by the rank of the event
}

// newPool makes a pool whose connections each start with the command greeting, if it is not empty.
func newPool(life context.Context, config *pgconn.Config, limits poolLimits, greeting string) *pool {
	return &pool{
		connections: newConnections(life, limits.connections, func() (*conn, error) { return dialAndGreet(life, config, greeting) }),
		shards:      newLimiters(limits.shards, limits.perShard()),
		counters:    newLimiters(min(limits.events, maxCounters), limits.perCounter()),
	}
}

// use lends a connection to work, out of one shard's share.
func (p *pool) use(shard int, work func(*conn) error) error {
	if err := p.shards[shard].acquire(p.life); err != nil {
		return err
	}
	defer p.shards[shard].release()
	return p.lend(work)
}
