package election_test

import (
	"testing"

	"github.com/stretchr/testify/require"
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
