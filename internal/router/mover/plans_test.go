package mover

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/owners"
	"zoneproof/internal/wire"
)

func TestShareOf(t *testing.T) {
	span := func(first, last uint64) owners.Range { return owners.Range{First: first, Last: last} }
	owned, below := []owners.Range{span(100, 109), span(200, 229)}, []owners.Range{span(0, 99)}
	require.Equal(t, span(210, 229), shareOf(owned, 0.5, nil))
	require.Equal(t, span(100, 209), shareOf(owned, 0.5, below))
	require.Equal(t, span(100, 229), shareOf(owned, 1, below))
	require.Equal(t, span(100, 100), shareOf(owned, 1e-30, below))
	require.Equal(t, span(229, 229), shareOf(owned, 1e-30, nil))
	require.Equal(t, span(1<<63, math.MaxUint64), shareOf([]owners.Range{owners.All}, 0.5, nil))
}

// sizesAfter applies a plan by its hashes alone.
func sizesAfter(t *testing.T, weights [][]wire.Weight, plan []Status) []int64 {
	sizes := make([]int64, len(weights))
	for shard, own := range weights {
		for _, w := range own {
			owner := shard
			for _, move := range plan {
				hashes, ok := owners.ParseRange(move.Hashes)
				require.True(t, ok)
				if move.From == shard && hashes.Has(w.Last) {
					owner = move.To
				}
			}
			sizes[owner] += w.Bytes
		}
	}
	return sizes
}

func TestEvenOutFillsEmptyShards(t *testing.T) {
	random, weights, total := rand.New(rand.NewPCG(1, 1)), make([][]wire.Weight, 8), int64(0)
	for hash := range uint64(2000) {
		w := wire.Weight{Last: 7 * hash, Bytes: 1 + random.Int64N(100)}
		weights[hash/500], total = append(weights[hash/500], w), total+w.Bytes
	}
	plan := evenOut(weights, 0.1)
	for _, size := range sizesAfter(t, weights, plan) {
		require.InEpsilon(t, total/8, size, 0.05)
	}
	require.Less(t, len(plan), len(weights))
}

func TestEvenOutMovesTheNeighboursOfAHugeKey(t *testing.T) {
	weights := [][]wire.Weight{{{Last: 1, Bytes: 10}, {Last: 2, Bytes: 1000}, {Last: 3, Bytes: 10}}, {{Last: 4, Bytes: 10}}}
	require.Equal(t, []int64{1000, 30}, sizesAfter(t, weights, evenOut(weights, 0.1)))
	require.Empty(t, evenOut([][]wire.Weight{{{Last: 1, Bytes: 1000}}, nil}, 0.1))
	require.Empty(t, evenOut(make([][]wire.Weight, 3), 0.1))
}
