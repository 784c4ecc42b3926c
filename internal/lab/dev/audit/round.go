package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

// plan is what all rounds of a run share.
type plan struct {
	binary string
	trades []trade
	// viaDoor means that all clients use a door.
	viaDoor bool
	// movesRows means that some keys move between shards.
	movesRows bool
	// positions says where each shard's stream is read from.
	positions map[int]string
	// succeeded has each kind of request that has.
	succeeded sync.Map
}

func (p *plan) unproven(works []work) []work {
	return slices.DeleteFunc(slices.Clone(works), func(w work) bool {
		_, found := p.succeeded.Load(w.kind)
		return found
	})
}

// round is one stretch of load on fresh tables, which gives one History.
type round struct {
	*plan
	*tables
	routers      routers
	seed         uint64
	started      time.Time
	lastID       atomic.Int64
	sent         sentParcels
	lockedVenues chan int64
	consumers    []*consumer
	// hushed keeps the trades from sending.
	hushed atomic.Bool
	// overtime means that the load goes on only for the kinds that have yet to succeed.
	overtime atomic.Bool

	mu      sync.Mutex
	clients []*client
	history History
}

func (r *round) now() time.Duration { return time.Since(r.started) }

func (r *round) note(change func(*History)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.history)
}

// excuse begins one, and returns what ends it.
func (r *round) excuse(e Excuse) (end func()) {
	e.Start = r.now()
	return func() {
		e.End = r.now()
		r.note(func(h *History) { h.Excuses = append(h.Excuses, e) })
	}
}

func (r *round) incident(promise Promise, format string, args ...any) {
	v := Violation{Promise: promise, Detail: fmt.Sprintf("at %.1f s, ", r.now().Seconds()) + fmt.Sprintf(format, args...)}
	r.note(func(h *History) { h.Incidents = append(h.Incidents, v) })
}

// newRound creates the tables.
func newRound(ctx context.Context, p *plan, rs routers, seed uint64) (*round, error) {
	r := &round{plan: p, seed: seed, lockedVenues: make(chan int64)}
	// So much DDL can outlast a request's patience on a busy machine.
	err := rs.persistFor(ctx, mendLimit, func(ctx context.Context, conn *pgx.Conn) (err error) {
		// A new name for each attempt, since part of a failed one may yet be applied.
		schema := fmt.Sprintf("audit_%012x", rand.Int64N(1<<48))
		if r.tables, err = chooseKeys(ctx, conn, schema); err != nil {
			return err
		}
		if _, err := conn.Exec(ctx, "SET search_path = "+schema); err != nil {
			return err
		}
		return r.create(ctx, conn)
	})
	if err != nil {
		return nil, fmt.Errorf("create the audit's tables: %w", err)
	}
	r.routers = rs.with("search_path", r.schema)
	for shard := range r.anchors {
		r.consumers = append(r.consumers, &consumer{routers: rs, moves: p.movesRows, schema: r.schema, shard: shard, after: p.positions[shard]})
	}
	r.history = History{Guards: map[int64]string{}, Silences: make([][]Span, len(rs)), Unread: true}
	for _, lock := range r.locks {
		r.history.Guards[lock.counter] = lock.name
	}
	return r, nil
}

// run keeps the clients busy for as long as meanwhile runs. Even if it fails, the history has their answers.
func (r *round) run(ctx context.Context, clients int, meanwhile func(context.Context) error) error {
	r.started = time.Now()
	var over atomic.Bool
	var others errgroup.Group
	for _, c := range r.consumers {
		others.Go(func() error { return c.readUntil(ctx, over.Load) })
	}
	for router := range r.routers {
		others.Go(func() error {
			r.history.Silences[router] = r.watch(ctx, router, over.Load)
			return nil
		})
	}
	if r.movesRows && len(r.anchors) > 1 {
		others.Go(func() error { return r.moveSlices(ctx, over.Load) })
	}
	load, stop := context.WithCancel(ctx)
	var working sync.WaitGroup
	for i := range clients {
		c := r.newClient(r.trades[i%len(r.trades)])
		working.Go(func() { c.run(load) })
	}
	err := meanwhile(load)
	stop()
	working.Wait()
	over.Store(true)
	for _, c := range r.clients {
		r.history.Requests = append(r.history.Requests, c.requests...)
	}
	if err := errors.Join(err, others.Wait()); err != nil {
		return err
	}
	err = r.readBack(ctx, &r.history)
	r.history.Unread = err != nil
	return err
}

// awaitEveryKind gives the kinds of request that have yet to succeed more time, so that luck leaves none unchecked.
func (r *round) awaitEveryKind(ctx context.Context) {
	r.overtime.Store(true)
	for start := time.Now(); len(r.unproven(worksOf(r.trades))) > 0 && time.Since(start) < mendLimit; {
		if !sleep(ctx, retryPause) {
			return
		}
	}
}

// watch returns the times during which a router was slow to answer a bare Sync, which needs no shard.
func (r *round) watch(ctx context.Context, router int, done func() bool) (silences []Span) {
	const often, slow = 100 * time.Millisecond, 200 * time.Millisecond
	via := connection{routers: r.routers}
	defer via.close()
	ask := func() (err error) {
		if via.conn == nil {
			if via.conn, err = r.routers.connect(ctx, router, pgx.QueryExecModeExec); err != nil {
				return err
			}
		}
		ctx, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		pipeline := via.conn.PgConn().StartPipeline(ctx)
		return errors.Join(pipeline.Sync(), pipeline.Close())
	}
	for answered := r.now(); !done() && sleep(ctx, often); {
		if ask() != nil {
			via.close()
			silences = append(silences, Span{answered, r.now()})
		} else if r.now()-answered > often+slow {
			silences = append(silences, Span{answered, r.now()})
		}
		answered = r.now()
	}
	return silences
}

func (r *round) dropTables(ctx context.Context) error {
	return r.routers.persist(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, "DROP SCHEMA IF EXISTS "+r.schema+" CASCADE")
		return err
	})
}
