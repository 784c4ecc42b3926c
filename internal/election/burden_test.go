package election_test

import "testing"

// overload makes whichever seat leads run late.
func (s *scene) overload(shard, others float32) {
	s.busy(shard, others)
	for _, h := range s.all() {
		h.ledLate = 50
	}
}

func TestALeaderThatItsOwnLoadMakesLateStays(t *testing.T) {
	for name, load := range map[string][2]float32{"beside full machines": {3, 7}, "on a machine that it fills by itself": {12, 0.5}} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.overload(load[0], load[1])
				s.run(2 * minute)
				s.expectElections(0)
			})
		})
	}
}

func TestALateLeaderLeavesForAMachineWithRoom(t *testing.T) {
	play(t, func(s *scene) {
		s.busy(1, 2)
		s.p.others, s.a.others, s.p.ledLate = 2*machineCores, 2*machineCores, 35
		s.expectLeader(s.b, 2500)
	})
}

func TestASlowDiskIsLeftOnFullMachines(t *testing.T) {
	play(t, func(s *scene) {
		s.busy(3, 7)
		s.p.flush = 300
		s.run(15_000)
		s.expectElections(1)
	})
}

func TestLatenessThatFollowsTheLeadTriesEachSeatOnce(t *testing.T) {
	play(t, func(s *scene) {
		s.overload(2, 2)
		s.run(19_000)
		s.expectElections(2)
	})
}
