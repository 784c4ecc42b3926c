package network

import (
	"maps"
	"slices"
	"time"
)

// Fault is what befalls the traffic of a directed pair of hosts.
type Fault struct {
	// Cut holds all bytes and closes until the pair is healed.
	Cut   bool
	Delay time.Duration
	// Loss is the share of packets that are dropped, from 0 to 1.
	Loss float64
}

// Rules are the faults in force. They are kept apart, not merged into pairs, so
// that healing one of two cut zones leaves the link between those two cut. The
// methods return new rules, and leave the old ones as they were.
type Rules []rule

// rule applies a fault from one set to another or, around a set, to all that
// crosses its border.
type rule struct {
	Fault
	From, To set
	Around   bool // From and To are the same set
}

// set holds indexes of hosts.
type set map[int]bool

func newSet(hosts []int) set {
	s := set{}
	for _, host := range hosts {
		s[host] = true
	}
	return s
}

func (s set) without(hosts []int) set {
	rest := maps.Clone(s)
	for _, host := range hosts {
		delete(rest, host)
	}
	return rest
}

// Isolate applies a fault, both ways, between a group and all other hosts. A
// delay or a loss replaces any that those hosts were isolated with before.
func (rs Rules) Isolate(group []int, fault Fault) Rules {
	replaced := func(r rule) bool { return !fault.Cut && r.Around && !r.Cut }
	members := newSet(group)
	return append(rs.release(group, replaced), rule{Fault: fault, From: members, To: members, Around: true})
}

// Impair applies a fault to what some hosts send to some others.
func (rs Rules) Impair(from, to []int, fault Fault) Rules {
	return append(slices.Clip(rs), rule{Fault: fault, From: newSet(from), To: newSet(to)})
}

// Heal takes the hosts out of every rule that names them.
func (rs Rules) Heal(hosts []int) Rules {
	return rs.release(hosts, func(rule) bool { return true })
}

func (rs Rules) release(hosts []int, applies func(rule) bool) (rest Rules) {
	for _, r := range rs {
		if applies(r) {
			r.From, r.To = r.From.without(hosts), r.To.without(hosts)
		}
		if len(r.From) > 0 && len(r.To) > 0 {
			rest = append(rest, r)
		}
	}
	return rest
}

// On sums up the faults that name a host.
func (rs Rules) On(host int) Fault {
	return rs.sum(func(r rule) bool { return r.From[host] || r.To[host] })
}

func (rs Rules) between(from, to int) Fault {
	return rs.sum(func(r rule) bool {
		if r.Around {
			return r.From[from] != r.To[to]
		}
		return r.From[from] && r.To[to]
	})
}

func (rs Rules) sum(applies func(rule) bool) (total Fault) {
	for _, r := range rs {
		if applies(r) {
			total.Cut = total.Cut || r.Cut
			total.Delay += r.Delay
			total.Loss += r.Loss * (1 - total.Loss)
		}
	}
	return total
}
