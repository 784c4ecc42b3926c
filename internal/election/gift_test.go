package election_test

import (
	"testing"

	"zoneproof/internal/election"
)

// pauseMoves leaves the next election to the seat with more WAL.
func (s *scene) pauseMoves() {
	for _, h := range s.all() {
		h.node.machine.Advisor().Bar([election.Seats]bool{true, true, true})
	}
}

// loseTheLeaderAheadOfA leaves an acknowledged write on P and B alone.
func (s *scene) loseTheLeaderAheadOfA() {
	s.p.cut(s.a, forever)
	s.write()
	s.p.powerOff()
}

func TestThePreferredSeatIsGivenTheWALThatItLacks(t *testing.T) {
	play(t, func(s *scene) {
		s.loseTheLeaderAheadOfA()
		s.expectLeader(s.a, 10*tick)
		s.expectElections(1)
		s.write()
		s.expectRebuilds(0, 0)
	})
}

func TestALostGiftCostsOnlyACourtesy(t *testing.T) {
	play(t, func(s *scene) {
		s.losesGifts = true
		s.loseTheLeaderAheadOfA()
		s.expectLeader(s.b, 13*tick)
		s.expectElections(1)
	})
}

func TestNoGiftGoesToASeatThatShouldNotLead(t *testing.T) {
	for name, reason := range map[string]func(*scene){
		"its machine is full":  func(s *scene) { s.busy(1, 4); s.a.others = 6 },
		"its cores are stolen": func(s *scene) { s.busy(1, 4); s.a.stolen = 3 },
		"it is sick":           func(s *scene) { s.a.sick = true },
		"moves are paused":     (*scene).pauseMoves,
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				reason(s)
				s.run(4000)
				s.loseTheLeaderAheadOfA()
				s.expectLeader(s.b, 10*tick)
				s.expectElections(1)
			})
		})
	}
}
