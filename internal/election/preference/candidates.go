package preference

import (
	"cmp"
	"slices"

	"zoneproof/internal/wal"
)

// This file ranks seats. Each comparison is positive if the first is the better.

const (
	// placeWorth is how much less busy a machine must be to pass one place in a shard's order.
	placeWorth = 0.3
	// A lost zone leaves each other machine this much more work.
	inheritance = 0.5
	// A hot shard can bring more by itself: the lead adds so many times a replica's work.
	leadsExtra = 3
	// Load that would then be beyond bearable counts twice.
	bearable = 0.93
	// loadBand is the width of a band of load. The lowest two count as one.
	loadBand = 0.2
)

// Candidate is a seat that might lead.
type Candidate struct {
	Seat Seat
	// Named says that the last leader chose it, and Warm that its PostgreSQL is running.
	Named, Warm bool
	Position    wal.Position
	Fitness     Fitness
}

// Compare prefers the named successor, then a seat that can continue the change stream,
// then a running PostgreSQL, then health, then more WAL, then room on the machine.
func (a *Advisor) Compare(x, y Candidate) int {
	return cmp.Or(
		compareFlaws(!x.Named, !y.Named),
		CompareStreams(x.Fitness, y.Fitness),
		compareFlaws(!x.Warm, !y.Warm),
		compareHealth(x.Fitness, y.Fitness),
		x.Position.Compare(y.Position),
		a.compareHeirs(x, y),
	)
}

// CompareStreams prefers a seat that can continue the change stream.
func CompareStreams(x, y Fitness) int { return compareFlaws(x.Streamless, y.Streamless) }

// compareHealth prefers a seat that isn't sick, then one that is scrubbed, then one that isn't slow, and then one with a right clock.
func compareHealth(x, y Fitness) int {
	if !x.known() || !y.known() {
		return compareFlaws(x.Unscrubbed, y.Unscrubbed) // a seat that has just started knows no more of itself
	}
	return cmp.Or(compareFlaws(x.Sick, y.Sick), compareFlaws(x.Unscrubbed, y.Unscrubbed), compareFlaws(x.Slow, y.Slow), compareFlaws(x.Astray, y.Astray))
}

// compareHeirs keeps to the shard's order unless a machine would be much busier with its part of a lost zone's work. All of that
// zone's shards choose at the same moment, so if a small difference counted, they would all go to one zone.
func (a *Advisor) compareHeirs(x, y Candidate) int {
	burden := func(c Candidate) float64 {
		place := placeWorth * float64(slices.Index(a.order[:], c.Seat))
		if !x.Fitness.known() || !y.Fitness.known() {
			return place
		}
		// A machine that leads nothing may look idle only because it could not keep up.
		inherited := inheritance * max(x.Fitness.Usual.work(), y.Fitness.Usual.work())
		outlook := c.Fitness.Usual.with(max(inherited, leadsExtra*float64(min(x.Fitness.Usual.Own, y.Fitness.Usual.Own))))
		return place + outlook + max(outlook-bearable, 0)
	}
	return cmp.Or(cmp.Compare(burden(y), burden(x)), cmp.Compare(y.Seat, x.Seat))
}

// compareRoom prefers a seat whose machine is in a lower band of load, and then the
// shard's order. Bands are fixed, so that seats which hear different rivals still agree.
func (a *Advisor) compareRoom(x, y Candidate) int {
	band := func(c Candidate) int { return max(int(c.Fitness.Usual.strain()/loadBand), 1) }
	if x.Fitness.known() && y.Fitness.known() && band(x) != band(y) {
		return cmp.Compare(band(y), band(x))
	}
	return cmp.Compare(slices.Index(a.order[:], y.Seat), slices.Index(a.order[:], x.Seat))
}

// compareFlaws prefers the seat without the flaw.
func compareFlaws(x, y bool) int {
	switch {
	case x == y:
		return 0
	case y:
		return 1
	}
	return -1
}
