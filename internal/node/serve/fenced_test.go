package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

// A fenced primary knows only that no replica answers.
func TestAFencedPrimaryGivesAWriterNoRows(t *testing.T) {
	n := startNode(t, 4)
	readers := map[string]*txn{"SELECT n FROM t WHERE k = 2": n.begin(block), manyRows: n.begin(block)}
	key := 0
	for _, x := range readers {
		key++
		x.do(wire.Stay, increment(key))
	}
	n.seat.shutGate()
	n.seat.fenced.Store(true)
	for sql, x := range readers {
		requireSilence(t, x.send(wire.Stay, query(sql)).inbox)
	}
	n.seat.become(wire.Joining)
	for _, x := range readers {
		require.Empty(t, x.expect(wire.Aborted).Data)
	}
}
