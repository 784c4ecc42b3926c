package wire

import (
	"time"

	"github.com/cespare/xxhash/v2"
)

// Retry tells a node that a transaction has just failed with 40001, so that its retry can keep its place in the
// queue, whichever router that comes through. It has no ID, and gets no answer.
type Retry struct {
	Opening Opening
	// Waited is the time since the failed transaction began.
	Waited time.Duration
}

// Opening is the same for transactions that begin with one statement on one key.
type Opening uint64

// OpeningOf takes a stream's key and its first steps. The text of a simple query has its values in it, so it doesn't count.
func OpeningOf(key uint64, steps []Step) Opening {
	for i := range steps {
		if steps[i].Op == Bind {
			return Opening(key + xxhash.Sum64String(steps[i].Gist()))
		}
	}
	return Opening(key)
}
