package preference

import "time"

// This file moves the lead while a seat is away. Every commit then needs both of the others, so only their cores tell
// them apart: a primary takes about four times a replica's. The shard stands still until its old primary has restarted.
// That is worth it only if it is falling behind anyway.

const (
	// swampedAfter is longer than a failover's own backlog lasts.
	swampedAfter = 2 * time.Second
	// longQueue is more transactions than wait by chance. Beyond grossQueue the wait shortens in proportion,
	// up to mostHaste times. So of a machine's primaries, the one that is furthest behind leaves first.
	longQueue, grossQueue, mostHaste = 16, 200, 4
	// The other machine must stay roomierBy less busy than this one, and under mostBearable.
	roomierBy, mostBearable = 0.1, 0.9
)

// relief returns the only follower, if this leader is short of cores and that one is not.
func (a *Advisor) relief() Seat {
	if !a.leads() || a.comparable() || a.fitness.Usual.strain() <= mostWelcome {
		return nobody
	}
	return a.bestFollower(func(seat Seat) bool { return a.obstacle(seat) == "" && a.wouldRelieve(seat) })
}

func (a *Advisor) wouldRelieve(seat Seat) bool {
	return a.loadWith(seat) < min(a.fitness.Usual.share(0)-roomierBy, mostBearable)
}

// isBacklogged says that transactions queue for this seat's cores. Those may look idle while they wait for the host to wake them.
func (a *Advisor) isBacklogged() bool {
	return a.gauges.queued >= longQueue && a.fitness.Load.strain() > seemsRoomy
}

// noteQueue follows each reading.
func (a *Advisor) noteQueue(r *Readings) {
	const reliefFactor = 2
	v := &a.verdict
	v.behind = min(accrue(v.behind, r.Elapsed, a.leads() && a.isBacklogged()), backlogTime)
	switch {
	case !a.leads():
		v.swamped = 0
	case r.Queued >= longQueue && a.relief() != nobody:
		v.swamped += r.Elapsed * time.Duration(min(max(r.Queued, grossQueue), mostHaste*grossQueue)) / grossQueue
	default:
		v.swamped = max(v.swamped-reliefFactor*r.Elapsed, 0)
	}
}

// reliever returns the seat to which a swamped leader should yield now, or Nobody.
func (a *Advisor) reliever() Seat {
	if a.verdict.swamped < swampedAfter {
		return nobody
	}
	if seat := a.relief(); seat != nobody && a.verdict.swamped >= a.staggered(swampedAfter, a.yieldsOf(seat)) {
		return seat
	}
	return nobody
}
