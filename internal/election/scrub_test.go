package election_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
)

func TestAnElectionPassesOverAnUnscrubbedSeat(t *testing.T) {
	play(t, func(s *scene) {
		s.a.node.machine.Advisor().SetUnscrubbed(true)
		s.run(3 * tick)
		s.p.powerOff()
		s.expectLeader(s.b, 10*tick)
		s.expectElections(1)
	})
}

func TestAnUnscrubbedSeatLeadsOnlyUntilAScrubbedOneCan(t *testing.T) {
	play(t, func(s *scene) {
		s.a.node.machine.Advisor().SetUnscrubbed(true)
		s.losesGifts = true
		s.writeWithout(s.b)
		s.p.powerOff()
		s.reconnect()
		s.expectLeader(s.a, 3000)
		s.write()
		s.recover()
		require.True(t, s.runUntil(30_000, func() bool { return s.leads(s.p) || s.leads(s.b) }))
	})
}

func TestASlowLeaderYieldsWhileItsReplicasReadTheirData(t *testing.T) {
	var err error
	play(t, func(s *scene) {
		s.busy(1, 2)
		setUnscrubbed := func(is bool) {
			s.a.node.machine.Advisor().SetUnscrubbed(is)
			s.b.node.machine.Advisor().SetUnscrubbed(is)
		}
		setUnscrubbed(true)
		s.run(3 * tick)
		s.p.distance = 20
		if s.run(10_000); s.leads(s.p) {
			err = errors.New("it still leads")
			setUnscrubbed(false)
			require.True(t, s.runUntil(minute, func() bool { return s.leads(s.a) || s.leads(s.b) }))
		}
	})
	knownbug.Expect(t, "slow-primary-waits-for-a-scrub", err, "still leads")
}
