package preference

import "time"

// This file keeps yields from feeding each other. A promotion takes much CPU, so the yields of one machine's
// primaries can fill the next machine for a few seconds, whose primaries then look slow too.

// unrestMemory is how long a seat's yields count against those of its peers.
const unrestMemory = time.Minute

// recentYields is for the seat's Fitness.
func (v *verdict) recentYields() int {
	if v.since > unrestMemory {
		return 0
	}
	return v.strikes
}

// patience is how long a convicted leader waits before it yields to a seat, in case a failover has caused its slowness.
func (a *Advisor) patience(successor Seat) time.Duration {
	full := func(seat Seat) bool { return a.fitnessOf(seat).Load.isFull() }
	if a.verdict.distant && !a.verdict.strained {
		return 0 // no failover makes a machine with idle cores distant
	}
	doubts := 0
	for _, seat := range a.self.Peers() {
		doubts += a.yieldsOf(seat)
	}
	if full(a.self) && full(successor) {
		doubts++
	}
	if doubts == 0 {
		return 0
	}
	return a.staggered(backlogTime, doubts-1)
}

func (a *Advisor) yieldsOf(seat Seat) int { return min(max(a.fitnessOf(seat).Yields, 0), maxStrikes) }

// staggered lengthens a wait, so that each of a machine's shards sees what the last one's move has done.
func (a *Advisor) staggered(wait time.Duration, doublings int) time.Duration {
	return (wait + a.turn()/4) << min(doublings, maxStrikes)
}
