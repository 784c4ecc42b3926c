package host

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

// Three hosts that look at a shard at the same moment must not choose two seats.
func TestOneSeatAtMostIsSpareable(t *testing.T) {
	states := []wire.Report{
		{Role: wire.Primary}, {Role: wire.Replica, CaughtUp: true}, {Role: wire.Replica}, {Role: wire.Joining}, {Role: wire.Down},
	}
	names, n, allowed := &topology.Topology{Zones: [topology.Zones]string{"a", "b", "c"}}, len(states), 0
	for i := range n * n * n {
		seats := reports{states[i%n], states[i/n%n], states[i/n/n]}
		var pending [topology.Zones]bool
		var chosen []topology.Zone
		for zone := range topology.Zone(topology.Zones) {
			if spareable(names, 0, zone, seats, pending) == nil {
				chosen = append(chosen, zone)
				assert.NotEqual(t, wire.Primary, seats[zone].Role)
			}
			pending[zone] = true
		}
		assert.LessOrEqual(t, len(chosen), 1, fmt.Sprint(seats))
		allowed += len(chosen)
	}
	assert.Positive(t, allowed)
}

func TestAFullLogIsRotatedUnderItsWriter(t *testing.T) {
	at := homeOf(t.TempDir(), "node:0a")
	require.NoError(t, at.save(placement{}))
	log, err := at.openLog()
	require.NoError(t, err)
	require.NoError(t, log.Truncate(maxLogBytes))
	require.NoError(t, at.rotateLog())
	_, err = log.WriteString("next")
	require.NoError(t, err)
	require.NoError(t, log.Close())
	require.NoError(t, at.rotateLog())
	for name, size := range map[string]int64{logFile: 4, logFile + ".1": maxLogBytes} {
		info, err := os.Stat(at.path(name))
		require.NoError(t, err)
		assert.Equal(t, size, info.Size())
	}
}

func TestAPlacementIsSavedAgainAfterAFailure(t *testing.T) {
	s := &slot{home: homeOf(t.TempDir(), "node:0a")}
	require.NoError(t, os.MkdirAll(s.home.path(placementFile), 0o700)) // in the way
	require.Error(t, s.assign("10.0.0.1:7400", 2))
	require.NoError(t, os.Remove(s.home.path(placementFile)))
	require.NoError(t, s.assign("10.0.0.1:7400", 2))
	held, _ := s.home.placement("node:0a", "10.0.0.1")
	require.EqualValues(t, 2, held.Incarnation)
}
