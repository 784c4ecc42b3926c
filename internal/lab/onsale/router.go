package onsale

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/chans"
	"zoneproof/internal/socket"
)

const (
	healthInterval = 50 * time.Millisecond
	// healthGrace is a second look for the answer, in case the generator was the one that paused.
	healthGrace = 10 * time.Millisecond
)

// router is one URL, with the pools that are open while it passes its health checks.
type router struct {
	index  int
	config *pgconn.Config
	pools  atomic.Pointer[pools] // nil while the router is down

	mu      sync.Mutex
	outages []span
}

// pools are the same pool twice unless the router can choose replicas itself.
type pools struct{ primary, replica *pool }

// span is a time when a router was down. until is zero while that lasts.
type span struct{ from, until time.Time }

func newRouter(index int, url string) (*router, error) {
	config, err := pgconn.ParseConfig(url)
	if err != nil {
		return nil, fmt.Errorf("URL %d: %w", index+1, err)
	}
	dial := config.DialFunc
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return socket.Wrap(conn), nil
	}
	return &router{index: index, config: config}, nil
}

func (r *router) address() string {
	return net.JoinHostPort(r.config.Host, strconv.Itoa(int(r.config.Port)))
}

// watch keeps the router's pools open whenever it is healthy, until ctx ends. It calls settled once
// the router is first known to be up or down.
func (r *router) watch(ctx context.Context, timeout time.Duration, open func(context.Context) *pools, settled func()) {
	r.markDown(time.Now())
	for ctx.Err() == nil {
		r.live(ctx, timeout, open, settled)
		settled()
		chans.Sleep(ctx, healthInterval)
	}
}

// live serves from one set of pools until a health check fails. Closing their connections is what
// frees the requests that wait on a frozen router.
func (r *router) live(ctx context.Context, timeout time.Duration, open func(context.Context) *pools, up func()) {
	life, end := context.WithCancel(ctx)
	defer end()
	health, err := dial(life, r.config)
	if err != nil {
		return
	}
	defer health.close()

	p := open(life)
	r.pools.Store(p)
	passed := r.markUp()
	up()
	for chans.Sleep(life, healthInterval) && healthy(health, timeout) {
		passed = time.Now()
	}
	r.pools.Store(nil)
	r.markDown(passed)
	end()
	p.primary.conns.Close()
	p.replica.conns.Close()
}

// healthy sends a bare Sync, which a router answers by itself even while it buffers every request.
func healthy(c *conn, timeout time.Duration) bool {
	c.sendSync()
	err := c.exchange(timeout)
	if errors.Is(err, errUnanswered) {
		err = c.exchange(healthGrace)
	}
	return err == nil
}

func (r *router) markDown(since time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.outages = append(r.outages, span{from: since})
}

func (r *router) markUp() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	r.outages[len(r.outages)-1].until = now
	return now
}

// outagesSince lists the outages between start and now, as offsets from start.
func (r *router) outagesSince(start time.Time) []Outage {
	r.mu.Lock()
	defer r.mu.Unlock()
	var outages []Outage
	for _, down := range r.outages {
		if down.until.IsZero() {
			down.until = time.Now()
		}
		if down.until.After(start) {
			outages = append(outages, Outage{Router: r.index, From: max(0, down.from.Sub(start)), Until: down.until.Sub(start)})
		}
	}
	return outages
}

// choose spreads turns evenly over the routers that are up, and returns shunned only if no other is.
func choose(routers []*router, turn uint32, shunned *router) *router {
	up := make([]*router, 0, 128) // on the stack
	for _, r := range routers {
		if r != shunned && r.pools.Load() != nil {
			up = append(up, r)
		}
	}
	switch {
	case len(up) > 0:
		return up[turn%uint32(len(up))]
	case shunned != nil:
		return choose(routers, turn, nil)
	default:
		return nil
	}
}
