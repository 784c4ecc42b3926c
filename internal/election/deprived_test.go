package election_test

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/election"
)

func TestALeaderLeavesAMachineThatCouldNotBearAZonesLoss(t *testing.T) {
	play(t, func(s *scene) {
		s.busy(1, 1)
		s.p.withheld = 0.3
		s.run(minute)
		s.expectElections(0)
		s.p.withheld, s.a.others = 0.65, 2
		s.expectLeader(s.b, 7000)
		s.run(2 * minute)
		s.expectElections(1)
		s.expectRebuilds(0, 0)
	})
}

func TestNoLeadMovesIfEveryHostWithholdsAsMuch(t *testing.T) {
	play(t, func(s *scene) {
		for _, h := range s.all() {
			h.withheld = 0.6
		}
		s.busy(1, 1.2)
		s.run(2 * minute)
		s.expectElections(0)
	})
}

func TestAnElectionPassesOverAMachineThatIsIdleOnlySinceItLeadsNothing(t *testing.T) {
	play(t, func(s *scene) {
		s.busy(1, 3.5)
		s.a.others, s.a.withheld = 0.6, 0.7
		s.run(3000)
		s.p.powerOff()
		s.expectLeader(s.b, 20*tick)
	})
}

func TestALeadGoesHomeToAMachineThatItHasLeftOnlyUnderLoad(t *testing.T) {
	play(t, func(s *scene) {
		s.busy(2, 2)
		s.p.others = 2 * machineCores
		s.expectLeader(s.a, 2500)
		s.run(5000)
		s.busy(0.05, 0.1)
		s.run(3 * minute)
		s.expectElections(1)
		s.busy(2, 2)
		s.expectLeader(s.p, 35_000)
	})
}

// As on a rented fleet, hosts withhold a tenth in the median, and 45 to 72% on one machine in twelve.
func TestAZonesLossFillsNoMachineOfAnUnevenFleet(t *testing.T) {
	t.Parallel()
	var fullest []float32
	moves := 0
	for seed := range max(*timings/6, 3) {
		f, random, withheld := newFleet(t, seed, 24, 4, 0.35), rand.New(rand.NewPCG(seed, 2)), map[string]float32{}
		f.run(3000)
		machines := slices.Sorted(maps.Keys(f.loads()))
		for _, machine := range machines {
			withheld[machine] = float32(min(0.1*math.Exp(0.6*random.NormFloat64()), 0.3))
		}
		slow := machines[random.IntN(len(machines))]
		withheld[slow] = 0.45 + 0.27*random.Float32()
		var lost election.Seat
		for h, machine := range f.machineOf {
			if h.withheld = withheld[machine]; machine == slow {
				lost = h.seat.Peers()[seed%2]
			}
		}
		moves += f.run(20_000)
		for _, w := range f.shards {
			w.seats[lost].powerOff()
		}
		f.run(3000)
		var most float32
		for machine, load := range f.loads() {
			most = max(most, load/machineCores/(1-withheld[machine]))
		}
		fullest = append(fullest, most)
	}
	slices.Sort(fullest)
	t.Logf("after %d moves, the fullest machines were asked for %.2f of what they had", moves, fullest)
	require.Less(t, slices.Max(fullest), float32(0.9))
}
