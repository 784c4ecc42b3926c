package fleet

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// sleep waits for d or for wake, and reports whether ctx is still alive.
func sleep(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-wake:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// backoff is the wait after some failures in a row. It doubles up to the limit,
// and is cut by up to half so that those who failed together spread out.
func backoff(failures int, limit time.Duration) time.Duration {
	const first, maxDoublings = 4 * time.Millisecond, 16
	d := min(first<<min(failures, maxDoublings), limit)
	return d - rand.N(d/2)
}

// signal wakes the one reader of a channel with room for one value.
func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// raise lifts a value, unless it is higher already.
func raise(value *atomic.Uint64, to uint64) {
	for {
		if old := value.Load(); old >= to || value.CompareAndSwap(old, to) {
			return
		}
	}
}
