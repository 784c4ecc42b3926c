package election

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
func (m *Machine) patience(successor Seat) time.Duration {
	full := func(seat Seat) bool { return m.fitnessOf(seat).Load.isFull() }
	if m.verdict.distant && !m.verdict.strained {
		return 0 // no failover makes a machine with idle cores distant
	}
	doubts := 0
	for _, seat := range m.config.Self.Peers() {
		doubts += m.yieldsOf(seat)
	}
	if full(m.config.Self) && full(successor) {
		doubts++
	}
	if doubts == 0 {
		return 0
	}
	return m.staggered(backlogTime, doubts-1)
}

func (m *Machine) yieldsOf(seat Seat) int { return min(max(m.fitnessOf(seat).Yields, 0), maxStrikes) }

// staggered lengthens a wait, so that each of a machine's shards sees what the last one's move has done.
func (m *Machine) staggered(wait time.Duration, doublings int) time.Duration {
	return (wait + m.turn()/4) << min(doublings, maxStrikes)
}
