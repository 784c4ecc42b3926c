package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/health"
	"zoneproof/internal/host"
	"zoneproof/internal/topology"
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
		require.NoError(t, upgrade.heedFormats(nil, view{Topology: &topology.Topology{}, cluster: c.then}))
		require.Equal(t, c.refused, rollback.heedFormats(upgrade, view{cluster: c.now}) != nil)
	}
}

func TestARollbackAsksTheHostsWhatAnEarlierControlPlaneDidNotNote(t *testing.T) {
	for _, c := range []struct {
		before, release string
		refused         bool
	}{{"", "", true}, {"", "0.3.1", false}, {oldImage, "", true}, {oldImage, "0.2.0", true}, {oldImage, "0.3.0", false}} {
		v := view{
			Topology: &topology.Topology{Machines: []topology.Machine{{Name: "a"}}}, cluster: &health.Cluster{Added: 1},
			hosts: map[string]*host.Status{"a": {Images: []host.Image{{Name: oldImage, Release: c.release}}}},
		}
		before := [topology.Zones]string{c.before}
		rollback := &State{Request: backward, Before: before}
		require.Equal(t, c.refused, rollback.heedFormats(&State{Request: forward, Before: before}, v) != nil, c)
	}
}

func TestAnUpgradeThatIsRepeatedAfterALostEtcdAllowsNoFurtherRollback(t *testing.T) {
	for release, refused := range map[string]bool{"": true, "0.2.0": true, "0.3.0": false} {
		v := view{
			Topology: &topology.Topology{Machines: []topology.Machine{{Name: "a", Image: forward.Image}}}, cluster: &health.Cluster{Added: 1},
			hosts: map[string]*host.Status{"a": {Images: []host.Image{{Name: oldImage, Release: release}}}},
		}
		before := [topology.Zones]string{oldImage}
		upgrade, rollback := &State{Request: forward, Before: before}, &State{Request: backward, Before: before}
		require.NoError(t, upgrade.heedFormats(nil, v))
		if err := rollback.heedFormats(upgrade, v); refused {
			require.ErrorContains(t, err, outgrown, release)
		} else {
			require.NoError(t, err, release)
		}
	}
}
