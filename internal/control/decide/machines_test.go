package decide

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/topology"
)

func TestAnAddedMachineTakesTheFleetsImage(t *testing.T) {
	machines := []topology.Machine{{Zone: 1, Image: "another zone's"}, {Retiring: true, Image: "a retiring machine's"}, {Image: "its zone's"}}
	for last := range machines {
		layout := &topology.Topology{Machines: machines[: last+1 : last+1]}
		require.NoError(t, AddMachine(layout, topology.Machine{Name: "new"}))
		require.Equal(t, machines[last].Image, layout.Machine("new").Image)
	}
}
