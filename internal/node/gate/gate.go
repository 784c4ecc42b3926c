package gate

import (
	"context"
	"slices"
	"sync"
	"time"

	"zoneproof/internal/election"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/wal"
)

// Measure returns a Round's Reach and Barrier, once that much is flushed here.
type Measure func() (reach wal.LSN, barrier bool, err error)

type waiter struct {
	round   uint64
	release func(wal.LSN, error)
}

// Gate belongs to one epoch and one run of PostgreSQL.
type Gate struct {
	probe func(round uint64)
	pause func() time.Duration
	wake  chan struct{}

	// releasing is held while waiters are called, which keeps them in order.
	releasing sync.Mutex
	due       []waiter

	mu        sync.Mutex
	ledger    Ledger
	waiters   []waiter
	begun     uint64 // rounds
	measuring bool
	expired   uint64 // waiters of rounds up to this one have waited too long
	ended     bool
}

// New makes a gate, through which nothing passes until Run. Probe asks the
// replicas to confirm the epoch, and must not block. Pause gives the time to
// leave between rounds.
func New(probe func(round uint64), pause func() time.Duration) *Gate {
	return &Gate{probe: probe, pause: pause, wake: make(chan struct{}, 1)}
}

// Pass implements duty.Primary.
func (g *Gate) Pass(release func(durable wal.LSN, err error)) {
	g.mu.Lock()
	if g.ended {
		g.mu.Unlock()
		release(0, duty.ErrEnded)
		return
	}
	round := g.begun + 1
	first := len(g.waiters) == 0 || g.waiters[len(g.waiters)-1].round != round
	g.waiters = append(g.waiters, waiter{round: round, release: release})
	g.mu.Unlock()
	if first {
		g.wake <- struct{}{} // never blocks: Run takes each round's signal before it begins that round
	}
}

// Run makes rounds while there are waiters. When ctx ends or PostgreSQL fails,
// it fails every waiter, and all that come later.
func (g *Gate) Run(ctx context.Context, measure Measure) error {
	defer g.update(func() { g.ended = true })
	for {
		select {
		case <-g.wake:
		case <-ctx.Done():
			return ctx.Err()
		}
		g.mu.Lock()
		g.begun++
		round := Round{Number: g.begun}
		g.measuring = true
		g.mu.Unlock()

		var err error
		if round.Reach, round.Barrier, err = measure(); err != nil {
			return err
		}
		if !round.Barrier {
			g.probe(round.Number)
		}
		g.update(func() {
			g.measuring = false
			g.ledger.Add(round)
		})
		time.Sleep(g.pause())
	}
}

// Acknowledge takes a replica's ack, and releases the waiters that it covers.
func (g *Gate) Acknowledge(from election.Seat, ack Ack) {
	g.update(func() {
		if !g.ended {
			g.ledger.Acknowledge(from, ack)
		}
	})
}

// Expire fails the waiters of every round that has begun. The gate goes on.
func (g *Gate) Expire() { g.update(func() { g.expired = g.begun }) }

func (g *Gate) update(change func()) {
	g.releasing.Lock()
	defer g.releasing.Unlock()
	g.mu.Lock()
	change()
	passed, durable := g.ledger.Passed()
	if g.ended {
		g.expired = g.begun + 1
	}
	count := 0
	for count < len(g.waiters) && g.waiters[count].round <= max(passed, g.expired) {
		count++
	}
	if count > 0 {
		g.due = append(g.due[:0], g.waiters[:count]...)
		g.waiters = slices.Delete(g.waiters, 0, count)
	}
	g.mu.Unlock()
	for _, w := range g.due[:count] {
		if w.round <= passed {
			w.release(durable, nil)
		} else {
			w.release(0, duty.ErrEnded)
		}
	}
	clear(g.due[:count])
}

// Progress is how far a gate has come.
type Progress struct {
	Begun, Passed uint64
	// Measuring says that round Begun is waiting for PostgreSQL.
	Measuring bool
	// Durable covers all that the gate has released.
	Durable wal.LSN
}

// Progress returns the gate's counts, from which its owner can tell a stall.
func (g *Gate) Progress() Progress {
	g.mu.Lock()
	defer g.mu.Unlock()
	passed, durable := g.ledger.Passed()
	return Progress{Begun: g.begun, Passed: passed, Measuring: g.measuring, Durable: durable}
}
