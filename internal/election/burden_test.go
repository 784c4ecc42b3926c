package election_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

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

func TestALateLeadersSilenceIsExcusedOnlyIfASuccessorWouldFareNoBetter(t *testing.T) {
	for name, c := range map[string]struct {
		script  func(*scene)
		excused bool
	}{
		"all machines are full":          {func(s *scene) { s.overload(3, 7) }, true},
		"the shard fills any machine":    {func(s *scene) { s.overload(12, 0.5) }, true},
		"full, but the leader is prompt": {func(s *scene) { s.busy(3, 7) }, false},
		"late with cores to spare":       {func(s *scene) { s.busy(1, 7); s.p.others, s.p.ledLate = 1, 10 }, false},
		"the replica has room":           {func(s *scene) { s.busy(1, 2); s.p.others, s.p.ledLate = 2*machineCores, 10 }, false},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.a.node.machine.Advisor().SetUnscrubbed(true) // so that the leader yields to neither
				s.b.node.machine.Advisor().SetUnscrubbed(true)
				c.script(s)
				s.run(1000)
				require.True(s.t, s.leads(s.p))
				s.p.powerOff()
				s.run(4 * tick)
				require.Equal(s.t, c.excused, s.a.node.machine.Advisor().LeaderIsBurdened())
			})
		})
	}
}
