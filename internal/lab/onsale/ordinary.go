package onsale

import (
	"context"
	"errors"
	"math/rand/v2"
)

// ordinary reaches the database as most applications do. It has one first-come pool for writes and one for
// replica reads, knows nothing of shards, and checks nobody's health: it learns that a router is gone
// when a connection breaks.
type ordinary struct {
	primary, replica *connections
	end              context.CancelFunc
}

// newOrdinary returns once the pools are full, or have failed to fill.
func newOrdinary(ctx context.Context, s *seller) *ordinary {
	life, end := context.WithCancel(ctx)
	open := func(routers []*router, greeting string) *connections {
		pool := newConnections(life, s.cfg.Connections, func() (*conn, error) { return dialAny(life, routers, greeting) })
		pool.fill(parallelSetup)
		return pool
	}
	o := &ordinary{primary: open(s.writers, ""), end: end}
	switch {
	case s.routersChooseReplicas():
		o.replica = open(s.writers, readFromReplica)
	case len(s.standbys) > 0:
		o.replica = open(s.standbys, "")
	default:
		o.replica = o.primary
	}
	return o
}

// dialAny tries the routers in a random order, as a driver does with load_balance_hosts=random.
func dialAny(life context.Context, routers []*router, greeting string) (c *conn, err error) {
	for _, i := range rand.Perm(len(routers)) {
		if c, err = dialAndGreet(life, routers[i].config, greeting); err == nil {
			c.router = routers[i].index
			break
		}
	}
	return c, err
}

func (o *ordinary) lend(b *buyer, work func(*conn) error) (int, error) {
	pool, router := o.primary, noRouter
	if b.Replica {
		pool = o.replica
	}
	err := pool.lend(func(c *conn) error {
		router = c.router
		return work(c)
	})
	// With no health check, a router that breaks its promise to answer can't be told from one that is frozen.
	if errors.Is(err, errUnanswered) {
		err = errTimedOut
	}
	return router, err
}

func (o *ordinary) close() {
	o.end()
	o.primary.conns.Close()
	o.replica.conns.Close()
}
