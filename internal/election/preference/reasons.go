package preference

import (
	"fmt"
	"strings"
)

// This file tells an operator why a leader that is short of cores leaves or stays.

// obstacle says why a leader that is short of cores can't give the shard to a peer, or is empty.
func (a *Advisor) obstacle(seat Seat) string {
	switch f := a.fitnessOf(seat); {
	case !a.Hears(seat):
		return "is away"
	case !a.election.Peer(seat).Ready || !f.known():
		return "is not following yet"
	case f.Behind:
		return "has too much to replay"
	case f.Sick:
		return "is sick"
	case f.Slow:
		return "is slow itself"
	case f.Streamless:
		return "could not continue the change stream"
	case f.Unscrubbed && !a.unscrubbed:
		return "is still scrubbing its data"
	}
	return ""
}

// WhyYield follows a Successor.
func (a *Advisor) WhyYield() string {
	const better = "another seat would serve clearly better"
	switch {
	case a.feeder() != nobody:
		return better + ": this machine doesn't keep up, and its host withholds much more CPU"
	case a.reliever() != nobody:
		return better + ": this one is falling behind on full cores, and its only partner has room"
	}
	return better
}

// WhyStay says what keeps a leader that is starved, or falling behind on full cores, from each peer. It is empty for any other seat.
func (a *Advisor) WhyStay(names [seats]string) string {
	if a.verdict.starved < leastStarved && a.verdict.behind < leastStarved {
		return ""
	}
	var all []string
	for _, seat := range a.self.Peers() {
		why := a.obstacle(seat)
		switch {
		case why != "":
		case a.isStarved() && a.wouldFeed(seat) || a.verdict.behind > 0 && a.wouldRelieve(seat):
			why = "has room, but this may be a burst, or another shard's turn"
		default:
			why = "would be no quicker"
		}
		all = append(all, names[seat]+" "+why)
	}
	return strings.Join(all, ", and ")
}

// Loads describes the machines of the seats that are alive: now, and over the last second.
func (a *Advisor) Loads(names [seats]string) string {
	var all []string
	for seat := range Seat(seats) {
		if f := a.fitnessOf(seat); seat == a.self || a.election.Peer(seat).Alive {
			all = append(all, fmt.Sprintf("%s %v (usually %v)", names[seat], f.Load, f.Usual))
		}
	}
	return strings.Join(all, "; ")
}

func (l Load) String() string {
	return fmt.Sprintf("%.0f%% busy, %.0f%% withheld, %.2f of %.0f cores its own", 100*l.share(0), 100*l.withheld(), l.Own, l.Cores)
}
