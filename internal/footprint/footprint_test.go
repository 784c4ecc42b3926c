package footprint

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func of(hashes []uint64) (f Footprint) {
	for _, hash := range hashes {
		f.AddKey(hash)
	}
	return f
}

func TestSharedKeysAlwaysOverlap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys := rapid.SliceOfN(rapid.Uint64(), 0, 20)
		shared := rapid.Uint64().Draw(t, "shared")
		a, b := of(keys.Draw(t, "a")), of(slices.Concat(keys.Draw(t, "b"), []uint64{shared}))
		a.Add(new(of([]uint64{shared})))
		require.Equal(t, a, Parse(a.Text()))
		require.True(t, a.Overlaps(&b) && b.Overlaps(&a))
	})
}

func TestOtherKeysDoNotOverlap(t *testing.T) {
	a, b := of([]uint64{0, 1, 2, 100}), of([]uint64{101, 1<<64 - 1})
	for _, other := range []Footprint{b, Unsharded, SessionLocks, {}} {
		require.False(t, a.Overlaps(&other))
	}
	require.False(t, Everything.Overlaps(&Footprint{}))
	require.True(t, Everything.Overlaps(&Unsharded))
	require.Equal(t, Everything, Parse("not hex"))
}

func TestAShareHasEveryKeyOfItsShard(t *testing.T) {
	shardOf := func(hash uint64) int { return int(hash >> 62) }
	rapid.Check(t, func(t *rapid.T) {
		keys := rapid.SliceOfN(rapid.Uint64(), 1, 20)
		listed, named := keys.Draw(t, "listed"), keys.Draw(t, "named")
		var list List
		list.Add(new(of(named)), named[0])
		list.AddKeys(listed...)
		for _, hash := range slices.Concat(listed, named) {
			require.True(t, list.Shares(shardOf)[shardOf(hash)].Overlaps(new(of([]uint64{hash}))))
		}
	})
	var list List
	list.AddKeys(100, 1<<62+101)
	require.False(t, list.Shares(shardOf)[0].Overlaps(new(of([]uint64{101}))))
	list.AddKeys(make([]uint64, maxListed)...)
	require.Empty(t, list.Shares(shardOf))
}
