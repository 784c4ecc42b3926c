package devtest

import (
	"runtime"
	"testing"
)

// Places bounds the clusters that a package runs at once. On a starved machine
// nodes rightly suspect each other, and fail over in the middle of a test.
type Places chan struct{}

// OnePlaceFor gives a place for so many cores, and no fewer than least.
func OnePlaceFor(cores, least int) Places {
	return make(Places, max(runtime.GOMAXPROCS(0)/cores, least))
}

// Parallel is t.Parallel, and then waits for a place, which the test keeps to its end.
func (p Places) Parallel(t *testing.T) {
	t.Parallel()
	p <- struct{}{}
	t.Cleanup(func() { <-p })
}
