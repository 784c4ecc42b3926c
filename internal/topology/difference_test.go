package topology_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"zoneproof/internal/topology"
)

func TestADifferenceGivesTheLaterVersion(t *testing.T) {
	routers := rapid.SliceOf(rapid.Map(rapid.IntRange(0, 9), func(i int) topology.Router { return topology.Router{Address: fmt.Sprint("r:", i)} }))
	rapid.Check(t, func(t *rapid.T) {
		earlier := sample(3)
		earlier.Routers = routers.Draw(t, "earlier")
		later := earlier.Next()
		later.Routers, later.Policy.Paused = routers.Draw(t, "later"), rapid.Bool().Draw(t, "paused")
		later.Shards[rapid.IntRange(0, 2).Draw(t, "shard")].Seats[1].Incarnation++

		sent, err := json.Marshal(later.Since(earlier))
		require.NoError(t, err)
		var received topology.Difference
		require.NoError(t, json.Unmarshal(sent, &received))
		applied, err := received.Apply(earlier)
		require.NoError(t, err)
		require.Equal(t, later, applied)

		for i := range earlier.Shards {
			earlier.Shards[i].Seats[0].Incarnation++
		}
		_, err = received.Apply(earlier)
		require.ErrorContains(t, err, "does not fit")
	})
}

func TestMovingOneSeatOfTheLargestClusterIsASmallDifference(t *testing.T) {
	earlier := sample(topology.MaxShards)
	later := earlier.Next()
	later.Shards[2000].Seats[1].Incarnation++
	sent, err := json.Marshal(later.Since(earlier))
	require.NoError(t, err)
	require.Less(t, len(sent), 1000)
}
