package election_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/election"
)

const minute millis = 60_000

// slowness has the faults for which a leader must yield, and the time that it may take.
var slowness = map[string]struct {
	handicap
	within millis
}{
	"40 ms away":       {handicap{distance: 20}, 900},
	"400 ms away":      {handicap{distance: 200}, 2500},
	"3% of loss":       {handicap{loss: 30}, 8000}, // with no WAL to send, the first loss may take seconds
	"10% of loss":      {handicap{loss: 100}, 3000},
	"starved":          {handicap{others: 2 * machineCores}, 2500},
	"a disk of 150 ms": {handicap{flush: 150}, 1500},
	"a disk of 300 ms": {handicap{flush: 300}, 2000},
}

func (s *scene) all() []*host { return []*host{s.p, s.a, s.b} }

// busy gives the shard, and each machine, some cores of work.
func (s *scene) busy(shard, others float32) {
	s.demand = shard
	for _, h := range s.all() {
		h.others = others
	}
	s.run(2000)
}

func eachSlowness(t *testing.T, script func(s *scene, h handicap, within millis)) {
	for name, fault := range slowness {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, func(s *scene) {
				s.busy(1, 2)
				fault := fault
				fault.others = max(fault.others, 2)
				script(s, fault.handicap, fault.within)
			})
		})
	}
}

func TestASlowLeaderYieldsOnceAndReturnsWhenItIsWell(t *testing.T) {
	eachSlowness(t, func(s *scene, slow handicap, within millis) {
		s.p.handicap = slow
		s.expectLeader(s.a, within)
		s.run(minute)
		s.expectElections(1)
		s.p.handicap = s.a.handicap
		s.run(19_000)
		s.expectElections(1)
		s.expectLeader(s.p, 16_000)
		s.expectElections(2)
		s.expectRebuilds(0, 0)
	})
}

func TestAFarLeaderYieldsEvenToAMachineThatItWillFill(t *testing.T) {
	play(t, func(s *scene) {
		s.busy(1, 2)
		s.p.distance, s.a.others, s.b.others = 20, machineCores-1, machineCores-1
		s.expectLeader(s.a, 900)
		s.run(minute)
		s.expectElections(1)
	})
}

func TestNothingMovesWhenAllThreeAreAsSlow(t *testing.T) {
	eachSlowness(t, func(s *scene, slow handicap, _ millis) {
		well := s.p.handicap
		for _, h := range s.all() {
			h.handicap = slow
		}
		s.run(minute)
		for _, h := range s.all() {
			h.handicap = well
		}
		s.run(5000)
		s.expectElections(0)
	})
}

func TestASlowReplicaSaysSoAndDoesNotTakeOver(t *testing.T) {
	eachSlowness(t, func(s *scene, slow handicap, within millis) {
		s.a.handicap = slow
		s.run(within)
		machine, links := s.a.node.machine.Advisor().Slow()
		require.Equal(s.t, slow.distance+millis(slow.loss) > 0, links)
		require.NotEqual(s.t, links, machine)
		s.run(10_000)
		s.expectElections(0)
		s.p.sick = true
		s.expectLeader(s.b, 2000)
	})
}

func TestBusyShardsStayPut(t *testing.T) {
	for name, load := range map[string][2]float32{
		"80% of capacity":                   {2, 4.5},
		"overloaded":                        {6, 6},
		"a hot key that fills its machine":  {12, 0.5},
		"a hot key that nearly fills it":    {7, 0.5},
		"a hot key on a machine of its own": {4, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, func(s *scene) {
				for _, h := range s.all() {
					h.jitter = 10
				}
				s.p.jitter = 60
				s.busy(load[0], load[1])
				s.run(minute)
				s.expectElections(0)
			})
		})
	}
}

func TestHiccupsMoveNothing(t *testing.T) {
	play(t, func(s *scene) {
		for range 30 {
			s.p.handicap = pick(s.world, []handicap{{distance: 100}, {loss: 500}, {flush: 200}, {others: 100}})
			s.run(s.between(1, 300))
			s.p.handicap = handicap{}
			s.run(3000)
		}
		s.expectElections(0)
	})
}

// A load that makes any disk slow looks like a slow disk, until each has been tried.
func TestSlownessThatFollowsTheShardIsChasedEverLess(t *testing.T) {
	play(t, func(s *scene) {
		for _, h := range s.all() {
			h.ledFlush = 150
		}
		s.run(19_000)
		s.expectElections(2)
		s.run(10 * minute)
		early := s.highestEpoch()
		s.run(10 * minute)
		require.LessOrEqual(s.t, int(s.highestEpoch()-early), 4)
	})
}

func TestAZoneThatIsSlowOnAndOffGetsTheLeadEverLater(t *testing.T) {
	play(t, func(s *scene) {
		for range 10 {
			s.p.distance = 20
			s.run(10_000)
			s.p.distance = 0
			s.run(38_000)
		}
		s.expectElections(3) // away, back once, and away
	})
}

func TestWithOneSeatAwayOnlySicknessMovesTheLead(t *testing.T) {
	play(t, func(s *scene) {
		s.b.powerOff()
		s.p.distance, s.p.flush = 20, 100
		s.run(10_000)
		s.expectElections(0)
		s.a.sick = true
		s.run(3 * tick)
		s.p.sick = true
		s.run(5000)
		s.expectElections(0)
		s.a.sick = false
		s.expectLeader(s.a, 3000)
	})
}

