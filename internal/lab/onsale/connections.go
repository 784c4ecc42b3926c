package onsale

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/puddle/v2"
	"golang.org/x/sync/errgroup"
)

// parallelSetup bounds the connections, or events, that are set up at once.
const parallelSetup = 16

// connections is a pool of a fixed size that serves its waiters in order. It is the one inside pgxpool.
type connections struct {
	life  context.Context
	conns *puddle.Pool[*conn]
}

func newConnections(life context.Context, size int, open func() (*conn, error)) *connections {
	conns, err := puddle.NewPool(&puddle.Config[*conn]{
		MaxSize:     int32(size),
		Destructor:  (*conn).close,
		Constructor: func(context.Context) (*conn, error) { return open() },
	})
	if err != nil {
		panic(fmt.Sprintf("onsale: a validated pool size was refused: %v", err))
	}
	return &connections{life: life, conns: conns}
}

// dialAndGreet opens a connection and runs the command greeting on it, if that is not empty.
func dialAndGreet(life context.Context, config *pgconn.Config, greeting string) (*conn, error) {
	c, err := dial(life, config)
	if err == nil && greeting != "" {
		if err = c.command(greeting); err != nil {
			c.close()
		}
	}
	return c, err
}

// fill opens every connection now, since a storm of handshakes would lengthen the first stall.
// It stops at the first failure: requests open the rest, and record why they cannot.
func (p *connections) fill(atOnce int) {
	group, ctx := errgroup.WithContext(p.life)
	group.SetLimit(atOnce)
	for range p.conns.Stat().MaxResources() {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return p.conns.CreateResource(ctx)
		})
	}
	_ = group.Wait()
}

func (p *connections) lend(work func(*conn) error) error {
	resource, err := p.conns.Acquire(p.life)
	if err != nil {
		return err
	}
	c := resource.Value()
	err = work(c)
	if c.broken || c.inBlock {
		resource.Destroy()
	} else {
		resource.Release()
	}
	return err
}
