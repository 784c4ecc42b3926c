package serve_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/footprint"
	"zoneproof/internal/wire"
)

// The next primary would take the part for an orphan, while its router still waited for another shard.
func TestADrainWaitsForAPartThatItsRouterStillSpeaksFor(t *testing.T) {
	n := startNode(t, 2)
	writer := n.begin(block)
	writer.gid = wire.NewGID(1, &footprint.Everything)
	writer.do(wire.Prepare, increment(1))
	drained := make(chan error, 1)
	go func() {
		_, err := n.server.Drain(t.Context())
		drained <- err
	}()
	n.awaitStatus(func(s wire.Status) bool { return s.Handover })
	for range 5 {
		n.call(wire.Call{Waiting: &wire.Waiting{Stream: writer.id, Waiter: wire.Waiter{Name: 1}}})
		time.Sleep(100 * time.Millisecond)
	}
	require.Empty(t, drained)
	n.call(wire.Call{Finish: &wire.Decision{GID: writer.gid, Commit: true}})
	require.NoError(t, within(t, drained))
}

// Its commit would reach no successor, so the seat would have to rewind.
func TestNoEntryIsWrittenAfterADrain(t *testing.T) {
	n := startNode(t, 2)
	resume, err := n.server.Drain(t.Context())
	require.NoError(t, err)
	defer resume()
	added := n.startCall(wire.Call{AddEntries: &wire.AddEntries{Entries: make([]wire.Entry, 1)}})
	requireSilence(t, added)
	resume()
	require.False(t, within(t, added).Unavailable)
}

func TestADrainEndsOnceTheOpenTransactionsAreAborted(t *testing.T) {
	n := startNode(t, 2)
	idle, waiting := n.begin(block), n.begin(block)
	idle.do(wire.Stay, increment(1))
	waiting.send(wire.Commit, increment(1))
	drained := make(chan error, 1)
	go func() {
		resume, err := n.server.Drain(t.Context())
		if err == nil {
			resume()
		}
		drained <- err
	}()
	n.awaitStatus(func(s wire.Status) bool { return s.Handover })
	requireSilence(t, drained)
	n.server.AbortAll()
	require.NoError(t, within(t, drained))
	idle.expect(wire.Aborted)
}
