package serve

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/wire"
)

// lullPatience bounds the wait for a call that is stuck, which may cost a rewind but must not put a failover off.
const lullPatience = 20 * time.Millisecond

// lull delays the calls that write for other shards' sake, from the end of a drain until its handover.
// WAL that PostgreSQL writes just before it is killed reaches no successor, and so costs this seat a rewind.
type lull struct {
	held    sync.RWMutex
	writing atomic.Int32
}

func writesUnasked(call *wire.Call) bool {
	return call.AddEntries != nil || call.ListOutbox != nil || call.Deliver != nil ||
		call.PruneEntries != nil || call.CatchUp != nil || call.Forget != nil || call.LearnMap != nil ||
		call.TrustMap != nil || call.ExpectSteps != nil
}

// enter waits until there is no lull.
func (l *lull) enter() (leave func()) {
	l.held.RLock()
	defer l.held.RUnlock()
	l.writing.Add(1)
	return func() { l.writing.Add(-1) }
}

// begin passes the gate, and outlasts the calls that have entered.
func (l *lull) begin(ctx context.Context, gate duty.Gate) (end func(), _ error) {
	l.held.Lock()
	if _, err := duty.Wait(ctx, gate); err != nil {
		l.held.Unlock()
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, lullPatience)
	defer cancel()
	_ = pollWhile(ctx, func() bool { return l.writing.Load() > 0 }) // see lullPatience
	return sync.OnceFunc(l.held.Unlock), nil
}
