package decide

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/topology"
)

// loseDuringMoves leaves shards 0 and 2 with newcomers on a3 that have yet to catch up, and loses the machine of their seats in zone b.
func loseDuringMoves(t *testing.T, silence *Silence) *World {
	w := newWorld(t, 6)
	w.Topology.Machine("a1").Retiring, w.Shards[0].Primary = true, b
	w.after(t, time.Second, silence)
	require.Equal(t, []int{0, 2}, w.moving())
	w.lose("b1")
	w.Topology.Machine("b1").Retiring = true
	w.Shards[0] = Shard{Up: w.Shards[0].Up, Filled: [topology.Zones]bool{c: true}}
	w.Shards[2].Current[a] = false
	return w
}

func (w *World) machineInB(shard int) string {
	return w.Topology.Shards[shard].Seats[b].Machine
}

func TestNoMoveKeepsALostSeatFromBeingReplaced(t *testing.T) {
	silence := Silence{}
	w := loseDuringMoves(t, &silence)
	holds := w.after(t, time.Second, &silence)
	require.Equal(t, "b3", w.machineInB(4), "the two moves that are stuck don't count")
	require.Equal(t, []string{"b1", "b1"}, []string{w.machineInB(0), w.machineInB(2)})
	require.Contains(t, holds, "seats wait to leave machine b1: shard 0 has no primary: bring the machine back, or give up its disk with zoneproof machine retire")

	w.Shards[2].Current[a] = true
	w.after(t, time.Second, &silence)
	w.after(t, time.Second, &silence)
	require.Equal(t, "b3", w.machineInB(2), "its first move has ended, though the shard is not whole")

	w.Abandoned = []string{"b1"}
	w.after(t, time.Second, &silence)
	require.Equal(t, topology.Move{Zone: b, From: "b1"}, w.Topology.Shards[0].Move)
}

func TestAShardWithNoPrimaryKeepsADiskThatItMayNotDoWithout(t *testing.T) {
	for name, seen := range map[string]Shard{
		"both others are empty":  {Up: [topology.Zones]bool{a: true, c: true}},
		"another is silent too":  {Up: [topology.Zones]bool{c: true}, Filled: [topology.Zones]bool{c: true}},
		"the seat answers again": {Up: [topology.Zones]bool{true, true, true}, Filled: [topology.Zones]bool{b: true, c: true}},
	} {
		silence := Silence{}
		w := loseDuringMoves(t, &silence)
		w.Abandoned, w.Shards[0] = []string{"b1"}, seen
		w.after(t, time.Second, &silence)
		require.Equal(t, "b1", w.machineInB(0), name)
	}
}

func TestASeatThatLagsIsNotGivenUpBesideADrainedOne(t *testing.T) {
	w, silence := newWorld(t, 1), Silence{}
	w.Topology.Machine("b1").Retiring, w.Topology.Policy.Drained[c], w.Shards[0].Current[b] = true, true, false
	w.after(t, time.Second, &silence)
	require.Empty(t, w.moving())
}
