package owners_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/owners"
	"zoneproof/internal/topology"
)

func founding(shards int) *owners.Map {
	t := &topology.Topology{Shards: make([]topology.Shard, shards)}
	for i := range shards {
		t.Shards[i].Start = topology.EvenStart(i, shards)
	}
	return owners.Founding(t)
}

func TestAStepAndItsReverseLeaveTheRangesInALaterTenure(t *testing.T) {
	first := founding(3)
	for _, slice := range []owners.Range{owners.Only(0), {First: 5, Last: 9}, first.Ranges(0)[0]} {
		step, there, err := first.Step(slice, 2)
		require.NoError(t, err)
		assert.Equal(t, owners.Step{Slice: slice, From: 0, To: 2, Tenure: 1}, step)
		assert.Equal(t, 2, there.ShardOf(slice.Last))
		assert.NotEqual(t, 2, there.ShardOf(slice.Last+1))

		_, back, err := there.Step(slice, 0)
		require.NoError(t, err)
		for shard, tenure := range []owners.Tenure{2, 0, 2} {
			assert.Equal(t, owners.Holding{Tenure: tenure, Ranges: first.Ranges(shard)}, back.Holdings()[shard])
		}
	}
	assert.False(t, first.Moved())
}

func TestImpossibleStepsAndMapsAreRefused(t *testing.T) {
	m := founding(2)
	for _, step := range []owners.Step{{Slice: owners.All, To: 1}, {To: 0}, {To: 2}, {To: -1}, {Slice: owners.Range{First: 2, Last: 1}, To: 1}} {
		_, _, err := m.Step(step.Slice, step.To)
		assert.Error(t, err, "%+v", step)
	}
	for _, ranges := range [][]owners.Range{nil, {{First: 1, Last: math.MaxUint64}}, {{Last: 7}}, {owners.All, owners.All}, {{Last: 7}, {First: 7, Last: math.MaxUint64}}} {
		_, err := owners.New([]owners.Holding{{Ranges: ranges}})
		assert.ErrorIs(t, err, owners.ErrNotWhole, "%v", ranges)
	}
}

// Each shard hears only of the steps that it takes part in, and of what its partner then knew.
func TestAnyTwoMapsThatShardsHaveHadMergeIntoAWholeOne(t *testing.T) {
	const shards, cells = 5, 16
	random := rand.New(rand.NewPCG(1, 2))
	past := []*owners.Map{founding(shards)}
	known := [shards]*owners.Map{past[0], past[0], past[0], past[0], past[0]}
	truth := map[uint64]int{}
	for len(past) < 200 {
		from, to, cell := random.IntN(shards), random.IntN(shards), random.Uint64N(cells)<<60
		both, err := known[from].Merge(known[to])
		require.NoError(t, err)
		if step, after, err := both.Step(owners.Range{First: cell, Last: cell + 1<<50}, to); err == nil && step.From == from {
			known[from], known[to], truth[cell], past = after, after, to, append(past, after)
		}
	}
	all := past[0]
	for _, a := range past {
		for _, b := range past {
			merged, err := a.Merge(b)
			require.NoError(t, err)
			require.True(t, merged.Covers(a) && merged.Covers(b))
		}
		all, _ = all.Merge(a)
	}
	for hash, shard := range truth {
		assert.Equal(t, shard, all.ShardOf(hash))
	}
}

func TestARangeIsReadAsItIsWritten(t *testing.T) {
	read, ok := owners.ParseRange(owners.All.String())
	assert.True(t, ok)
	assert.Equal(t, owners.All, read)
	for _, text := range []string{"", "1-2", owners.Range{First: 2, Last: 1}.String(), owners.All.String() + "0"} {
		_, ok := owners.ParseRange(text)
		assert.False(t, ok, text)
	}
}

func TestAVouchLeavesEachSliceWhereItsRowsAre(t *testing.T) {
	step := func(m *owners.Map, to int) *owners.Map {
		_, after, err := m.Step(owners.Only(7), to)
		require.NoError(t, err)
		return after
	}
	first := founding(3)
	second := step(first, 1)
	third := step(second, 2)
	for name, c := range map[string]struct {
		own     []*owners.Map
		doubted []int
		owner   int
	}{
		"nothing was lost":                 {[]*owners.Map{second, third, third}, []int{1}, 2},
		"a source has the rows again":      {[]*owners.Map{first, third, third}, []int{0}, 2},
		"the target has lost them":         {[]*owners.Map{second, third, first}, []int{2}, 2},
		"both shards have lost a step":     {[]*owners.Map{second, second, first}, []int{1, 2}, 1},
		"two doubted shards have the rows": {[]*owners.Map{first, second, first}, []int{0, 1, 2}, 1},
	} {
		m, err := owners.Reconcile(third, c.own, c.doubted, nil)
		require.NoError(t, err, name)
		assert.Equal(t, c.owner, m.ShardOf(7), name)
		remembered, err := third.Merge(m)
		require.NoError(t, err, name)
		assert.Equal(t, m.Holdings(), remembered.Holdings(), name)
	}
}

func TestARepeatedStepOutranksOnlyEarlierOwners(t *testing.T) {
	first := founding(3)
	brought, second, err := first.Step(owners.Only(7), 1)
	require.NoError(t, err)
	_, third, err := second.Step(owners.Only(7), 2)
	require.NoError(t, err)
	for owner, last := range map[int]*owners.Map{1: first, 2: third} {
		m, err := owners.Reconcile(third, []*owners.Map{second, first, last}, []int{1, 2}, []owners.Step{brought})
		require.NoError(t, err)
		assert.Equal(t, owner, m.ShardOf(7))
	}
}

func TestRowsNeverLeaveOutAKey(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 200 {
		var all owners.Rows
		var keys []uint64
		for range 3 {
			var rows owners.Rows
			for range []int{0, 1, 2, 1100}[random.IntN(4)] {
				keys = append(keys, 2*random.Uint64N(5000))
				rows.AddKey(keys[len(keys)-1])
			}
			all.Add(&rows)
		}
		for _, key := range keys {
			require.True(t, all.Names(owners.Only(key)))
			require.True(t, len(keys) > 1000 || !all.Names(owners.Only(key+1)))
		}
	}
}
