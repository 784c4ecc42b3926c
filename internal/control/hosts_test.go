package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/host"
)

func TestNoShardIsAddedUnderAHostThatCouldNotStartIt(t *testing.T) {
	hosts := map[string]*host.Status{
		"installed": {}, "silent": nil, "fetching": {Images: []host.Image{{Name: "next"}}},
		"upgraded": {Images: []host.Image{{Name: "last", Ready: true}, {Name: "next", Ready: true, Release: "0.3.1"}}},
	}
	require.NoError(t, checkHosts(hosts, 2))
	require.ErrorContains(t, checkHosts(hosts, 1), "knows no second shard for a cluster of one")
	require.NoError(t, checkHosts(map[string]*host.Status{"new": {GrowsFromOne: true}}, 1))
	hosts["left"] = &host.Status{Images: []host.Image{{Name: "next", Ready: true}}}
	require.ErrorContains(t, checkHosts(hosts, 2), "the host of machine left runs release 0.2.0")
}
