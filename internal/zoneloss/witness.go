// Package zoneloss decides, with no I/O, that a whole zone is lost. Each router is a [Witness], and reports a zone
// whose nodes have all gone silent. Nodes and doors take the [Verdict] of the routers that they are linked to.
//
// A verdict only cuts short a wait that a timer would end anyway, so nothing that is promised rests on it.
package zoneloss

import (
	"time"

	"zoneproof/internal/topology"
)

// Tick is how often a witness looks.
const Tick = 10 * time.Millisecond

const (
	// A zone of many nodes is reported after leastPatience. One of a single node may only be
	// waiting for a core, and gets lonePatience, which a few nodes share between them.
	leastPatience, lonePatience = 5, 15
	// A longer silence that ends was a fault, and says nothing of how the zone usually is.
	mostPatience = 20
	// Patience that a zone has earned shrinks by a tick in so many.
	forgetTicks = int(20 * time.Second / Tick)
)

// Sign is what a router has had from one zone's nodes during a tick.
type Sign struct {
	Links int
	// Heard says that any of them has brought a byte.
	Heard bool
	// RoundTrip is the shortest of theirs.
	RoundTrip time.Duration
}

// Witness counts a zone's silence only in ticks in which both other zones are heard. So its own
// pauses count for nothing, nor does a fault of its own network. The zero Witness is ready for use.
type Witness struct {
	zones [topology.Zones]hearing
	ticks int
	// FalseAlarms counts the reports whose zone was heard again within a moment.
	FalseAlarms uint64
}

type hearing struct {
	// silence counts the ticks that are held against the zone, and quiet all since it was heard.
	silence, quiet int
	// earned is the patience that the zone has needed lately.
	earned   int
	reported bool
}

// Tick takes the signs of each zone. A router that is short of CPU excuses some ticks, since its zones may share the cause.
func (w *Witness) Tick(signs [topology.Zones]Sign, excused bool) {
	w.ticks++
	for zone, sign := range signs {
		h := &w.zones[zone]
		if w.ticks%forgetTicks == 0 {
			h.earned = max(h.earned-1, 0)
		}
		if sign.Heard && h.quiet < mostPatience {
			h.earned = max(h.earned, min(2*(h.silence-travel(sign)), mostPatience))
			if h.reported {
				w.FalseAlarms++
			}
		}
		if sign.Heard || sign.Links == 0 {
			*h = hearing{earned: h.earned}
			continue
		}
		if h.quiet++; !excused && signs[(zone+1)%topology.Zones].Heard && signs[(zone+2)%topology.Zones].Heard {
			h.silence++
		}
		patience := max(leastPatience, (lonePatience+sign.Links-1)/sign.Links, h.earned)
		h.reported = h.reported || h.silence >= patience+travel(sign)
	}
}

// travel is the ticks that an answer is on its way.
func travel(sign Sign) int { return int(sign.RoundTrip / Tick) }

// Silent returns the zone that the witness reports, if any. It does so until that is heard again, or has no link left.
func (w *Witness) Silent() (zone topology.Zone, found bool) {
	for zone, h := range w.zones {
		if h.reported {
			return topology.Zone(zone), true
		}
	}
	return 0, false
}

// Pings says how many of each zone's nodes to ping after a tick. That is none while requests keep
// all three heard, and never more than a few, however large the cluster is.
func (w *Witness) Pings(signs [topology.Zones]Sign) (pings [topology.Zones]int) {
	const widened = 4
	doubts := false
	for zone, h := range w.zones {
		if h.reported || signs[zone].Links == 0 {
			return [topology.Zones]int{}
		}
		if doubts, pings[zone] = doubts || h.quiet > 0, 1; h.quiet > 1+travel(signs[zone]) {
			pings[zone] = widened
		}
	}
	if !doubts {
		return [topology.Zones]int{}
	}
	return pings
}

// Earned is the longest patience that any zone's recent silences have called for.
func (w *Witness) Earned() (longest time.Duration) {
	for _, h := range w.zones {
		longest = max(longest, time.Duration(h.earned)*Tick)
	}
	return longest
}
