package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/health"
	"zoneproof/internal/topology"
)

func TestADrainWaitsForAMoveThatCountsOnItsSeat(t *testing.T) {
	shard := topology.Shard{Seats: [topology.Zones]topology.Seat{{Machine: "a1"}, {Machine: "b2"}, {Machine: "c1"}}, Move: topology.Move{Zone: 1, From: "b1"}}
	status := Status{
		Topology: &topology.Topology{Zones: [topology.Zones]string{"a", "b", "c"}, Shards: []topology.Shard{shard}},
		Cluster:  &health.Cluster{Shards: []health.Shard{{Primary: "a"}}},
	}
	require.Contains(t, status.undrained("zone:c"), "until node:0b has moved")
	require.Contains(t, status.undrained("machine:c1"), "until node:0b has moved")
	require.Empty(t, status.undrained("zone:b"))
}
