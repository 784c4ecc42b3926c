package fleet

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// backoff is the wait after some failures in a row. It doubles up to the limit,
// and is cut by up to half so that those who failed together spread out.
func backoff(failures int, limit time.Duration) time.Duration {
	const first, maxDoublings = 4 * time.Millisecond, 16
	d := min(first<<min(failures, maxDoublings), limit)
	return d - rand.N(d/2)
}

// raise lifts a value, unless it is higher already.
func raise(value *atomic.Uint64, to uint64) {
	for {
		if old := value.Load(); old >= to || value.CompareAndSwap(old, to) {
			return
		}
	}
}
