package serve_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/serve/backend"
	"zoneproof/internal/wire"
)

func TestLeakedTransactionsLeaveABackendForOneStatement(t *testing.T) {
	const backends = 32
	n := startNode(t, backends)
	for range backends {
		n.begin(block).do(wire.Stay, query("SELECT 1"))
	}
	n.begin(block, func(open *wire.Open) { open.Patience = time.Millisecond }).send(wire.Stay, query("SELECT 1")).expect(wire.Overloaded)
	n.must(query("SELECT pg_catalog.pg_backend_pid()"))
}

// keepTalking keeps the node from taking its router for lost, while a busy machine finds memory for a large message.
func (n *node) keepTalking() {
	n.work.Go(func() {
		for chans.Sleep(n.ctx, 5*time.Millisecond) {
			n.conn.Send(wire.KindCredit, wire.Credit{})
		}
	})
}

func TestAStalledReaderGivesUpItsRoomForALargeRow(t *testing.T) {
	needsFullSpeed(t)
	n := startNode(t, 8)
	n.keepTalking()
	// Nobody will wait for a backend, for which a stalled reader would give way too.
	reader := n.begin(block)
	reader.do(wire.Stay, query("SELECT 1"))
	var stalled []*txn
	for range 2 {
		stalled = append(stalled, n.begin(block, func(open *wire.Open) { open.IdleLockTimeout = time.Millisecond }))
		stalled[len(stalled)-1].do(wire.Stay, query("SELECT 1"))
	}
	for _, x := range stalled { // these get no credit, so they keep all but 1 MiB of the room
		within(t, x.send(wire.Commit, repeated(wire.MaxMessageBytes-backend.LargeBytes/2)).inbox)
	}
	within(t, reader.send(wire.Stay, repeated(2*backend.LargeBytes)).inbox)
	// On a slow machine the room may come too late for that reader, but one of the others has given way.
	require.Eventually(t, func() bool { return len(stalled[0].inbox)+len(stalled[1].inbox) > 0 }, patience, time.Millisecond)
}
