package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/health"
)

func TestNoRollbackGoesPastTheFirstMoveOfRows(t *testing.T) {
	unmoved, moved := &health.Cluster{Shards: []health.Shard{{}}}, &health.Cluster{Shards: []health.Shard{{Tenure: 1}}}
	spanned, later := &health.Cluster{Shards: []health.Shard{{}}}, &health.Cluster{Shards: []health.Shard{{}}}
	spanned.Shards[0].Seats[1].LaterFormat = true
	for zone := range later.Shards[0].Seats {
		later.Shards[0].Seats[zone].Libraries.ICU = "153.120"
	}
	for _, c := range []struct {
		then, now *health.Cluster
		refused   bool
	}{
		{unmoved, unmoved, false}, {unmoved, moved, true}, {moved, moved, false}, {unmoved, &health.Cluster{Added: 1}, true},
		{unmoved, spanned, true}, {spanned, spanned, false}, {later, spanned, false}, {later, moved, false},
	} {
		upgrade, rollback := &State{Request: forward}, &State{Request: backward}
		require.NoError(t, upgrade.heedFormats(nil, c.then))
		require.Equal(t, c.refused, rollback.heedFormats(upgrade, c.now) != nil)
	}
}
