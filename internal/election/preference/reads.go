package preference

import "time"

// This file takes reads off a replica that is short of cores. Commits wait for that replica's machine too, and with
// a seat away they have no other. The leader is the measure, since it gets the reads that no replica takes.

const (
	// One machine is clearly slower if a turn on its cores takes twice as long as on another's, and turnMargin more.
	turnMargin = 5 * time.Millisecond
	// Machines that are busier than alikeFull can't be told apart by their load.
	alikeFull = 0.95
	// On a machine that is less busy than seemsRoomy, a queue is for something other than cores.
	seemsRoomy = 0.7
	// shedAfter spans two readings of the load.
	shedAfter = 400 * time.Millisecond
	// A machine may look well only because its reads have left. So they return after respite,
	// which doubles each time that they have to leave again within relapseTime.
	respite, relapseTime, maxSpells = 2 * time.Second, 10 * time.Second, 4
)

// shedding is a replica's choice of whether to take reads.
type shedding struct {
	on bool
	// evidence is for a change, and since is how long ago the last one was.
	evidence, since time.Duration
	// spells counts those in a row, and backfired says that the last one made the leader the slower. The next then waits longer.
	spells    int
	backfired bool
}

// turnOn is how long a request waits for a machine's cores, and runs on them, if they are so busy.
func turnOn(machine Load, busy float64, late time.Duration) time.Duration {
	return time.Duration(float64(coreTime)/(1-min(busy, alikeFull))/(1-machine.withheld())) + statements*late
}

// weighReads follows each reading.
func (a *Advisor) weighReads(r *Readings) {
	self, own := a.election.Self(), a.fitness.Load
	if !self.Following {
		a.shedding = shedding{}
		return
	}
	leader := a.fitnessOf(self.Leader)
	if !leader.known() || !a.election.Peer(self.Leader).Alive {
		return
	}
	busy := own.share(0)
	if a.isBacklogged() {
		busy = 1
	}
	// The reads take their work along. So those that fill a machine by themselves never fill the leader's.
	work := float64(max(own.Own, a.fitness.Usual.Own))
	there := max(turnOn(leader.Load, leader.Load.with(work), leader.Late), turnOn(leader.Usual, leader.Usual.with(work), 0))
	a.shedding.weigh(turnOn(own, busy, a.fitness.Late), there, r.Elapsed)
}

func (s *shedding) weigh(here, leader, elapsed time.Duration) {
	if s.since += elapsed; !s.on && s.since > relapseTime {
		s.spells, s.backfired = 0, false
	}
	needed := shedAfter
	switch {
	case !s.on && here > 2*leader+turnMargin:
		if s.backfired {
			needed <<= s.spells
		}
	case s.on && leader > 2*here+turnMargin:
	case s.on && here < leader+turnMargin:
		needed = respite << (s.spells - 1)
	default:
		s.evidence = accrue(s.evidence, elapsed, false)
		return
	}
	if s.evidence += elapsed; s.evidence < needed {
		return
	}
	if s.on = !s.on; s.on {
		s.spells = min(s.spells+1, maxSpells)
	} else {
		s.backfired = needed == shedAfter
	}
	s.evidence, s.since = 0, 0
}

// ShedsReads says that routers should read from another seat, even if that is the leader.
func (a *Advisor) ShedsReads() bool { return a.shedding.on }
