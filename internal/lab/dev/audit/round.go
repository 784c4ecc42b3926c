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

// round is one stretch of load on fresh tables, which gives one History.
type round struct {
	*tables
	routers   routers
	seed      uint64
	started   time.Time
	lastID    atomic.Int64
	sent      sentParcels
	consumers []*consumer
}

func (r *round) now() time.Duration { return time.Since(r.started) }

// newRound creates the tables. Each shard's stream is read from the position given for it, if any.
func newRound(ctx context.Context, rs routers, seed uint64, positions map[int]string) (*round, error) {
	r := &round{seed: seed}
	err := rs.persist(ctx, func(ctx context.Context, conn *pgx.Conn) (err error) {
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
		r.consumers = append(r.consumers, &consumer{routers: rs, schema: r.schema, shard: shard, after: positions[shard]})
	}
	return r, nil
}

// run keeps the clients busy for as long as meanwhile runs.
func (r *round) run(ctx context.Context, clients int, meanwhile func(context.Context) error) (*History, error) {
	r.started = time.Now()
	h := &History{Guards: map[int64]string{}, Silences: make([][]Span, len(r.routers))}
	for _, lock := range r.locks {
		h.Guards[lock.counter] = lock.name
	}
	var over atomic.Bool
	others, othersCtx := errgroup.WithContext(ctx)
	for _, c := range r.consumers {
		others.Go(func() error { return c.readUntil(othersCtx, over.Load) })
	}
	for router := range r.routers {
		others.Go(func() error {
			h.Silences[router] = r.watch(ctx, router, over.Load)
			return nil
		})
	}
	load, stop := context.WithCancel(othersCtx)
	var working sync.WaitGroup
	all := make([]*client, clients)
	for i := range all {
		all[i] = r.newClient(i)
		working.Go(func() { all[i].run(load, trades[i%len(trades)]) })
	}
	err := meanwhile(load)
	stop()
	working.Wait()
	over.Store(true)
	if err := errors.Join(err, others.Wait()); err != nil {
		return nil, err
	}
	for _, c := range all {
		h.Requests = append(h.Requests, c.requests...)
	}
	return h, r.readBack(ctx, h)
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

// readBack adds the tables and the streams to the history. A commit whose outcome is
// unknown may still arrive, so it goes on until the tables are the same before and after
// the streams have been read up to a marker.
func (r *round) readBack(ctx context.Context, h *History) error {
	var marker int64
	for {
		var stored []Row
		err := r.routers.persist(ctx, func(ctx context.Context, conn *pgx.Conn) (err error) {
			if stored, err = readStored(ctx, conn); err != nil || slices.Equal(stored, h.Stored) {
				return err
			}
			marker++
			_, err = conn.Exec(ctx, "INSERT INTO markers SELECT k, $2::bigint FROM unnest($1::bigint[]) k", r.anchors, marker)
			return err
		})
		if err != nil {
			return fmt.Errorf("read the tables: %w", err)
		}
		if slices.Equal(stored, h.Stored) {
			break
		}
		h.Stored = stored
		for _, c := range r.consumers {
			if err := c.readToMarker(ctx, marker); err != nil {
				return err
			}
		}
	}
	for _, c := range r.consumers {
		again := &consumer{routers: c.routers, schema: c.schema, shard: c.shard, after: c.deliveries[0].After}
		if err := again.readToMarker(ctx, c.marker); err != nil {
			return err
		}
		h.Deliveries = append(h.Deliveries, append(c.deliveries, again.deliveries...))
	}
	return nil
}

func (r *round) dropTables(ctx context.Context) error {
	return r.routers.persist(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, "DROP SCHEMA IF EXISTS "+r.schema+" CASCADE")
		return err
	})
}
