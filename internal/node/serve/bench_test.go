package serve_test

import (
	"testing"

	"zoneproof/internal/wire"
)

// These leave out the gate and the network, and include the test's own router.
func benchmark(b *testing.B, steps []wire.Step) {
	n := startNode(b, 8)
	n.seat.free = true
	b.ReportAllocs()
	for b.Loop() {
		n.must(steps)
	}
}

func BenchmarkPointRead(b *testing.B) { benchmark(b, prepared("SELECT n FROM t WHERE k = $1", "1")) }
func BenchmarkCommit(b *testing.B)    { benchmark(b, increment(1)) }
