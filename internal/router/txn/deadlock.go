package txn

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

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

// listen is Receive on one of the transaction's streams. No search can follow a wait
// on a replica, so during one the other parts count as idle, which breaks any cycle.
func (co *Coordinator) listen(ctx context.Context, stream Stream) (wire.Reply, error) {
	if len(co.Tx.parts) > 1 && !stream.OnReplica() {
		defer co.watchLocks()()
	}
	return stream.Receive(ctx)
}

// watchLocks cancels the running statement if it must give way in a deadlock, until stop is called.
func (co *Coordinator) watchLocks() (stop func()) {
	if co.preparing {
		return func() {}
	}
	return co.watchEvery(lockInterval)
}

// watchPrepares is one watchLocks for all the waits of a commit across shards. It goes on speaking for the
// parts that are prepared, so they are not taken for orphans, and a cycle through them is found.
func (co *Coordinator) watchPrepares() (stop func()) {
	co.preparing = true
	end := co.watchEvery(preparingInterval)
	return func() {
		co.preparing = false
		end()
	}
}

func (co *Coordinator) watchEvery(interval time.Duration) (stop func()) {
	parts := make([]Stream, 0, len(co.Tx.parts))
	for _, p := range co.Tx.parts {
		if p.stream != nil && !p.stream.OnReplica() {
			parts = append(parts, p.stream)
		}
	}
	if len(parts) < 2 && !co.preparing {
		return func() {}
	}
	if limit := co.settings.current.IdleLockTimeout; limit > 0 {
		interval = min(interval, max(limit/4, minLockInterval))
	}
	ctx, end := context.WithCancel(context.Background())
	cancel := co.Interrupt.cancel
	timer := time.AfterFunc(interval, func() {
		if co.fleet.AwaitDeadlock(ctx, parts, interval) && ctx.Err() == nil {
			cancel(errDeadlock)
		}
	})
	return func() {
		timer.Stop()
		end()
	}
}
