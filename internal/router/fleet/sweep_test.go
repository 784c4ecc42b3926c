package fleet

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/owners"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

// A prune removes whatever lies in its range and is not in its list, so no hash may be left out of that.
func TestRangesOfASweepLeaveNoGapAndHoldTheirHashes(t *testing.T) {
	const shards = 5
	cluster := &topology.Topology{Shards: make([]topology.Shard, shards)}
	hashes := []uint64{0, math.MaxUint64}
	for i := range shards {
		cluster.Shards[i].Start = topology.EvenStart(i, shards)
		hashes = append(hashes, cluster.Shards[i].Start, cluster.Shards[i].Start-1)
	}
	for random := rand.New(rand.NewPCG(1, 2)); len(hashes) < 3*wire.MaxEntries; {
		hashes = append(hashes, random.Uint64()/2)
	}
	hashes = slices.Compact(slices.Sorted(slices.Values(hashes)))
	m := owners.Founding(cluster)
	for _, some := range [][]uint64{hashes, hashes[500:1500], hashes[:1]} {
		whole, got := owners.Range{First: some[0], Last: some[len(some)-1]}, []uint64{}
		next := whole.First
		cutUp(m, whole, some, func(owner int, part owners.Range, own []uint64) {
			require.Equal(t, next, part.First)
			require.Equal(t, []int{owner, owner}, []int{m.ShardOf(part.First), m.ShardOf(part.Last)})
			require.LessOrEqual(t, len(own), wire.MaxEntries)
			require.False(t, slices.ContainsFunc(own, func(hash uint64) bool { return hash < part.First || hash > part.Last }))
			next, got = part.Last+1, append(got, own...)
		})
		require.Equal(t, whole.Last+1, next)
		require.Equal(t, some, got)
	}
}
