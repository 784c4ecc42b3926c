package election_test

import "testing"

func TestAnElectionKeepsToTheShardsOrderThoughAMachineIsALittleBusier(t *testing.T) {
	play(t, func(s *scene) {
		s.busy(1, 3.5)
		s.a.others = 5
		s.run(3000)
		s.p.powerOff()
		s.expectLeader(s.a, 10*tick)
		s.expectElections(1)
	})
}

func TestAHotShardsHeirIsTheSeatWithRoomForIt(t *testing.T) {
	play(t, func(s *scene) {
		s.busy(4, 0.3)
		s.a.withheld = 0.45
		s.run(3000)
		s.p.powerOff()
		s.expectLeader(s.b, 20*tick)
		s.expectElections(1)
	})
}
