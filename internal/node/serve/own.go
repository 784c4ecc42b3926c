package serve

import (
	"context"
	"errors"
	"reflect"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/postgres"
)

const (
	ownTimeout = 10 * time.Second
	// mostOverruns bounds the doubling of that.
	mostOverruns = 8
	// keptOwn is how many of its own connections a quiet node keeps.
	keptOwn = 1
)

// ownPool holds the node's superuser connections (rule 18). No client's work
// competes for them.
type ownPool struct {
	postgres Postgres
	// There is one of places for each connection. Usual work must first get one of usual, which has one fewer.
	// So however much of it there is, little stands before the work that ends commits, and none takes the last connection.
	places, usual ownPlaces
	timeout       time.Duration

	mu   sync.Mutex
	idle []ownConn // the longest idle first
	// overruns counts the times that each function has run out of time since it was last quick.
	overruns map[uintptr]int
}

type ownConn struct {
	*pgconn.PgConn
	run   context.Context
	since time.Time
}

func newOwnPool(postgres Postgres) *ownPool {
	return &ownPool{
		postgres: postgres, places: make(ownPlaces, OwnBackends), usual: make(ownPlaces, OwnBackends-1),
		timeout: ownTimeout, overruns: map[uintptr]int{},
	}
}

// withOwn runs work on one of the node's connections to the duty's PostgreSQL. Much of that grows with the
// schema or the data, so work that runs out of time gets twice as much at its next try. Its wait for a connection
// has a limit of its own. If that counted, a long queue would cut short all that it let in, and each time lose the connection.
func withOwn[T any](o *ownPool, d *duty.Duty, work func(context.Context, *pgconn.PgConn) (T, error)) (T, error) {
	return withOwnThrough(o, o, d, work)
}

// withOwnFirst is withOwn for work that locks are waiting for. It passes the usual work's queue.
func withOwnFirst[T any](o *ownPool, d *duty.Duty, work func(context.Context, *pgconn.PgConn) (T, error)) (T, error) {
	return withOwnThrough(o.places, o, d, work)
}

func withOwnThrough[T any](way entrance, o *ownPool, d *duty.Duty, work func(context.Context, *pgconn.PgConn) (T, error)) (result T, err error) {
	if d.Postgres == nil {
		return result, duty.ErrEnded
	}
	waiting, stop := context.WithTimeout(d.Postgres, o.timeout)
	defer stop()
	if err := way.enter(waiting); err != nil {
		return result, err
	}
	defer way.leave()
	kind, began := reflect.ValueOf(work).Pointer(), time.Now()
	o.mu.Lock()
	overruns := o.overruns[kind]
	o.mu.Unlock()
	ctx, cancel := context.WithTimeout(d.Postgres, o.timeout<<overruns)
	defer cancel()
	result, err = runOwn(ctx, o, d, work)
	o.mu.Lock()
	defer o.mu.Unlock()
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		o.overruns[kind] = min(overruns+1, mostOverruns)
	} else if err == nil && time.Since(began) < o.timeout {
		delete(o.overruns, kind)
	}
	return result, err
}

// withOwnUntil sets no time limit. Its context must end with the duty's PostgreSQL.
func withOwnUntil[T any](ctx context.Context, o *ownPool, d *duty.Duty, work func(context.Context, *pgconn.PgConn) (T, error)) (result T, err error) {
	if err := o.enter(ctx); err != nil {
		return result, err
	}
	defer o.leave()
	return runOwn(ctx, o, d, work)
}

// entrance is a way to a place.
type entrance interface {
	enter(context.Context) error
	leave()
}

// ownPlaces are given in the order of arrival.
type ownPlaces chan struct{}

func (p ownPlaces) enter(ctx context.Context) error {
	select {
	case p <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p ownPlaces) leave() { <-p }

// enter waits for a place for usual work.
func (o *ownPool) enter(ctx context.Context) error {
	if err := o.usual.enter(ctx); err != nil {
		return err
	}
	err := o.places.enter(ctx)
	if err != nil {
		o.usual.leave()
	}
	return err
}

func (o *ownPool) leave() {
	o.places.leave()
	o.usual.leave()
}

// runOwn needs a place.
func runOwn[T any](ctx context.Context, o *ownPool, d *duty.Duty, work func(context.Context, *pgconn.PgConn) (T, error)) (result T, err error) {
	for {
		conn := o.take(d.Postgres)
		reused := conn != nil
		if !reused {
			if conn, err = o.connect(ctx); err != nil {
				return result, err
			}
		}
		if result, err = work(ctx, conn); err == nil {
			if !conn.IsClosed() {
				o.put(ownConn{conn, d.Postgres, time.Now()})
			}
			return result, nil
		}
		// All work can be repeated, and a connection may die while it is idle.
		died := conn.IsClosed()
		hangUp(conn)
		if !reused || !died || ctx.Err() != nil {
			return result, err
		}
	}
}

func (o *ownPool) connect(ctx context.Context) (*pgconn.PgConn, error) {
	return o.postgres.Connect(ctx, postgres.Superuser, nil)
}

// giveBack ends a borrow.
func (o *ownPool) giveBack(conn ownConn) {
	if conn.since = time.Now(); !conn.IsClosed() {
		o.put(conn)
	}
	o.leave()
}

func (o *ownPool) take(run context.Context) *pgconn.PgConn {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.idle) > 0 {
		conn := o.idle[len(o.idle)-1]
		o.idle = o.idle[:len(o.idle)-1]
		if conn.run == run {
			return conn.PgConn
		}
		hangUp(conn.PgConn)
	}
	return nil
}

func (o *ownPool) put(conn ownConn) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.idle = append(o.idle, conn)
}

// trim closes all but keep of the connections that have been idle for age.
func (o *ownPool) trim(age time.Duration, keep int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.idle) > keep && time.Since(o.idle[0].since) >= age {
		hangUp(o.idle[0].PgConn)
		o.idle = o.idle[1:]
	}
}

func (o *ownPool) close() { o.trim(0, 0) }

// hangUp can't block: an idle socket has room for the goodbye.
func hangUp(conn *pgconn.PgConn) { _ = conn.Close(context.Background()) }

// readVersion returns the catalog version that PostgreSQL has, durable or not.
func (s *Server) readVersion(d *duty.Duty) (uint64, error) {
	return withOwn(s.own, d, func(ctx context.Context, conn *pgconn.PgConn) (uint64, error) {
		return s.catalogs.readLineage(ctx, conn, d)
	})
}
