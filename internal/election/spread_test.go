package election_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/election"
	"zoneproof/internal/provision"
)

// fleet is many simulated shards on the machines that init gives them. They know
// of each other only by how busy those machines are.
type fleet struct {
	shards    []*world
	machineOf map[*host]string
}

// newFleet makes the machines busy by some share on average. A few shards are hot.
func newFleet(t *testing.T, seed uint64, shards, perZone int, busy float32) *fleet {
	plan := provision.Fleet{Shards: shards, Routers: []string{"a=router"}, NodePort: 7400, RouterPort: 6432}
	for i := range election.Seats * perZone {
		plan.Nodes = append(plan.Nodes, fmt.Sprintf("%c=m%d", 'a'+i/perZone, i))
	}
	top, err := plan.Topology()
	require.NoError(t, err)
	f, total := &fleet{machineOf: map[*host]string{}}, float32(0)
	for shard, rank := range rand.New(rand.NewPCG(seed, 1)).Perm(shards) {
		w := newWorld(seed<<16+uint64(shard), shard, nil)
		w.demand = 1 + 2/float32(1+rank)
		total += w.demand * 1.5 // with its replicas
		for _, h := range w.hosts {
			f.machineOf[h] = top.Shards[shard].Seats[h.seat].Machine
		}
		f.shards = append(f.shards, w)
	}
	for _, w := range f.shards {
		w.demand *= busy * machineCores * float32(election.Seats*perZone) / total
	}
	return f
}

func (h *host) use() float32 {
	switch {
	case h.node == nil:
		return 0
	case h.node.primary == nil:
		return h.demand / 4
	}
	return h.demand
}

func (f *fleet) loads() map[string]float32 {
	loads := map[string]float32{}
	for _, w := range f.shards {
		for _, h := range w.hosts {
			if h.node != nil {
				loads[f.machineOf[h]] += h.use()
			}
		}
	}
	return loads
}

// run returns how many elections were held.
func (f *fleet) run(duration millis) (elections int) {
	for range duration / (2 * tick) {
		loads := f.loads()
		for _, w := range f.shards {
			for _, h := range w.hosts {
				h.others = loads[f.machineOf[h]] - h.use()
			}
			before := w.highestEpoch()
			w.run(2 * tick)
			elections += int(w.highestEpoch() - before)
		}
	}
	return elections
}

// excess is how far the busiest machine is above the mean of those that are up.
func (f *fleet) excess() float32 {
	loads, sum := slices.Collect(maps.Values(f.loads())), float32(0)
	for _, load := range loads {
		sum += load
	}
	return slices.Max(loads)*float32(len(loads))/sum - 1
}

// A shard can only move to its own seats, and a machine has few, so not every fleet can be evened out.
func TestLoadIsEvenBeforeAZonesLossAndAfterItsReturn(t *testing.T) {
	t.Parallel()
	var before, after, onTwo []float32
	lateMoves := 0
	for seed := range *timings / 6 {
		for _, size := range [][2]int{{16, 3}, {36, 6}} {
			f, zone := newFleet(t, seed, size[0], size[1], 0.65), seed%election.Seats
			settle := func() {
				before = append(before, f.excess())
				f.run(150_000)
				after = append(after, f.excess())
				lateMoves += f.run(30_000)
			}
			f.run(3000)
			settle()
			for _, w := range f.shards {
				w.seats[zone].powerOff()
			}
			f.run(5000) // for the elections, and any handover that had begun
			require.Zero(t, f.run(40_000), "no primary moves while a zone is down")
			onTwo = append(onTwo, f.excess())
			for _, w := range f.shards {
				w.seats[zone].start()
			}
			settle()
		}
	}
	slices.Sort(before)
	slices.Sort(after)
	slices.Sort(onTwo)
	t.Logf("on two zones the excess was %.2f in the median, and %.2f at worst", onTwo[len(onTwo)/2], slices.Max(onTwo))
	middle, most := len(after)/2, len(after)*3/4
	t.Logf("the busiest machine's excess over the mean went from %.2f to %.2f in the median, and was %.2f at worst", before[middle], after[middle], slices.Max(after))
	require.Greater(t, before[middle], float32(0.25))
	require.Less(t, after[middle], float32(0.25))
	require.Less(t, after[most], float32(0.3), "three fleets in four")
	require.Less(t, lateMoves, len(after)/4, "the lead keeps moving")
}
