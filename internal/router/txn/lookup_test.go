package txn

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/router/fleet"
	"zoneproof/internal/wire"
)

// scriptedIndex gives its answers in turn, and then the last one for ever.
type scriptedIndex struct {
	*fakeCluster
	answers []wire.Found
}

func (c *scriptedIndex) FindShards(context.Context, wire.FindEntries, fleet.Ticket) wire.Found {
	next := c.answers[0]
	c.answers = c.answers[min(1, len(c.answers)-1):]
	return next
}

func TestALookupStartsOverUnlessItsIndexStoodStill(t *testing.T) {
	first, both := wire.Found{Shards: []int{0}}, wire.Found{Shards: []int{0, 1}}
	swept := wire.Found{Shards: []int{0}, Before: wire.Prunes{Calls: 1}, After: wire.Prunes{Calls: 1}}
	sweeping := wire.Found{Shards: []int{0}, After: wire.Prunes{Calls: 1}}
	for name, test := range map[string]struct {
		answers []wire.Found
		asked   [][]int
	}{
		"nothing changed":                {[]wire.Found{first}, [][]int{{0}}},
		"an entry came":                  {[]wire.Found{first, both}, [][]int{{0}, {0, 1}}},
		"one may have come and gone":     {[]wire.Found{first, swept}, [][]int{{0}, {0}}},
		"a sweep is under way all along": {[]wire.Found{sweeping}, [][]int{{0}, {0}, {0}, {0, 1}}},
		"the index was dropped":          {[]wire.Found{first, {Unknown: true}}, [][]int{{0}, {0, 1}}},
	} {
		co, c := onFakeCluster(t)
		co.fleet = &scriptedIndex{c, test.answers}
		var asked [][]int
		require.NoError(t, co.Lookups.With(false, func() error {
			shards, err := co.Lookups.Find([]wire.Value{{Index: 1}}, false)
			require.NoError(t, err)
			asked = append(asked, shards)
			// These shards tell no counts, so any of them may have committed.
			return co.Lookups.Confirm(round{{part: &part{shard: shards[0]}}})
		}))
		require.Equal(t, test.asked, asked, name)
	}
}
