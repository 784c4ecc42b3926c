package txn

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/emulate/advisory"
	"zoneproof/internal/router/txn/presence"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

const (
	// CodeDeadlock is the SQLSTATE of a deadlock's victim.
	CodeDeadlock = "40P01"
	// A waiting transaction looks for a deadlock after each lockInterval, or sooner
	// if its parts would otherwise be taken for idle.
	lockInterval    = 500 * time.Millisecond
	minLockInterval = 20 * time.Millisecond
	// preparingInterval is well within the time for which a node keeps a prepared part with no word of it.
	preparingInterval = 250 * time.Millisecond
)

var errDeadlock = &pgconn.PgError{
	Code: CodeDeadlock, Message: "deadlock detected",
	Detail: "Transactions waited for each other's locks on several shards.", Hint: "Retry the transaction.",
}

// listen is Receive on one of the session's streams. No search can follow a wait
// on a replica, so during one the other parts count as idle, which breaks any cycle.
func (x *exchange) listen(ctx context.Context, stream Stream) (reply wire.Reply, _ error) {
	defer func() { x.co.noteProgress(reply.Outcome == wire.More) }()
	if !stream.OnReplica() {
		defer x.co.watchWait(stream)()
	}
	return x.receiveCold(ctx, stream)
}

// watchLocks surrounds a wait for one of the transaction's parts.
func (x *exchange) watchLocks() (stop func()) {
	end := x.co.watchWait(nil)
	return func() {
		end()
		x.co.noteProgress(false)
	}
}

// watchWait surrounds a wait for a stream, which need not be one of the transaction's.
// It cancels the running statement if that must give way in a deadlock.
func (co *Coordinator) watchWait(awaited Stream) (stop func()) {
	if co.preparing {
		return func() {}
	}
	return co.watchEvery(lockInterval, awaited)
}

// watchPrepares is one watchWait for all the waits of a commit across shards. It goes on speaking for the
// parts that are prepared, so they are not taken for orphans, and a cycle through them is found.
func (co *Coordinator) watchPrepares() (stop func()) {
	co.preparing = true
	end := co.watchEvery(preparingInterval, nil)
	return func() {
		co.preparing = false
		end()
	}
}

// streamsBeside returns an awaited stream, if there is one, and all the session's others on primaries.
func (s *State) streamsBeside(awaited Stream) (streams []Stream) {
	add := func(p *part) {
		if p != nil && p.stream != nil && p.stream != awaited && !p.stream.OnReplica() {
			streams = append(streams, p.stream)
		}
	}
	for _, p := range s.Tx.parts {
		add(p)
	}
	add(s.lockPart())
	// Other sessions leave a cycle to its highest name, so a stream that may have one must go on searching.
	if awaited != nil && (len(streams) > 0 || slices.Contains(s.watched, awaited)) {
		streams = append(streams, awaited)
	}
	s.watched = streams
	return streams
}

// intervalWithin shortens an interval until it fits several times into a limit of idleness.
func intervalWithin(interval, limit time.Duration) time.Duration {
	if limit > 0 {
		return min(interval, max(limit/4, minLockInterval))
	}
	return interval
}

func (co *Coordinator) watchEvery(interval time.Duration, awaited Stream) (stop func()) {
	parts := co.streamsBeside(awaited)
	if len(parts) == 0 {
		return func() {}
	}
	interval = intervalWithin(interval, co.Settings().IdleLockTimeout)
	ctx, end := context.WithCancel(context.Background())
	cancel := co.Interrupt.cancel
	// Dynamic SQL can wait for its own session only by asking for a lock that this holds, and would again.
	ifAlone := terse.Choose(co.Tx.Dynamic.Shown() && co.Locks.Held(), advisory.ErrBothKinds, errDeadlock)
	timer := time.AfterFunc(interval, func() {
		if members := co.fleet.AwaitDeadlock(ctx, parts, interval); members > 0 && ctx.Err() == nil {
			cancel(terse.Choose(members == 1, ifAlone, errDeadlock))
		}
	})
	return func() {
		timer.Stop()
		end()
	}
}

// noteProgress follows each reply from a shard. Long says that more of its result is to come, which a client may take slowly.
func (s *State) noteProgress(long bool) {
	if parts := s.Tx.parts; long || len(parts) != 1 || parts[0].open.IdleLockTimeout == 0 { // or else its node sees it all
		s.NoteInput()
	}
}

// NoteInput follows data from the client that no shard may get for a while.
func (s *State) NoteInput() {
	limit := s.Settings().IdleLockTimeout
	if limit == 0 || s.Tx.Untouched() {
		return
	}
	if s.teller == nil {
		s.teller = presence.NewTeller(s.line)
	}
	s.peer.Teller = s.teller
	s.teller.Progress(s.Tx.streams, limit, intervalWithin(lockInterval, limit))
}

func (tx *transaction) streams(yield func(presence.Stream) bool) {
	for _, p := range tx.parts {
		if p.stream != nil && !yield(p.stream) {
			return
		}
	}
}
