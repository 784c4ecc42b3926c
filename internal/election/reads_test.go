package election_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (h *host) shedsReads() bool { return h.node.machine.Advisor().ShedsReads() }

func TestTheOnlyReplicaShedsItsReadsWhileItIsShortOfCores(t *testing.T) {
	for name, short := range map[string]handicap{
		"its host withholds most of them":     {others: 2, withheld: 0.7},
		"they are full, for no seen reason":   {others: machineCores},
		"reads queue on cores that look idle": {others: 6, queueing: true},
		"it runs late on idle cores":          {others: 2, late: 5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, func(s *scene) {
				s.busy(1, 2)
				s.b.powerOff()
				s.a.handicap = short
				s.run(1000)
				for range 20 {
					require.True(s.t, s.a.shedsReads())
					s.run(500)
				}
				s.a.handicap = s.p.handicap
				s.run(3000)
				require.False(s.t, s.a.shedsReads())
				s.expectElections(0)
			})
		})
	}
}

func TestReadsStayOnAReplicaUnlessTheLeaderHasMoreRoom(t *testing.T) {
	play(t, func(s *scene) {
		s.b.powerOff()
		for _, others := range []float32{0, 4, 6, 7, 12} {
			s.busy(1, others)
			for range 20 {
				require.False(s.t, s.a.shedsReads(), "with %v cores of other work", others)
				s.run(250)
			}
		}
		s.busy(1, 2)
		s.a.others = machineCores
		s.run(2000)
		require.True(s.t, s.a.shedsReads())
		s.p.others, s.a.others = machineCores, 6
		s.run(1000)
		require.False(s.t, s.a.shedsReads(), "they have filled the leader's machine")
	})
}

func TestReadsThatFillAReplicaReturnEverLater(t *testing.T) {
	play(t, func(s *scene) {
		s.busy(1, 2)
		s.b.powerOff()
		returns := 0
		for range minute / tick {
			shed := s.a.shedsReads()
			if s.a.others = 2; !shed {
				s.a.others = machineCores
			}
			if s.run(tick); shed && !s.a.shedsReads() {
				returns++
			}
		}
		require.InDelta(s.t, 4, returns, 1)
	})
}

func TestReadsThatFillAReplicaByThemselvesStayOffTheLeader(t *testing.T) {
	play(t, func(s *scene) {
		s.busy(1, 1)
		s.b.powerOff()
		s.a.reads, s.a.queueing = 2*machineCores, true
		for range 40 {
			s.run(250)
			require.False(s.t, s.a.shedsReads())
		}
	})
}
