package onsale

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/chans"
)

// returningRouters is how many routers have their pools refilled at once.
const returningRouters = 3

// seller is the application: its routers, its events and what it has recorded.
type seller struct {
	cfg     Config
	sale    Sale
	events  []event
	routers []*router
	// writers serve every request but replica reads on stock PostgreSQL, which go to standbys.
	writers, standbys []*router
	// healthy has the indexes of the writers that were last seen to work. It is never empty.
	healthy []int

	stopWatching context.CancelFunc
	watchers     sync.WaitGroup

	share share
	// spool, if set, takes the requests.
	spool *spool
	// logged counts the requests that have ended, and waiting the buyers who are being served.
	logged, waiting atomic.Int64

	mu       sync.Mutex
	requests [][]Request // in chunks, so that recording never waits for a large copy
}

type event struct {
	id    int64
	rank  int
	shard int
	// offered counts the seats that have been offered to buyers.
	offered atomic.Int64
}

// open finds out what kind of database is behind the URLs.
func open(ctx context.Context, cfg Config) (*seller, error) {
	s := &seller{cfg: cfg, events: make([]event, cfg.Events), share: alone}
	s.sale = Sale{
		Duration: cfg.Duration, Workload: cfg.Workload, Style: cfg.Style, Rate: cfg.Rate, Clients: cfg.Clients,
		Seed: cfg.Seed, Events: cfg.Events, Headliners: cfg.Headliners, Ramp: cfg.Ramp,
	}
	// The ids are drawn apart from the seed, so that sales on one database never share an event.
	s.nameEvents((1 + rand.Int64N(1<<32)) * maxEvents)
	for i, url := range slices.Concat(cfg.URLs, cfg.ReplicaURLs) {
		r, err := newRouter(i, url)
		if err != nil {
			return nil, err
		}
		s.routers = append(s.routers, r)
		s.sale.Routers = append(s.sale.Routers, r.address())
	}
	s.writers, s.standbys = s.routers[:len(cfg.URLs)], s.routers[len(cfg.URLs):]

	if err := s.probe(ctx); err != nil {
		return nil, err
	}
	if err := s.persist(ctx, 1, s.detect); err != nil {
		return nil, fmt.Errorf("look for the zoneproof schema: %w", err)
	}
	if s.sale.Zoneproof && len(s.standbys) > 0 {
		return nil, errors.New("zoneproof's routers choose replicas themselves: leave out the replica URLs")
	}
	if s.sale.Zoneproof {
		s.cfg.Connections = cmp.Or(cfg.Connections, routerConnections)
	} else {
		s.cfg.Connections = cmp.Or(cfg.Connections, stockConnections)
		for _, r := range s.writers {
			r.config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
		}
	}
	return s, nil
}

func (s *seller) nameEvents(first int64) {
	s.sale.HottestEvent = first
	for rank := range s.events {
		s.events[rank].id, s.events[rank].rank = first+int64(rank), rank
	}
}

// probe tries every writer once, to spare a mistyped URL the wait that a database in recovery deserves.
func (s *seller) probe(ctx context.Context) error {
	var failures error
	for _, r := range s.writers {
		c, err := dial(ctx, r.config)
		if err == nil {
			c.close()
		}
		if err == nil || asFailure(err).code == codeUnavailable {
			s.healthy = append(s.healthy, r.index)
		} else {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", r.address(), err))
		}
	}
	if len(s.healthy) == 0 {
		return fmt.Errorf("no URL accepts a connection; check them, and that the database is up:\n%w", failures)
	}
	return nil
}

// connect starts every router's health checks, and waits until those that are up have full pools.
func (s *seller) connect(ctx context.Context) {
	limits := poolLimits{connections: s.cfg.Connections, events: len(s.events), undivided: s.cfg.Workload == HotRow}
	for i := range s.events {
		limits.shards = max(limits.shards, s.events[i].shard+1)
	}
	ctx, s.stopWatching = context.WithCancel(ctx)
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
			return s.openPools(life, r, limits)
		}
		s.watchers.Go(func() {
			defer settled()
			r.watch(ctx, s.cfg.RouterTimeout, open, settled)
		})
	}
	unsettled.Wait()
}

func (s *seller) openPools(life context.Context, r *router, limits poolLimits) *pools {
	atOnce := min(parallelSetup, max(1, returningRouters*parallelSetup/len(s.routers)))
	primary := newPool(life, r.config, limits, "")
	primary.fill(atOnce)
	if !s.sale.Zoneproof || s.cfg.Workload != Mixed {
		return &pools{primary: primary, replica: primary}
	}
	replica := newPool(life, r.config, limits, "SET zoneproof.read_from = 'replica'")
	replica.fill(atOnce)
	return &pools{primary: primary, replica: replica}
}

// disconnect ends the health checks and closes the pools.
func (s *seller) disconnect() {
	var up []int
	for _, r := range s.writers {
		if r.pools.Load() != nil {
			up = append(up, r.index)
		}
	}
	if len(up) > 0 {
		s.healthy = up
	}
	s.stopWatching()
	s.watchers.Wait()
}

func (s *seller) now() time.Duration { return time.Since(s.sale.Start) }

func (s *seller) log(a *arrival) {
	s.logged.Add(1)
	if s.spool != nil {
		s.spool.add(a.rank, &a.Request)
		return
	}
	const chunk = 4096
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := len(s.requests); n == 0 || len(s.requests[n-1]) == chunk {
		s.requests = append(s.requests, make([]Request, 0, chunk))
	}
	last := &s.requests[len(s.requests)-1]
	*last = append(*last, a.Request)
}
