package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/control/api"
	"zoneproof/internal/control/decide"
	"zoneproof/internal/topology"
)

func TestASecondLostMachineLeavesNoMoreRoom(t *testing.T) {
	layout := &topology.Topology{Shards: make([]topology.Shard, 1), Machines: []topology.Machine{{Name: "full", Seats: 1}, {Name: "spare", Seats: 1}, {Name: "router"}}}
	layout.Shards[0].Seats[0].Machine = "full"
	margin := func(hosts map[string]bool) int {
		status := api.Status{Silent: decide.Silence{}.WholeAfter(decide.World{Now: time.Unix(1, 0), Topology: layout, Hosts: hosts})}
		return status.Margin(layout, 0)
	}
	require.Zero(t, margin(map[string]bool{"full": true, "spare": true, "router": true}))
	require.Negative(t, margin(map[string]bool{"full": true, "router": true}))
	require.Negative(t, margin(map[string]bool{"full": true}))
}
