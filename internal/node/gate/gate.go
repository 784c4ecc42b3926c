package gate

import (
	"context"
	"slices"
	"sync"
	"time"

	"zoneproof/internal/batch"
	"zoneproof/internal/election"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/wal"
)

// Measure returns a Round's Reach and Barrier, once that much is flushed here.
type Measure func() (reach wal.LSN, barrier bool, err error)

// Commits wait for a round, so a small crowd is served as fast as the disk allows.
const smallCrowd, fullRound = 8, 48

type waiter struct {
	round   uint64
	release func(wal.LSN, error)
}

// Gate belongs to one epoch and one run of PostgreSQL.
type Gate struct {
	probe func(number uint64)
	full  chan struct{}
	wake  chan struct{}

	// releasing is held while waiters are called, which keeps them in order.
	releasing sync.Mutex
	due       []waiter

	mu       sync.Mutex
	tally    Tally
	waiters  []waiter
	begun    uint64 // rounds
	gathered int    // waiters for the next round
	quorum   int    // and how many of them end the gathering
	crowd    batch.Crowd
	// probed is the number of the latest probe. It rises with each round, and is never ahead of the boot clock.
	probed uint64
	// granted is the end of the last long lease.
	granted    duty.Moment
	confirming confirmations
	probing    probeTimer
	// news, unless it is nil, has those who wait for a lease.
	news chan struct{}
	// timed is a round that began at timedAt and has not passed, or zero.
	timed     uint64
	timedAt   time.Time
	measuring bool
	expired   uint64 // waiters of rounds up to this one have waited too long
	ended     bool
	hurried   bool
}

// New makes a gate, through which nothing passes until Run. Probe asks the
// replicas to confirm the epoch, and must not block.
func New(probe func(number uint64)) *Gate {
	return &Gate{probe: probe, crowd: batch.Crowd{Few: smallCrowd, Full: fullRound}, wake: make(chan struct{}, 1), full: make(chan struct{}, 1)}
}

// Pass implements duty.Primary.
func (g *Gate) Pass(release func(durable wal.LSN, err error)) {
	g.mu.Lock()
	if g.ended {
		g.mu.Unlock()
		release(0, duty.ErrEnded)
		return
	}
	g.waiters = append(g.waiters, waiter{round: g.begun + 1, release: release})
	g.crowd.See(len(g.waiters))
	// Neither blocks, since Run empties both before it begins the next round.
	switch g.gathered++; g.gathered {
	case 1:
		g.wake <- struct{}{}
	case g.quorum:
		g.full <- struct{}{}
	}
	g.mu.Unlock()
}

// Run makes rounds while there are waiters. When ctx ends or PostgreSQL fails,
// it fails every waiter, and all that come later.
func (g *Gate) Run(ctx context.Context, measure Measure) error {
	defer g.update(false, func() { g.ended = true })
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-g.wake:
		case <-ctx.Done():
			return ctx.Err()
		}
		round, next := g.begin()
		var err error
		if round.Reach, round.Barrier, err = measure(); err != nil {
			return err
		}
		if !round.Barrier {
			g.probe(round.Probe)
		}
		g.update(false, func() {
			g.measuring = false
			g.tally.Add(round)
		})
		if next.Quorum > 1 {
			timer.Reset(next.Patience)
			select {
			case <-timer.C:
			case <-g.full:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}

func (g *Gate) begin() (Round, batch.Gathering) {
	g.mu.Lock()
	defer g.mu.Unlock()
	select {
	case <-g.full:
	default:
	}
	next := g.crowd.Next()
	if g.hurried {
		next = batch.Gathering{}
	}
	if g.begun++; g.timed == 0 {
		g.timed, g.timedAt = g.begun, time.Now()
	}
	g.gathered, g.quorum, g.measuring = 0, next.Quorum, true
	g.probed++
	return Round{Number: g.begun, Probe: g.probed}, next
}

// Acknowledge takes a replica's ack, and releases the waiters that it covers.
func (g *Gate) Acknowledge(from election.Seat, ack Ack) {
	g.update(false, func() {
		if !g.ended {
			g.tally.Acknowledge(from, ack)
			g.probing.answered(g.tally.confirmed)
			g.granted = max(g.granted, duty.Moment(ack.Granted))
		}
	})
}

// Hurry stops rounds from waiting for a crowd, or lets them again. None will come while transactions are held.
func (g *Gate) Hurry(hurried bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.hurried = hurried
}

// Expire fails the waiters of every round that has begun, and all who wait for a confirmation. The gate goes on.
func (g *Gate) Expire() { g.update(true, func() { g.expired = g.begun }) }

func (g *Gate) update(expire bool, change func()) {
	g.releasing.Lock()
	defer g.releasing.Unlock()
	g.mu.Lock()
	change()
	if g.news != nil {
		close(g.news)
		g.news = nil
	}
	passed, durable := g.tally.Passed()
	if g.timed != 0 && passed >= g.timed {
		g.timed = 0
		g.crowd.Took(time.Since(g.timedAt))
	}
	if g.ended {
		g.expired = g.begun + 1
	}
	count := 0
	for count < len(g.waiters) && g.waiters[count].round <= max(passed, g.expired) {
		count++
	}
	g.due = append(g.confirming.leaving(g.due[:0], &g.tally, expire || g.ended), g.waiters[:count]...)
	g.waiters = slices.Delete(g.waiters, 0, count)
	probe := g.nextConfirmation()
	g.mu.Unlock()
	g.send(probe)
	for _, w := range g.due {
		if w.round <= passed {
			w.release(durable, nil)
		} else {
			w.release(0, duty.ErrEnded)
		}
	}
	clear(g.due)
}

// Progress is how far a gate has come.
type Progress struct {
	Begun, Passed uint64
	// Probed is the number of the latest probe, which may be sent again.
	Probed uint64
	// Asked counts the tickets.
	Asked uint64
	// Unconfirmed says that some ticket waits for a probe's answer.
	Unconfirmed bool
	// Measuring says that round Begun is waiting for PostgreSQL.
	Measuring bool
	// Durable covers all that the gate has released.
	Durable wal.LSN
	// Acknowledged is the furthest that a replica has flushed.
	Acknowledged wal.LSN
}

// Progress returns the gate's counts, from which its owner can tell a stall.
func (g *Gate) Progress() Progress {
	g.mu.Lock()
	defer g.mu.Unlock()
	passed, durable := g.tally.Passed()
	return Progress{
		Begun: g.begun, Passed: passed, Probed: g.probed, Asked: g.confirming.asked, Unconfirmed: g.unconfirmed(),
		Measuring: g.measuring, Durable: durable, Acknowledged: g.tally.acknowledged,
	}
}

// Everywhere is a position that all three seats hold.
func (g *Gate) Everywhere() wal.LSN {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.tally.Everywhere()
}
