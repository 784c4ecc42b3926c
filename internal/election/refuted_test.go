package election_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/election"
)

// farAhead is the id of a vouch that the disks have lost, and that no clock has reached.
const farAhead election.VouchID = 1 << 60

func (s *scene) refute() {
	s.p.node.machine.Refute(farAhead)
	s.p.node.step()
	s.run(2 * tick)
	s.expectRefusal(s.a, "a router has seen")
}

func TestARefutedShardElectsNobodyUntilAVouch(t *testing.T) {
	play(t, func(s *scene) {
		s.refute()
		for _, h := range s.seats {
			h.restartAfter(pick(s.world, []func(){h.crash, h.powerOff}), 1)
		}
		s.expectRefusal(s.b, "a router has seen")
		require.True(t, s.p.node.machine.VouchAcceptsLoss())
		require.NoError(t, s.p.node.takeVouch())
		s.p.node.step()
		s.checkProgress()
		require.GreaterOrEqual(t, s.b.disk.state.Ancestry.Vouch, farAhead)
		require.True(t, s.leader().machine.FollowsRefuted())
	})
}

func TestPledgesProveNoRefutedDisk(t *testing.T) {
	play(t, func(s *scene) {
		s.b.crash()
		s.run(100 * tick)
		s.refute()
		s.expectRefusal(s.p, "vouch for two of its seats")
		for _, h := range []*host{s.a, s.p} {
			_ = h.node.takeVouch() // its pledge may prove the second
			h.node.step()
			s.run(s.between(1, 20*tick))
		}
		require.True(t, s.runUntil(5000, func() bool { return s.leader() != nil }))
		s.recover()
	})
}
