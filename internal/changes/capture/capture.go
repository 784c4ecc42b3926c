// Package capture keeps a seat's change log complete, and serves it (rule 15).
//
// The primary decodes, and the replicas copy its log. Every seat also keeps a
// slot just behind the end of its log, so any of them can take over: after an
// election, or for as long as a new primary has no slot that reaches back far enough.
package capture

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/decode"
	"zoneproof/internal/changes/logfile"
	"zoneproof/internal/chans"
	"zoneproof/internal/link"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// Seat is what capture needs of the seat.
type Seat interface {
	Current() (*duty.Duty, <-chan struct{})
	Report() wire.Report
	// Restrain has a primary's gate leave at least this long between rounds.
	Restrain(pause time.Duration)
	// SetStreamless says whether the seat's slot fails to reach back to its log.
	SetStreamless(streamless bool)
	// Peers names the other two seats, and DialPeer reaches one by that index.
	Peers() [2]string
	DialPeer(ctx context.Context, peer int, purpose link.Purpose) (net.Conn, error)
}

// Config describes a Capture.
type Config struct {
	Dir      string
	Limits   logfile.Limits
	Shard    int
	Seat     Seat
	Postgres *postgres.Instance
	Log      *slog.Logger
	// Yield, if set, returns once a seat can spare the CPU to start decoding after a failover.
	Yield func(context.Context)
	// Disown, if set, has routers settle a prepared transaction. It reports whether its own router was still seeing to it.
	Disown func(gid string) bool
}

// Capture is one seat's part in the change stream.
type Capture struct {
	Config
	log   *logfile.Log
	board *board
	// eras are those of the log. They change after its lost lines have gone, and before a term is stored.
	eras      atomic.Pointer[changes.Eras]
	epoch     atomic.Uint32 // as in erasDocument
	term      atomic.Pointer[term]
	halt      atomic.Pointer[halt]
	snapshots chan struct{} // a semaphore
	// waiting counts the snapshots that wait for open writes.
	waiting   atomic.Int32
	oversized oversized
}

// Open finds the seat's log.
func Open(config Config) (*Capture, error) {
	c := &Capture{Config: config, board: newBoard(), snapshots: make(chan struct{}, maxSnapshots)}
	err := c.loadEras()
	if err == nil {
		c.log, err = logfile.Open(config.Dir, config.Limits)
	}
	if err != nil {
		return nil, err
	}
	return c, nil
}

// Close releases the log, once Run and every handler have returned.
func (c *Capture) Close() error { return c.log.Close() }

// Run works whenever the seat is a primary or a replica, until ctx ends. Rule 7
// forbids decoding at any other time.
func (c *Capture) Run(ctx context.Context) {
	var dropping sync.WaitGroup
	defer dropping.Wait()
	dropping.Go(func() { c.dropSurplus(ctx) })
	dropping.Go(func() { c.ageNotifications(ctx) })
	own := &session{connect: c.Postgres.Connect} // a new one would take CPU from a failover's backlog
	defer own.close()
	for ctx.Err() == nil {
		began, changed := c.Seat.Current()
		if began.Postgres == nil || (began.Primary == nil && began.Replica == nil) {
			chans.Await(ctx, changed)
			continue
		}
		working, stop := context.WithCancel(ctx)
		var done sync.WaitGroup
		done.Go(func() { c.runTerm(working, began, own) })
		for now := began; sameTerm(now, began) && chans.Await(ctx, changed); {
			now, changed = c.Seat.Current()
		}
		stop()
		if done.Wait(); began.Postgres.Err() != nil {
			own.close()
		}
	}
}

func sameTerm(a, b *duty.Duty) bool {
	return a.Postgres == b.Postgres && a.Primary == b.Primary && a.Replica == b.Replica
}

// Amend adds to the seat's report. A seat is not healthy until it could take over
// the stream, or rebuilding one seat after another might leave a gap.
func (c *Capture) Amend(report wire.Report) wire.Report {
	if report.Role != wire.Primary && report.Role != wire.Replica {
		return report
	}
	now, _ := c.Seat.Current()
	view, _ := c.board.read()
	own, why := view.own, ""
	switch t, h := c.term.Load(), c.halt.Load(); {
	case h != nil:
		why, report.Why = h.why, strings.TrimSuffix(h.why+"; "+report.Why, "; ")
	case t == nil || !sameTerm(t.duty, now) || own.Epoch == 0:
		why = "checking the change stream's slot"
	case own.Confirmed == 0 && view.mayBorrow():
		why = "it lacks the change stream's slot, and will make one or take the primary's"
	case own.Confirmed == 0:
		why = "the change stream's slot waits for the write transactions that are open on the primary to end"
	case !own.canDecode():
		why = "fetching the change log from a peer"
	}
	if why != "" {
		if report.CaughtUp, report.Whole = false, false; report.Role == wire.Replica {
			report.Role = wire.Joining
		}
	}
	report.Whole = report.Whole && view.peersCanDecode()
	full := c.Full()
	if why = cmp.Or(why, full); why == "" && c.waiting.Load() > 0 {
		why = "a consumer's snapshot waits for the open write transactions to end"
	}
	report.Why, report.Full = cmp.Or(report.Why, why), full
	return report
}

