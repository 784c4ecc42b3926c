package election_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheLoadOfOneYieldCausesNoOther(t *testing.T) {
	play(t, func(s *scene) {
		s.busy(1, 2)
		well, swamped := s.p.handicap, handicap{others: 2 * machineCores, distance: 30}
		s.p.handicap = swamped
		s.expectLeader(s.a, 2500)
		s.p.handicap, s.a.handicap = well, swamped
		s.run(2500)
		s.a.handicap = well
		s.run(5000)
		s.expectElections(1)

		s.a.handicap = swamped
		s.run(8000)
		s.expectElections(2)
	})
}

func TestASecondFarZoneIsLeftAsSoonAsTheFirst(t *testing.T) {
	play(t, func(s *scene) {
		s.busy(1, 2)
		s.p.distance = 20
		s.expectLeader(s.a, 900)
		s.p.distance = 0
		s.run(5000)
		s.a.distance = 20
		s.run(900)
		s.expectElections(2)
	})
}

func TestABurstOnFullMachinesMovesNothing(t *testing.T) {
	play(t, func(s *scene) {
		s.busy(1, 2*machineCores)
		s.p.distance = 60
		s.run(2000)
		s.p.distance = 0
		s.run(5000)
		s.expectElections(0)
	})
}

func TestNoProbesFollowAPacketThatTurnsUpOrLossOnFullCores(t *testing.T) {
	play(t, func(s *scene) {
		s.busy(1, 2)
		probing := func() bool { return s.p.node.machine.Advisor().Lossy() }
		for range 20 {
			s.p.mislaid = 1
			require.False(s.t, s.runUntil(s.between(200, 1000), probing))
		}
		s.busy(1, 2*machineCores)
		s.p.loss = 100
		require.False(s.t, s.runUntil(2000, probing))
	})
}
