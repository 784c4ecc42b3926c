package seat

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/election"
)

func TestARewindIsAwaitedOnlyByALeaderThatHasNeverHadAReplica(t *testing.T) {
	const leader, third = 1, 2
	s := &Seat{machine: election.New(election.Config{Run: 1})}
	s.output.Task = election.Task{Kind: election.Rewind, Leader: leader}
	require.False(t, s.IsAwaited(), "the third seat may yet follow")
	s.machine.Disconnected(third)
	require.True(t, s.IsAwaited())
	s.conditions.take(&heartbeat{Message: election.Message{From: leader}, Durable: 1})
	require.False(t, s.IsAwaited())
}
