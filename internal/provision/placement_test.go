package provision

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/election"
	"zoneproof/internal/topology"
)

func fleetOf(t *testing.T, shards, perZone int) *topology.Topology {
	fleet := Fleet{Shards: shards, Routers: []string{"a=router.test"}, NodePort: 7400, RouterPort: 6432}
	for _, zone := range "abc" {
		for i := range perZone {
			fleet.Nodes = append(fleet.Nodes, fmt.Sprintf("%c=%[1]c%d.test", zone, i))
		}
	}
	top, err := fleet.Topology()
	require.NoError(t, err)
	return top
}

// primaries counts those of each machine, with some machines lost.
func primaries(top *topology.Topology, lost func(machine string) bool) map[string]int {
	led := map[string]int{}
	for i, shard := range top.Shards {
		order := election.Order(i)
		first := slices.IndexFunc(order[:], func(seat election.Seat) bool { return !lost(shard.Seats[seat].Machine) })
		led[shard.Seats[order[first]].Machine]++
	}
	return led
}

func TestPrimariesAreSpreadOverMachines(t *testing.T) {
	for _, size := range [][2]int{{16, 3}, {18, 3}, {64, 11}, {64, 6}, {256, 41}, {256, 42}, {1024, 30}} {
		shards, perZone := size[0], size[1]
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			top := fleetOf(t, shards, perZone)
			for _, m := range top.Machines {
				require.LessOrEqual(t, len(top.ShardsOn(m)), m.Seats)
			}
			for _, zone := range "-abc" {
				machines := map[bool]int{true: 3, false: 2}[zone == '-'] * perZone
				led := primaries(top, func(machine string) bool { return rune(machine[0]) == zone })
				require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(led))), shards/machines+1, "without zone %c", zone)
			}

			before := primaries(top, func(string) bool { return false })
			for lost, count := range before {
				for machine, after := range primaries(top, func(machine string) bool { return machine == lost }) {
					require.LessOrEqual(t, after-before[machine], (count+1)/2/perZone+1, "%s takes too much of %s's load", machine, lost)
				}
			}
		})
	}
}
