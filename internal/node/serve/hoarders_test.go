package serve_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestAStalledReaderGivesUpItsRoomForALargeRow(t *testing.T) {
	n := startNode(t, 8)
	for range 2 { // these get no credit, so they keep all but 1 MiB of the room
		stalled := n.begin(func(open *wire.Open) { open.IdleLockTimeout = time.Millisecond })
		within(t, stalled.send(wire.Commit, repeated(wire.MaxMessageBytes-backend.LargeBytes/2)).inbox)
	}
	// As a router does, it tries again if the room came too late.
	require.Eventually(t, func() bool {
		return len(within(t, n.begin(block).send(wire.Stay, repeated(2*backend.LargeBytes)).inbox).Data) > backend.LargeBytes
	}, patience, time.Millisecond)
}