func TestAnElectionPassesOverABusyMachine(t *testing.T) {
	play(t, func(s *scene) {
		s.busy(1, 2)
		s.a.others = 5
		s.run(3000)
		s.p.powerOff()
		s.expectLeader(s.b, 10*tick)
		s.expectElections(1)
	})
}

func TestAShardLeavesAMachineThatAnotherMakesBusyAndStaysAway(t *testing.T) {
	play(t, func(s *scene) {
		s.busy(2, 2)
		s.run(30_000)
		s.p.others, s.b.others = 5, 1
		s.expectLeader(s.b, 45_000)
		s.run(minute)
		s.expectElections(1)
	})
}

func TestAMachineThatHasJustReturnedIsLeftToItsOwnShards(t *testing.T) {
	play(t, func(s *scene) {
		s.busy(2, 5)
		s.b.restartAfter(s.b.crash, 1000)
		s.b.others = 0
		s.run(30_000)
		s.b.others = 5
		s.run(minute)
		s.expectElections(0)
	})
}

func TestFullCoresYieldNothingToASeatThatHasJustReturned(t *testing.T) {
	play(t, func(s *scene) {
		s.busy(2, 2)
		s.b.restartAfter(s.b.crash, 2000)
		s.p.others, s.a.others, s.b.others = machineCores, machineCores, 0
		s.run(15_000)
		s.expectElections(0)
		s.p.flush = 300
		s.expectLeader(s.b, 3000)
	})
}

func TestFullCoresWaitTheirTurnForASeatThatNeighboursWouldFill(t *testing.T) {
	play(t, func(s *scene) {
		s.busy(1, 4)
		for range 5 { // backlogs
			s.p.others = machineCores
			s.run(2500)
			s.p.others = 4
			s.run(2500)
		}
		s.expectElections(0)
		s.p.others = machineCores
		s.expectLeader(s.a, 17_000)
	})
}

func TestAShardStaysHomeWhileItsMachineSheltersAnotherZonesShards(t *testing.T) {
	play(t, func(s *scene) {
		s.busy(1, 2)
		s.run(30_000)
		s.b.distance, s.p.others = 20, 6
		s.run(15_000)
		s.b.distance = 0
		s.run(28_000)
		s.p.others = 2
		s.run(minute)
		s.expectElections(0)
	})
}

func TestAMachineWithCoresToSpareKeepsItsShards(t *testing.T) {
	play(t, func(s *scene) {
		s.busy(2, 0.5)
		s.p.others = 3.8
		s.run(2 * minute)
		s.expectElections(0)
	})
}

func TestLoadMovesNothingWhileASeatIsAway(t *testing.T) {
	play(t, func(s *scene) {
		s.busy(2, 2)
		s.run(30_000)
		s.p.others = 5
		s.run(29_000) // it is about to move
		s.b.powerOff()
		s.run(minute)
		s.expectElections(0)
	})
}

func TestASwitchoverStandsAndIsReturnedTo(t *testing.T) {
	play(t, func(s *scene) {
		s.busy(2, 1)
		s.b.others = 5
		s.p.node.machine.Advisor().Chose(s.b.seat, true)
		s.leader().handOver(s.b.seat)
		s.run(minute)
		s.expectElections(1)
		s.b.others = 1
		s.b.restartAfter(s.b.crash, 1000)
		s.run(5000)
		s.expectLeader(s.b, 50_000)
		s.expectElections(3)
	})
}

func TestTheLeadDoesNotReturnToABarredSeat(t *testing.T) {
	play(t, func(s *scene) {
		var barred [election.Seats]bool
		barred[s.p.seat] = true
		s.a.node.machine.Advisor().Bar(barred)
		s.p.restartAfter(s.p.crash, 1000)
		s.run(minute)
		s.expectElections(1)
		s.a.node.machine.Advisor().Bar([election.Seats]bool{})
		s.expectLeader(s.p, 50_000)
	})
}

func TestASlowLeaderKeepsTheOnlySlot(t *testing.T) {
	play(t, func(s *scene) {
		s.pinned, s.a.disk.slot, s.b.disk.slot = true, false, false
		s.run(2 * tick)
		s.p.distance = 20
		s.run(5000)
		s.expectElections(0)
		s.pinned = false
		s.run(2000)
		require.False(t, s.leads(s.p))
	})
}

func TestALeaderWithAWrongClockMovesOnceAndStandsLast(t *testing.T) {
	play(t, func(s *scene) {
		s.p.ahead = -3000
		s.expectLeader(s.a, 13_000)
		s.run(minute)
		s.expectElections(1)
		s.a.restartAfter(s.a.crash, 1000)
		s.expectLeader(s.b, 1000)
	})
}

func TestAWrongClockMovesNothingWithoutABetterSeat(t *testing.T) {
	for name, trouble := range map[string]func(*scene){
		"all three differ":       func(s *scene) { s.p.ahead, s.a.ahead = 3000, -3000 },
		"a replica's is wrong":   func(s *scene) { s.a.ahead = 3000 },
		"a replica is down":      func(s *scene) { s.p.ahead = 3000; s.run(1000); s.b.powerOff() },
		"both replicas are sick": func(s *scene) { s.p.ahead, s.a.sick, s.b.sick = 3000, true, true },
		"one peer is in between": func(s *scene) { s.p.ahead, s.a.ahead = 800, 400 },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				trouble(s)
				s.run(30_000)
				s.expectElections(0)
				s.write()
			})
		})
	}
}
