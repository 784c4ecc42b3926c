package control

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/provision"
	"zoneproof/internal/topology"
)

func TestEveryTopologyFitsOneRequestOfEtcd(t *testing.T) {
	for _, shards := range []int{1, topology.MaxShards} {
		whole, err := provision.NewTopology([topology.Zones]string{"a", "b", "c"}, shards, func(shard int, zone topology.Zone) string {
			return fmt.Sprintf("tickets-%d.zone-%d.databases.example.com:%d", shard/8, zone, 7400+shard%8)
		}, []topology.Router{{Address: "router:6432"}})
		require.NoError(t, err)
		packed, err := pack(whole)
		require.NoError(t, err)
		require.Less(t, len(packed), largeDocument)
		read := new(topology.Topology)
		require.NoError(t, unpack(packed, read))
		require.Equal(t, whole.Digest(), read.Digest())
	}
}
