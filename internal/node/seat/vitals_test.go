package seat

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/gate"
)

// givesWay runs a busy gate for a minute. Each round takes some ticks on the
// primary's disk, and then some more on the quicker replica's.
func givesWay(primary, replica int) bool {
	var v vitals
	for tick := range 1200 {
		v.tick(gate.Progress{Begun: uint64(tick/primary + 1), Passed: uint64(max(tick-replica, 0) / primary), Measuring: true})
		if v.stalled() {
			return true
		}
	}
	return false
}

func TestAPrimaryIsStalledOnlyByItsOwnDisk(t *testing.T) {
	require.False(t, givesWay(1, 0), "healthy")
	require.False(t, givesWay(3, 0), "a slow disk that still serves")
	require.False(t, givesWay(9, 9), "every disk crawls")
	require.False(t, givesWay(1, 1000), "the replicas have stopped")
	require.True(t, givesWay(1000, 1000), "its disk has stopped")
}
