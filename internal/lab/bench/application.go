package bench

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
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"zoneproof/internal/chans"
)

// The mean pause before a retry doubles between these, as in a sale.
const firstPause, longestPause = 2 * time.Millisecond, time.Second

// application is an ordinary client of the items: one first-come pool that knows nothing of shards.
type application struct {
	pool *pgxpool.Pool
	// A request is given up after so many tries, if that is set, or once it is as old as patience.
	tries    int
	patience time.Duration
	start    time.Time
	// requests has those that are under way.
	requests sync.WaitGroup
	till     *till
}

// till counts what the clients of one trial were told, to be checked against the table.
type till struct {
	sold, inDoubt atomic.Int64
	wrong         atomic.Pointer[error]
}

// demand is one kind of request, and what became of each.
type demand struct {
	// choose fixes a request, so that each of its tries is the same. A try returns how many items it sells.
	choose func() try

	mu       sync.Mutex
	outcomes []outcome
}

type try func(context.Context, *pgx.Conn) (sells int, _ error)

// outcome has times since the application's start. A wait includes the pool's queue and every retry.
type outcome struct {
	due, ended time.Duration
	tries      int
	served     bool
}

// newApplication returns with its pool full, and spread over the URLs in turn.
func (t *trial) newApplication(ctx context.Context, urls []string, size int) (*application, error) {
	config, err := pgxpool.ParseConfig(urls[0])
	if err != nil {
		return nil, err
	}
	var dialed atomic.Int64
	config.MaxConns = int32(size)
	config.ShouldPing = func(context.Context, pgxpool.ShouldPingParams) bool { return false }
	config.BeforeConnect = func(_ context.Context, c *pgx.ConnConfig) error {
		next, err := pgx.ParseConfig(urls[int(dialed.Add(1))%len(urls)])
		if err == nil {
			*c = *next
		}
		return err
	}
	a := &application{patience: 5 * time.Second, till: &t.till}
	if a.pool, err = pgxpool.NewWithConfig(ctx, config); err != nil {
		return nil, err
	}
	if err := a.fill(ctx, size); err != nil {
		a.close()
		return nil, err
	}
	a.start = time.Now()
	return a, nil
}

func (a *application) fill(ctx context.Context, size int) error {
	conns := make([]*pgxpool.Conn, size)
	var group errgroup.Group
	group.SetLimit(8)
	for i := range conns {
		group.Go(func() (err error) { conns[i], err = a.pool.Acquire(ctx); return err })
	}
	err := group.Wait()
	for _, conn := range conns {
		if conn != nil {
			conn.Release()
		}
	}
	return err
}

func (a *application) now() time.Duration { return time.Since(a.start) }

// close waits for every request's outcome.
func (a *application) close() {
	a.requests.Wait()
	a.pool.Close()
}

// offer starts requests at random moments between two times, whatever becomes of them.
func (a *application) offer(ctx context.Context, d *demand, rate float64, from, until time.Duration) {
	a.requests.Go(func() {
		for due := from; due < until && ctx.Err() == nil; due += time.Duration(rand.ExpFloat64() / rate * float64(time.Second)) {
			time.Sleep(due - a.now())
			at := due
			a.requests.Go(func() { a.pursue(ctx, d, at) })
		}
	})
}

// saturate has clients make one request after another, and returns how many were served a second after warming up.
func (a *application) saturate(ctx context.Context, choose func() try, clients int, span time.Duration) float64 {
	d, from := &demand{choose: choose}, a.now()+warmUp
	a.loop(ctx, d, clients, from+span)
	a.requests.Wait()
	return d.rate(from, from+span)
}

// loop starts those clients.
func (a *application) loop(ctx context.Context, d *demand, clients int, until time.Duration) {
	for range clients {
		a.requests.Go(func() {
			for ctx.Err() == nil && a.now() < until {
				a.pursue(ctx, d, a.now())
			}
		})
	}
}

func (a *application) pursue(ctx context.Context, d *demand, due time.Duration) {
	waiting, cancel := context.WithDeadline(ctx, a.start.Add(due+a.patience))
	defer cancel()
	o, request := outcome{due: due}, d.choose()
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		conn, err := a.pool.Acquire(waiting)
		if err != nil {
			break
		}
		o.tries++
		o.served = a.till.ring(request(ctx, conn.Conn()))
		conn.Release()
		if o.served || o.tries == a.tries || !chans.Sleep(waiting, pause/2+rand.N(pause)) {
			break
		}
	}
	o.ended = a.now()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.outcomes = append(d.outcomes, o)
}

// ring takes the end of a try, and reports whether it was served.
func (t *till) ring(sells int, err error) bool {
	refusal, _ := errors.AsType[*pgconn.PgError](err)
	switch {
	case err == nil:
		t.sold.Add(int64(sells))
	case refusal != nil && (refusal.Code == "40001" || refusal.Code == "40P01"):
	case refusal != nil && refusal.Code == "08007":
		t.inDoubt.Add(int64(sells))
	default:
		t.wrong.CompareAndSwap(nil, &err)
	}
	return err == nil
}

// check compares the table with what clients were told.
func (t *till) check(ctx context.Context, url string) error {
	if wrong := t.wrong.Load(); wrong != nil {
		return *wrong
	}
	conn, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	var stored int64
	if err := conn.QueryRow(ctx, "SELECT sum(sold)::bigint FROM items").Scan(&stored); err != nil {
		return err
	}
	if sold, inDoubt := t.sold.Load(), t.inDoubt.Load(); stored < sold || stored > sold+inDoubt {
		return fmt.Errorf("wrong answer: clients were told of %d sales, with %d more in doubt, and the table has %d", sold, inDoubt, stored)
	}
	return nil
}

// rate counts the requests that were served in a span.
func (d *demand) rate(from, until time.Duration) float64 {
	served := 0
	for _, o := range d.outcomes {
		if o.served && from <= o.ended && o.ended < until {
			served++
		}
	}
	return float64(served) / (until - from).Seconds()
}

// waits describes the requests that were due in a span.
type waits struct {
	// sorted counts one that was given up as having waited for its whole patience at least.
	sorted        []time.Duration
	gaveUp, tries int
}

func (a *application) waits(d *demand, from, until time.Duration) (w waits) {
	for _, o := range d.outcomes {
		if o.due < from || o.due >= until {
			continue
		}
		wait := o.ended - o.due
		if w.tries += o.tries; !o.served {
			w.gaveUp, wait = w.gaveUp+1, max(wait, a.patience)
		}
		w.sorted = append(w.sorted, wait)
	}
	slices.Sort(w.sorted)
	return w
}

// percentile is in milliseconds.
func (w waits) percentile(percent int) float64 {
	if len(w.sorted) == 0 {
		return 0
	}
	return millis(w.sorted[(len(w.sorted)-1)*percent/100])
}

func (w waits) percentWithin(limit time.Duration) float64 {
	within, _ := slices.BinarySearch(w.sorted, limit)
	return 100 * ratio(float64(within), float64(len(w.sorted)))
}

func (w waits) String() string {
	return fmt.Sprintf("%d requests in %d tries, %d given up, p50 %.1f ms, p99 %.1f ms, longest %.0f ms",
		len(w.sorted), w.tries, w.gaveUp, w.percentile(50), w.percentile(99), w.percentile(100))
}