// term is one spell as a primary, or as a replica of one primary.
type term struct {
	*Capture
	duty    *duty.Duty
	done    <-chan struct{}
	session *session
	// slotUse is held by whoever may move or replace the slot.
	slotUse sync.Mutex
	decoder atomic.Pointer[decode.Decoder]
	// advanced is when the slot last was, and fileless a place where it is known to restart with no file. Both are guarded by slotUse.
	advanced time.Time
	fileless wal.LSN
	// stall belongs to the job that extends the log.
	stall stall
	// shown is an LSN before which queries see every commit that has notified.
	shown atomic.Uint64
	// fed says that the log has a source at work.
	fed atomic.Bool
	// lags says that decoding is half as far behind as would slow writes.
	lags atomic.Bool
	// full says that the slot has no room for more writes, once looked is set.
	full, looked atomic.Bool
	// syncing keeps the news of two syncs in order.
	syncing sync.Mutex
	// raised is the last horizon that was set, and is guarded by raising.
	raising sync.Mutex
	raised  relfile.XID
	// hangUps make a watch of a peer dial again.
	hangUps [2]atomic.Pointer[context.CancelFunc]
}

func (c *Capture) runTerm(ctx context.Context, d *duty.Duty, own *session) {
	t := &term{Capture: c, duty: d, done: ctx.Done(), session: own}
	if !t.insist(ctx, "learn the eras of the change stream", t.adoptEras) {
		return
	}
	c.term.Store(t)
	defer c.board.update(func(v *view) { v.own.Epoch = 0 })

	var jobs sync.WaitGroup
	defer jobs.Wait()
	run := func(name string, job func(context.Context) error) {
		jobs.Go(func() { t.persist(ctx, name, job) })
	}
	run("keep the change log", t.keepLog)
	run("keep the slot", t.keepSlot)
	run("keep the catalogs' horizon", t.keepHorizon)
	jobs.Go(func() { t.tellElection(ctx) })
	jobs.Go(func() {
		if d.Primary != nil && c.Yield != nil {
			c.Yield(ctx)
		}
		if d.Primary != nil {
			// A term may end before PostgreSQL or brake writes one, and so may every one after it. If it lasts, others follow.
			jobs.Go(func() { _ = t.landmark(ctx) })
		}
		t.persist(ctx, "extend the change log", t.extend)
	})
	for peer := range c.Seat.Peers() {
		jobs.Go(func() { t.watch(ctx, peer) })
	}
	if d.Primary != nil {
		run("help a peer make its slot", t.nudge)
		run("end the writes that hold up a second slot", t.hasten)
		run("bound the WAL that the slot holds", t.brake)
	}
}

// Attempts are quick at first, since most failures are races with a change of role.
const (
	firstRetry   = 10 * time.Millisecond
	slowestRetry = time.Second
)

// persist runs a job again whenever it returns, and logs the failures that last.
func (t *term) persist(ctx context.Context, name string, job func(context.Context) error) {
	var logged time.Time
	for pause := firstRetry; ; pause = min(2*pause, slowestRetry) {
		started := time.Now()
		err := job(ctx)
		if time.Since(started) > slowestRetry || err == nil || errors.Is(err, errReplanned) {
			pause = firstRetry
		}
		if !chans.Sleep(ctx, pause) {
			return
		}
		if pause == slowestRetry && time.Since(logged) > time.Minute {
			logged = time.Now()
			t.Log.Warn("cannot "+name, "err", err)
		} else if err != nil {
			t.Log.Debug("will try again to "+name, "err", err)
		}
	}
}

// insist is persist until the job succeeds, and reports whether it did.
func (t *term) insist(ctx context.Context, name string, job func(context.Context) error) (done bool) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	t.persist(ctx, name, func(ctx context.Context) error {
		err := job(ctx)
		if done = err == nil; done {
			stop()
		}
		return err
	})
	return done
}

func (t *term) wal() decode.WAL {
	return decode.WAL{Dir: wal.Dir(t.Postgres.Data.WALDir()), Epoch: t.duty.Status.Epoch}
}

func (t *term) durable() wal.LSN {
	if t.duty.Primary != nil {
		return t.duty.Primary.Durable()
	}
	return t.duty.Replica.Durable()
}

// awaitDurable waits until the record that starts at lsn is durable. A commit's
// own client is usually at the gate already.
func (t *term) awaitDurable(ctx context.Context, lsn wal.LSN) error {
	const poll, patientPolls = 2 * time.Millisecond, 10
	for polls := 0; t.durable() <= lsn; polls++ {
		if !chans.Sleep(ctx, poll) {
			return ctx.Err()
		}
		if t.duty.Primary != nil && polls >= patientPolls {
			_, _ = duty.Wait(ctx, t.duty.Primary) // the loop sees whether it passed
		}
	}
	return nil
}

func (t *term) awaitReplay(ctx context.Context, lsn wal.LSN) error {
	if t.duty.Replica == nil {
		return nil
	}
	return t.duty.Replica.Await(ctx, lsn)
}
