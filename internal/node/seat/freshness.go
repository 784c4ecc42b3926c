package seat

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/libraries"
	"zoneproof/internal/postgres"
	"zoneproof/internal/pulse"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// Rule 3's limits on a replica's staleness.
const (
	freshLimit    = time.Second
	readableLimit = wire.MaxLag
)

const (
	// The walreceiver reports replay, except in the middle of a backlog. Then it is polled.
	pollPause = 20 * time.Millisecond
	// Replay that stands still this long may be held up by a reader.
	blockedAfter = 100 * time.Millisecond
	// A reader that holds it up for this long takes no signal, and only a restart ends it.
	deafAfter   = 3 * time.Second
	maxExpected = 128
)

var errBlocked = errors.New("a read that takes no signal holds up replay")

// instant is a time on two clocks. Go's own stands still while a machine is
// suspended, the wall clock can be set back, and the boot clock may not notice
// a paused virtual machine; so an age is the greater of the two.
type instant struct{ boot, wall int64 }

func now() instant {
	return instant{boot: int64(pulse.Clock(unix.CLOCK_BOOTTIME)), wall: time.Now().UnixNano()}
}

func (i instant) age() time.Duration {
	n := now()
	return time.Duration(max(n.boot-i.boot, n.wall-i.wall))
}

// expectation says that a copy which has replayed up to durable is fresh as of asked.
type expectation struct {
	asked   instant
	durable wal.LSN
	// unsettled is how much earlier another shard may have shown a commit that the copy then lacks.
	unsettled time.Duration
}

// completeness is the last instant before which a copy has every commit that any shard had shown. Those are
// durable, so it holds for whatever data the seat is later fresh with.
type completeness struct{ at atomic.Pointer[completion] }

// completion is that instant, and how often it has been too old before.
type completion struct {
	instant
	lapses uint64
}

func (c *completeness) raise(met expectation) {
	if met.unsettled >= readableLimit {
		return
	}
	at := instant{boot: met.asked.boot - int64(met.unsettled), wall: met.asked.wall - int64(met.unsettled)}
	if last := c.at.Load(); last == nil || last.boot < at.boot {
		c.at.Store(&completion{at, c.lapses()})
	}
}

func (c *completeness) readable() bool { return c.lag() < readableLimit }

func (c *completeness) lag() time.Duration {
	if at := c.at.Load(); at != nil {
		return at.age()
	}
	return readableLimit
}

// lapses also counts one that has not ended.
func (c *completeness) lapses() uint64 {
	at := c.at.Load()
	if at == nil {
		return 0
	}
	if at.age() >= readableLimit {
		return at.lapses + 1
	}
	return at.lapses
}

// replica implements duty.Replica for one Follow task.
type replica struct {
	epoch  wal.Epoch
	done   <-chan struct{}
	wake   chan struct{}
	giveUp context.CancelCauseFunc
	shown
	vetter *libraries.Vetter
	// extensions may be nil.
	extensions *libraries.Extensions
	log        wal.Tap
	// complete is the seat's, so that reads go on while a new primary settles the parts that it found.
	complete *completeness

	// loan is set by tend, before it ends the task with errNoSlot.
	loan *postgres.Loan
	// shutBy tells an operator what keeps PostgreSQL from taking connections.
	shutBy atomic.Pointer[string]
	// muted says that the data differs from the peers', and so may answer no client.
	muted atomic.Bool
	// answered says that PostgreSQL has answered since the last tick.
	answered atomic.Bool
	// blocked says that one reader has held up replay for deafAfter.
	blocked      atomic.Bool
	quiet, stuck int     // ticks, guarded by Seat.mu
	settled      wal.LSN // where the log ended when the task began

	mu       sync.Mutex
	expected []expectation
	freshAt  instant // zero until the first expectation is met
	durable  wal.LSN
	replayed wal.LSN
	advanced chan struct{} // closed when replayed rises
}

func newReplica(ctx context.Context, giveUp context.CancelCauseFunc, epoch wal.Epoch, settled wal.LSN, complete *completeness) *replica {
	return &replica{
		shown: shown{given: settled, marked: settled}, vetter: libraries.NewVetter(),
		epoch: epoch, settled: settled, done: ctx.Done(), giveUp: giveUp, complete: complete,
		wake: make(chan struct{}, 1), advanced: make(chan struct{}),
	}
}

// tick checks on a PostgreSQL that accepts connections, and has it restarted in
// two cases. A frozen one would hold its reads for ever, and on an idle shard it
// would even stay fresh. And one whose last record is torn at the end of a segment
// waits for the rest of it, although the new timeline has overwritten its start.
func (r *replica) tick(flushed wal.LSN) {
	const askTicks = 2 * idleTicks
	r.mu.Lock()
	stuck := r.replayed == r.settled && flushed > r.settled && len(r.expected) > 0
	r.mu.Unlock()
	count(&r.stuck, stuck)
	count(&r.quiet, !r.answered.Swap(false))
	if r.quiet >= askTicks+stalledTicks || r.stuck >= stalledTicks {
		r.giveUp(errStalled)
	} else if r.quiet >= askTicks {
		chans.Signal(r.wake)
	}
}

