package election_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wal"
)

// loseAnEpoch leaves A down with an epoch that the rebooted disks of the other two lack.
func (s *scene) loseAnEpoch() (lost wal.Epoch) {
	oldP, oldB := s.p.disk, s.b.disk
	s.p.powerOff()
	s.expectLeader(s.a, 10*tick)
	lost = s.highestEpoch()
	s.a.crash()
	s.b.powerOff()
	s.run(tick) // or A's last heartbeat may tell them of it
	s.p.replaceDisk(oldP)
	s.b.replaceDisk(oldB)
	s.p.start()
	s.b.start()
	s.expectRefusal(s.b, "zoneproof vouch")
	s.oracle = oracle{}
	return lost
}

func (s *scene) vouchAndBringABack() {
	for _, h := range []*host{s.p, s.b} {
		require.NoError(s.t, h.node.takeVouch())
		h.node.step()
	}
	require.True(s.t, s.runUntil(5000, func() bool { return s.leader() != nil }))
	s.a.start()
	s.checkProgress()
}

func TestAVouchPassesALostEpoch(t *testing.T) {
	play(t, func(s *scene) {
		lost := s.loseAnEpoch()
		require.False(t, s.b.node.machine.PassLostEpochs(lost-1))
		require.True(t, s.b.node.machine.PassLostEpochs(lost))
		s.vouchAndBringABack()
	})
}

func TestASeatThatWasOnlyBehindHasLostNoEpoch(t *testing.T) {
	play(t, func(s *scene) {
		s.p.powerOff()
		s.expectLeader(s.a, 10*tick)
		led := s.highestEpoch()
		s.a.crash()
		s.b.crash()
		for _, h := range []*host{s.p, s.b} {
			h.start()
			s.expectRefusal(s.p, "zoneproof vouch")
			require.False(t, s.p.node.machine.PassLostEpochs(led))
		}
	})
}

// One that wakes from a pause may ask for the WAL of a lost epoch, before it has had any heartbeat.
func TestNoSeatIsFedBeforeItKnowsOfAVouch(t *testing.T) {
	play(t, func(s *scene) {
		s.a.isolateFor(forever)
		s.b.restartAfter(s.b.powerOff, 1)
		s.run(5 * tick)
		require.True(t, s.p.node.machine.MayFeed(s.a.seat))
		s.b.vouch()
		s.run(5 * tick)
		require.False(t, s.p.node.machine.MayFeed(s.a.seat), "its last word is from before the vouch")
		require.False(t, s.b.node.machine.MayFeed(s.a.seat), "it has not been heard")
		s.recover()
	})
}

func TestATrueVouchCostsTheAbsentSeatNoCopy(t *testing.T) {
	play(t, func(s *scene) {
		s.a.crash()
		s.b.restartAfter(s.b.powerOff, 1)
		s.run(5 * tick)
		s.b.vouch()
		s.run(2000)
		s.write()
		led := s.highestEpoch()
		s.recover()
		s.expectRebuilds(0, 0)
		require.Equal(t, led, s.highestEpoch())
	})
}

func TestAVouchGivesNoEpochAgainThatNoRouterRemembers(t *testing.T) {
	play(t, func(s *scene) {
		s.loseAnEpoch()
		s.vouchAndBringABack()
	})
}
