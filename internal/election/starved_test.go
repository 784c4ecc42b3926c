package election_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/election"
)

// starve has the leader's host withhold 60% of a machine that was two thirds busy. Its partner's is as busy, and the shard would nearly fill it.
func (s *scene) starve() {
	s.busy(2, 3)
	s.a.others, s.a.withheld, s.p.withheld = 4.5, 0.15, 0.6
}

func (s *scene) yields() int { return s.counts.Yields - s.before.Yields }

func (s *scene) whyStay() string {
	return s.p.node.machine.Advisor().WhyStay([election.Seats]string{})
}

func TestAStarvedLeaderYieldsToItsOnlyPartner(t *testing.T) {
	play(t, func(s *scene) {
		s.b.powerOff()
		s.starve()
		require.True(s.t, s.runUntil(1200, func() bool { return s.yields() == 1 }))
		s.expectLeader(s.a, 3000)
		s.write()
		s.run(minute)
		s.expectElections(1)
		s.expectRebuilds(0, 0)
	})
}

// A hot row is sold no faster than one core runs, however many are idle.
func TestAStarvedLeaderWithAQueueYieldsThoughSomeCoresLookIdle(t *testing.T) {
	play(t, func(s *scene) {
		s.b.powerOff()
		s.starve()
		s.demand, s.p.others = 1, 1
		s.run(10_000)
		s.expectElections(0)
		s.p.queueing = true
		require.True(s.t, s.runUntil(900, func() bool { return s.yields() == 1 }))
	})
}

func TestAStarvedLeaderYieldsThoughAZoneHasJustReturned(t *testing.T) {
	play(t, func(s *scene) {
		s.b.powerOff()
		s.run(2000)
		s.recover()
		s.pauseMoves()
		s.starve()
		s.b.withheld = s.p.withheld
		s.expectLeader(s.a, 2000)
	})
}

func TestAStarvedLeaderPassesOverAZoneThatRoutersHaveLost(t *testing.T) {
	play(t, func(s *scene) {
		s.starve()
		s.b.others, s.b.reported = 0, true
		s.expectLeader(s.a, 2000)
	})
}

func TestAStarvedLeaderStaysUnlessItsPartnerIsQuickerAndSaysWhy(t *testing.T) {
	for name, c := range map[string]struct {
		script func(*scene)
		why    string
	}{
		"as starved":      {func(s *scene) { s.a.withheld, s.a.others = 0.5, 1 }, "would be no quicker"},
		"full already":    {func(s *scene) { s.a.others = machineCores; s.p.withheld = 0; s.run(3000); s.p.withheld = 0.6 }, "would be no quicker"},
		"still scrubbing": {func(s *scene) { s.a.node.machine.Advisor().SetUnscrubbed(true) }, "is still scrubbing"},
		"cores to spare":  {func(s *scene) { s.p.others, s.demand = 0.5, 1 }, ""},
		"an idle shard":   {func(s *scene) { s.p.others, s.demand = 5, 0.02 }, ""},
		"a burst":         {func(s *scene) { s.run(200); s.p.withheld = 0 }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, func(s *scene) {
				s.b.powerOff()
				s.starve()
				c.script(s)
				s.run(10_000)
				s.expectElections(0)
				if c.why == "" {
					require.Empty(s.t, s.whyStay())
				} else {
					require.Contains(s.t, s.whyStay(), c.why)
					require.Contains(s.t, s.whyStay(), "is away")
				}
			})
		})
	}
}

func TestAStarvedLeaderHasItsOnlyPartnerHurryItsScrub(t *testing.T) {
	play(t, func(s *scene) {
		partner := s.a.node.machine.Advisor()
		partner.SetUnscrubbed(true)
		s.b.powerOff()
		s.starve()
		require.True(s.t, s.runUntil(1000, func() bool { return partner.IsSlow(s.p.seat) }))
		partner.SetUnscrubbed(false)
		s.expectLeader(s.a, 3000)
	})
}

func TestNoLeadMovesAmongMachinesThatAreEquallyStarved(t *testing.T) {
	play(t, func(s *scene) {
		s.overload(3, 4)
		for _, h := range s.all() {
			h.withheld, h.queueing = 0.6, true
		}
		s.run(minute)
		s.b.powerOff()
		s.run(minute)
		s.expectElections(0)
	})
}