func (r *replica) Done() <-chan struct{} { return r.done }

func (r *replica) Readable() bool {
	staleness, _ := r.staleness()
	select {
	case <-r.done:
		return false
	default:
		return staleness < readableLimit && r.complete.readable() && !r.muted.Load() && !r.vetter.Unfit() && !r.extensions.Lacking()
	}
}

func (r *replica) Lapses() uint64 { return r.complete.lapses() }

func (r *replica) Lag() time.Duration { return r.complete.lag() }

func (r *replica) staleness() (_ time.Duration, known bool) {
	r.mu.Lock()
	freshAt := r.freshAt
	r.mu.Unlock()
	if freshAt == (instant{}) {
		return never, false
	}
	return freshAt.age(), true
}

func (r *replica) Durable() wal.LSN {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.durable
}

func (r *replica) Replayed() wal.LSN {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.replayed
}

func (r *replica) Await(ctx context.Context, lsn wal.LSN) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	var err error
	for r.replayed < lsn && err == nil {
		advanced := r.advanced
		r.mu.Unlock()
		select {
		case <-advanced:
		case <-r.done:
			err = duty.ErrEnded
		case <-ctx.Done():
			err = ctx.Err()
		}
		r.mu.Lock()
	}
	return err
}

// expect takes the primary's answer to a question asked at some instant.
func (r *replica) expect(answer expectation) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.durable = max(r.durable, answer.durable)
	if len(r.expected) == maxExpected {
		r.expected = r.expected[:maxExpected-1]
	}
	r.expected = append(r.expected, answer)
	if r.meet(); len(r.expected) > 1 { // the last is often on its way
		chans.Signal(r.wake)
	}
}

// meet counts no copy as fresh before it has replayed all that an earlier run of PostgreSQL may have shown.
func (r *replica) meet() {
	for len(r.expected) > 0 && max(r.expected[0].durable, r.settled) <= r.replayed {
		if r.freshAt == (instant{}) {
			chans.Signal(r.wake) // for poll to announce it
		}
		r.freshAt = r.expected[0].asked
		r.complete.raise(r.expected[0])
		r.expected = slices.Delete(r.expected, 0, 1)
	}
}

// poll asks PostgreSQL how far it has replayed, while anyone needs to know. It
// calls becameFresh the first time that the copy is.
func (r *replica) poll(ctx context.Context, server *postgres.Server, becameFresh func()) {
	if server.Ready(ctx) != nil {
		return
	}
	announce := sync.OnceFunc(becameFresh)
	var last wal.LSN
	var blockers suspects
	for moved := time.Now(); ctx.Err() == nil; {
		replayed, _ := server.Replayed(ctx) // a failed query shows as no progress
		r.answered.Store(true)
		behind := r.record(replayed)
		if _, known := r.staleness(); known {
			announce()
		}
		var later <-chan time.Time
		switch {
		case replayed > last || !behind:
			last, moved, blockers = max(last, replayed), time.Now(), suspects{}
		case time.Since(moved) > blockedAfter:
			moved, _ = time.Now(), server.UnblockReplay(ctx)
			running, _ := server.Blockers(ctx) // a failed query proves nothing
			blockers.narrow(running, moved)
		}
		r.blocked.Store(blockers.lasted(moved) >= deafAfter)
		if behind {
			later = time.After(pollPause)
		}
		select {
		case <-later:
		case <-r.wake:
		case <-ctx.Done():
		}
	}
}

// suspects are the statements that have run each time that replay was seen to wait.
type suspects struct {
	statements []string
	since      time.Time
}

func (s *suspects) narrow(running []string, now time.Time) {
	s.statements = slices.DeleteFunc(s.statements, func(statement string) bool { return !slices.Contains(running, statement) })
	if len(s.statements) == 0 {
		s.statements, s.since = running, now
	}
}

func (s *suspects) lasted(now time.Time) time.Duration {
	if len(s.statements) == 0 {
		return 0
	}
	return now.Sub(s.since)
}

// hear takes the walreceiver's report. Until PostgreSQL has answered a query, it
// may not be consistent, and what it has replayed says nothing of its data.
func (r *replica) hear(replayed wal.LSN) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.replayed != 0 {
		r.advance(replayed)
	}
}

func (r *replica) record(replayed wal.LSN) (behind bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.advance(replayed)
	return len(r.expected) > 0
}

func (r *replica) advance(replayed wal.LSN) {
	if replayed > r.replayed {
		close(r.advanced)
		r.replayed, r.advanced = replayed, make(chan struct{})
		r.meet()
	}
}
