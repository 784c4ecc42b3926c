package topology

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARouterRetiresWithItsMachineUnlessItIsTheLastOfItsZone(t *testing.T) {
	layout := &Topology{
		Machines: []Machine{{Name: "old", Retiring: true}, {Name: "other", Zone: 1}, {Name: "new"}},
		Routers:  []Router{{Machine: "old"}, {Zone: 1, Machine: "other"}},
	}
	require.Len(t, layout.RoutersInService(), 2)
	require.False(t, layout.Spent(layout.Machines[0]))

	layout.Routers = append(layout.Routers, Router{Machine: "new"})
	require.Equal(t, []Process{layout.router(1), layout.router(2)}, layout.RoutersInService())
	require.True(t, layout.Spent(layout.Machines[0]))

	layout.Shards = []Shard{{Move: Move{From: "old"}}}
	require.False(t, layout.Spent(layout.Machines[0]), "it still has a disk that may be needed")
}
