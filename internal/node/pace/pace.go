// Package pace keeps a statement that writes much WAL from running ahead of the replicas.
//
// Every commit waits for all the WAL before it. So a primary parks such writers whenever too much is in flight, until
// two zones hold what they have written. No promise rests on that, since the kernel may hold up
// any process as long. See journal/decisions/bulk-wal.md.
package pace

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/wal"
)

const (
	// longestPark is as long as the gate keeps a waiter. Whoever waits for the writer would wait for that round too.
	longestPark = 4 * time.Second
	// flushPatience ends a park that may be holding up the gate itself, by a spinlock.
	flushPatience = 100 * time.Millisecond
	// replayPatience is how much longer it is parked while both replicas' replay lags.
	replayPatience = 50 * time.Millisecond
	// The WAL is looked at this often, until no writer has been parked for calm.
	pollPause, calm = 2 * time.Millisecond, time.Second
	// Statements are looked at this often meanwhile, and before each park.
	searchPause = 100 * time.Millisecond
	// The connection is kept for so long after that. It is also the pause after an error.
	linger = time.Minute
)

// Primary is the part of a duty.Primary that a Pacer needs.
type Primary interface {
	duty.Gate
	Durable() wal.LSN
}

// Pacer belongs to one primary.
type Pacer struct {
	primary Primary
	surge   chan struct{}
	lagging atomic.Bool
	flushed atomic.Uint64
	trial   trial
}

// New makes a Pacer, which does nothing until Run.
func New(primary Primary) *Pacer { return &Pacer{primary: primary, surge: make(chan struct{}, 1)} }

// Flushed takes how much WAL the primary has flushed at least. Relays tell it too, since rounds may be far apart. It never blocks.
func (p *Pacer) Flushed(end wal.LSN) {
	for was := p.flushed.Load(); !p.flushed.CompareAndSwap(was, max(was, uint64(end))); {
		was = p.flushed.Load()
	}
	if durable := p.primary.Durable(); durable != 0 && end > durable+narrowestBytes {
		chans.Signal(p.surge)
	}
}

// Lagging takes whether the replay of both replicas lags. It never blocks.
func (p *Pacer) Lagging(lagging bool) {
	if p.lagging.Store(lagging); lagging {
		chans.Signal(p.surge)
	}
}

// Excuses takes, at each tick, whether another seat looks clearly quicker. It says that a bulk statement may be why. It never blocks.
func (p *Pacer) Excuses(accused bool) bool {
	now := time.Now()
	p.trial.accuse(now, accused)
	return p.trial.excuses(now)
}

// Run paces writers until ctx ends, and leaves none parked. Connect must give a superuser's session.
func (p *Pacer) Run(ctx context.Context, connect func(context.Context) (*pgconn.PgConn, error), log *slog.Logger) {
	for chans.Await(ctx, p.surge); ctx.Err() == nil; chans.Await(ctx, p.surge) {
		conn, err := connect(ctx)
		if err == nil {
			err = (&watch{Pacer: p, conn: conn, log: log}).run(ctx)
			_ = conn.Close(ctx)
		}
		if err != nil && ctx.Err() == nil && !errors.Is(err, pgconn.ErrConnClosed) {
			log.Warn("cannot pace the statements that write much WAL", "err", err)
			chans.Sleep(ctx, linger)
		}
	}
}

// watch is what a Pacer knows while it has a connection.
type watch struct {
	*Pacer
	conn     *pgconn.PgConn
	log      *slog.Logger
	counters counters
	found    suspects
}

func (w *watch) run(ctx context.Context) (err error) {
	if w.counters, err = findCounters(int(w.conn.PID())); err != nil {
		return err
	}
	if err := prepare(ctx, w.conn); err != nil {
		return err
	}
	for {
		if err := w.pace(ctx); err != nil {
			return err
		}
		select {
		case <-w.surge:
		case <-time.After(linger):
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

func (w *watch) pace(ctx context.Context) error {
	room := window{bytes: narrowestBytes}
	var paced wal.LSN // where the WAL ended when too much was last in flight
	for parked := time.Now(); time.Since(parked) < calm || w.trial.excuses(time.Now()); chans.Sleep(ctx, pollPause) {
		end, err := findEnd(ctx, w.conn)
		if err != nil {
			return err
		}
		full, lagging := end > w.primary.Durable()+room.bytes, w.lagging.Load()
		due, onTrial := full || lagging && end > paced+room.bytes, len(w.found.bulk) > 0 && w.trial.parks(time.Now())
		if !due && !onTrial && time.Since(w.found.at) < searchPause {
			continue
		}
		if w.found, err = w.found.next(ctx, w.conn, end); err != nil {
			return err
		}
		if len(w.found.bulk) > 0 {
			w.trial.noteBulk(w.found.at)
		}
		var pids []int
		wait := func(ctx context.Context) {
			began := time.Now()
			w.awaitGate(ctx, end)
			if room.adapt(time.Since(began), lagging); lagging {
				chans.Sleep(ctx, replayPatience)
			}
		}
		switch {
		case onTrial:
			pids, wait = w.found.bulk, func(parked context.Context) { w.awaitVerdict(ctx, parked) }
		case full && len(w.found.writers) == 0:
			pids, paced = w.found.readers, end
		case due:
			pids, paced = w.found.writers, end
		}
		if len(pids) > 0 {
			if err := w.counters.whileParked(ctx, pids, wait); err != nil {
				return err
			}
			parked = time.Now()
		}
	}
	return nil
}

// awaitVerdict has the disks flush a little at a time, since an idle one is taken to be as it last was.
func (w *watch) awaitVerdict(ctx, parked context.Context) {
	const pause = 20 * time.Millisecond
	w.log.Info("holding bulk statements, to see whether this seat is slow without them", "count", len(w.found.bulk))
	for passed := true; passed && w.trial.parks(time.Now()) && chans.Sleep(parked, pause); {
		end, err := writeLittle(ctx, w.conn) // the next query meets its error too
		passed = err == nil && w.awaitGate(parked, end)
	}
}

func (p *Pacer) awaitGate(ctx context.Context, end wal.LSN) (passed bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(flushPatience, func() {
		if wal.LSN(p.flushed.Load()) < end {
			cancel()
		}
	}).Stop()
	_, err := duty.Wait(ctx, p.primary)
	return err == nil
}
