// Package duty is the seam between a node's two halves: the seat, which
// replicates and elects, and the server, which runs routers' requests.
package duty

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"zoneproof/internal/pulse"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// ErrEnded says that the epoch, or the run of PostgreSQL, is over for this node.
var ErrEnded = errors.New("this node no longer leads the epoch")

// Seat is what the server needs of the seat.
type Seat interface {
	// Current returns what the node may do now, and a channel that is closed
	// when that changes. It is cheap enough to call for every request.
	Current() (*Duty, <-chan struct{})
	Report() wire.Report
	Vouch(ctx context.Context, call wire.Vouch) error
	// CheckLog says whether the seat leads, and holds what a router has seen. A primary that doesn't is off duty by then. It doesn't block.
	CheckLog(seen wire.Sighting) (own wire.Sighting, holds bool)
	// Switchover checkpoints, calls drain, stops PostgreSQL and resigns.
	Switchover(ctx context.Context, request wire.Switchover, drain Drain) error
}

// Drain holds new transactions and waits for the open ones to pass the gate.
// If ctx ends first it lifts the hold and fails. Otherwise resume lifts it.
type Drain func(ctx context.Context) (resume func(), err error)

// Duty is one unchanging view of the seat.
type Duty struct {
	// Status has all but Catalog, Topology and Orphans, which others fill in.
	Status wire.Status
	// Postgres ends with this run of PostgreSQL, and is nil while none accepts
	// connections. Backends survive a promotion, and nothing else.
	Postgres context.Context
	// At most one of these is set.
	Primary Primary
	Replica Replica
	// Log shows each record before that one's gate passes it.
	Log *wal.Tap
}

// Moment is a reading of the boot clock, which counts on while a process is stopped or its machine suspended.
type Moment time.Duration

// Now reads that clock.
func Now() Moment { return Moment(pulse.Clock(unix.CLOCK_BOOTTIME)) }

// Ticket stands for a moment in one Primary's epoch. It is never zero.
type Ticket uint64

// Primary is the right to serve one established epoch.
type Primary interface {
	Epoch() wal.Epoch
	// Done is closed when the right ends.
	Done() <-chan struct{}
	// Pass is the gate (rule 1). Call it after reading bytes from PostgreSQL, and
	// release them when it calls back with no error. It calls back once, from
	// another goroutine or at once, and in the order of the calls; the callback
	// must not block. The only error is ErrEnded, which it also gives when no
	// replica has answered for seconds, although the epoch may go on.
	Pass(release func(durable wal.LSN, err error))
	// Ask has a replica confirm the epoch, and doesn't block.
	Ask() Ticket
	// Confirm is Pass for bytes that show only what has passed, and whose request came before their ticket was asked
	// for. If behind is set, they may also show what is at the gate now. It begins no round, and calls back no later than any later Pass.
	Confirm(ticket Ticket, behind bool, release func(durable wal.LSN, err error))
	// Led reports whether its lease shows that no later epoch had served anyone by a past moment.
	// It may block for a round trip to a replica, or for half a second if none answers.
	Led(at Moment) bool
	// Leads reports whether no later epoch had served anyone by the time of the call. It blocks as Led may, and trusts no clock.
	Leads() bool
	// Throttle is how long writes must gather before they are let in, while replicas
	// or the change log lag. It is zero otherwise.
	Throttle() time.Duration
	// Durable is a position that two zones hold.
	Durable() wal.LSN
	// Everywhere is one that all three do.
	Everywhere() wal.LSN
	// TellReplicas takes the age of the oldest commit across shards that they may not see
	// at that position. Until it is called, they take that for unknown.
	TellReplicas(unsettled func() time.Duration)
	// Readable is as a replica's, for a read that began on one, and so waits for no such commit.
	Readable() bool
	// Messages reads the WAL from a past durable position up to another, and
	// yields the transactional logical messages with the given prefix. It fails
	// if any of that WAL is gone.
	Messages(ctx context.Context, from, to wal.LSN, prefix string, yield func(wal.Message)) error
	// Shown is [wal.Dir.Shown].
	Shown(ctx context.Context, from, to wal.LSN, snapshot wal.Snapshot) (wal.LSN, error)
	// Tangled is [wal.Dir.Tangled].
	Tangled(ctx context.Context, from, to wal.LSN, xid uint32) (bool, error)
}

// Replica is the right to serve reads of one primary's history (rule 3).
type Replica interface {
	// Done is closed when the right ends: before the node takes WAL from another
	// primary, and before it is promoted.
	Done() <-chan struct{}
	// Readable says that the right still holds and that the copy is under 4 s
	// stale, also by what other shards show. Check it before each statement, and again before releasing bytes.
	Readable() bool
	// Lapses counts the times that the copy has become too stale.
	Lapses() uint64
	// Lag is how stale it is by what other shards show. It counts only while the copy is Readable.
	Lag() time.Duration
	// Durable is the last position that the primary said two zones hold.
	Durable() wal.LSN
	// Pass is like a primary's. It calls back once no fault can lose what PostgreSQL may have
	// shown by now, with a position that covers that. Its error may also mean a slow disk.
	Pass(release func(shown wal.LSN, err error))
	// Replayed is a position up to which every later snapshot has all commits.
	Replayed() wal.LSN
	// Await waits until the copy has replayed up to lsn.
	Await(ctx context.Context, lsn wal.LSN) error
}

// Gate is that of a Primary or a Replica.
type Gate interface {
	Pass(release func(wal.LSN, error))
}

// Wait passes a gate and blocks until then.
func Wait(ctx context.Context, gate Gate) (wal.LSN, error) {
	type verdict struct {
		durable wal.LSN
		err     error
	}
	passed := make(chan verdict, 1)
	gate.Pass(func(durable wal.LSN, err error) { passed <- verdict{durable, err} })
	select {
	case v := <-passed:
		return v.durable, v.err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}
