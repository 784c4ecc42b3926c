package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

// pause sends an UPDATE of both rows, and waits until it has paused.
func (x *txn) pause() {
	x.tb.Helper()
	steps := flagged(wire.Writes, query("UPDATE t SET n = n + 1 WHERE (SELECT zoneproof.pause()) RETURNING k"))
	x.conn.Send(wire.KindRequest, wire.Request{Stream: x.id, Catalog: x.catalog, Steps: steps, Cut: &wire.Cut{Pause: true}})
	require.True(x.tb, within(x.tb, x.inbox).Standing.Paused)
}

func TestALateResumeEndsNoLaterPause(t *testing.T) {
	n := startNode(t, 2)
	x := n.begin(block)
	x.do(wire.Stay, flagged(wire.NoSnapshot, query("SAVEPOINT s")))
	x.pause()
	x.cancel(false).expectError("57014")
	x.conn.Send(wire.KindResume, wire.Resume{Stream: x.id, Skip: true}) // it crossed that answer
	x.do(wire.Stay, flagged(wire.NoSnapshot, query("ROLLBACK TO s")))

	x.pause()
	requireSilence(t, x.inbox)
	x.conn.Send(wire.KindResume, wire.Resume{Stream: x.id})
	require.ElementsMatch(t, []string{"1", "2"}, x.expect(wire.Done).rows)
}
