package preference

import "time"

// This file takes reads off a replica that is short of cores. Commits wait for that replica's machine too, and with
// a seat away they have no other. The leader is the measure, since it gets the reads that no replica takes.

const (
	// One machine is clearly slower if a turn on its cores takes twice as long as on another's, and turnMargin more.
	turnMargin = 5 * time.Millisecond
	// Machines that are busier than alikeFull can't be told apart by their load.
	alikeFull = 0.95
	// shedAfter spans two readings of the load.
	shedAfter = 400 * time.Millisecond
	// A machine may look well only because its reads have left. So they return after respite,
	// which doubles each time that they have to leave again within relapseTime.
	respite, relapseTime, maxRelapses = 2 * time.Second, 10 * time.Second, 4
)

// shedding is a replica's choice of whether to take reads.
type shedding struct {
	on bool
	// evidence is for a change, and since is how long ago the last one was.
	evidence, since time.Duration
	// relapses is 1 after a first spell.
	relapses int
}

// turnOn is how long a request waits for a seat's cores, and runs on them.
func turnOn(load Load, late time.Duration) time.Duration {
	return time.Duration(float64(coreTime)/(1-min(load.share(0), alikeFull))/(1-load.withheld())) + statements*late
}

// weighReads follows each reading.
func (a *Advisor) weighReads(elapsed time.Duration) {
	self := a.election.Self()
	if !self.Following {
		a.shedding = shedding{}
		return
	}
	if leader := a.fitnessOf(self.Leader); leader.known() && a.election.Peer(self.Leader).Alive {
		a.shedding.weigh(turnOn(a.fitness.Load, a.fitness.Late), max(turnOn(leader.Load, leader.Late), turnOn(leader.Usual, 0)), elapsed)
	}
}

func (s *shedding) weigh(here, leader, elapsed time.Duration) {
	const doubtFactor = 2
	s.since += elapsed
	needed := shedAfter
	switch {
	case !s.on && here > 2*leader+turnMargin, s.on && leader > 2*here+turnMargin:
		s.evidence += elapsed
	case s.on && here < leader+turnMargin:
		s.evidence, needed = s.evidence+elapsed, respite<<(s.relapses-1)
	default:
		s.evidence = max(s.evidence-doubtFactor*elapsed, 0)
		return
	}
	if s.evidence < needed {
		return
	}
	if s.on = !s.on; s.on && s.since > relapseTime {
		s.relapses = 1
	} else if s.on {
		s.relapses = min(s.relapses+1, maxRelapses)
	}
	s.evidence, s.since = 0, 0
}

// ShedsReads says that routers should read from another seat, even if that is the leader.
func (a *Advisor) ShedsReads() bool { return a.shedding.on }
