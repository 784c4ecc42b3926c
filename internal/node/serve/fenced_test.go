package serve_test

import (
	"errors"
	"testing"

	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

// A fenced primary knows only that its gate stays shut.
func TestAFencedPrimaryGivesAWriterNoRows(t *testing.T) {
	n := startNode(t, 2)
	x := n.begin(block)
	x.do(wire.Stay, increment(1))
	n.seat.shutGate()
	rows := x.do(wire.Stay, query("SELECT n FROM t WHERE k = 2")).rows
	knownbug.Expect(t, "fenced-writer-reads-stale-rows", terse.Choose(len(rows) > 0, errors.New("it gave a row"), nil), "gave a row")
}
