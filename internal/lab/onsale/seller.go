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
)

const readFromReplica = "SET zoneproof.read_from = 'replica'"

// client is how the application reaches the database.
type client interface {
	// lend runs a buyer's latest attempt on a connection, and says whose that was, or noRouter.
	lend(b *buyer, work func(*conn) error) (router int, err error)
	close()
}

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

	client client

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
		Seed: cfg.Seed, Events: cfg.Events, Headliners: cfg.Headliners, Ramp: cfg.Ramp, Ordinary: cfg.Ordinary, Lookups: cfg.Lookups,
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

// connect fills the pools.
func (s *seller) connect(ctx context.Context) {
	if s.cfg.Ordinary {
		s.client = newOrdinary(ctx, s)
	} else {
		s.client = newExpert(ctx, s)
	}
}

// routersChooseReplicas reports whether replica reads need a pool of their own to the writers.
func (s *seller) routersChooseReplicas() bool { return s.sale.Zoneproof && s.cfg.Workload.IsSale() }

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
