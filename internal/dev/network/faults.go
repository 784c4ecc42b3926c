package network

import (
	"slices"
	"time"
)

// Fault is what befalls the traffic of a directed pair of hosts.
type Fault struct {
	// Cut holds all bytes and closes until the pair is healed.
	Cut   bool
	Delay time.Duration
}

// set holds indexes of hosts. It is not changed once it is in a rule.
type set map[int]bool

func newSet(hosts []int) set {
	s := set{}
	for _, host := range hosts {
		s[host] = true
	}
	return s
}

func (s set) without(hosts []int) set {
	rest := set{}
	for host := range s {
		if !slices.Contains(hosts, host) {
			rest[host] = true
		}
	}
	return rest
}

// rule applies a fault from one set to another or, around a set, to all that
// crosses its border. Rules are kept apart, not merged into pairs, so that
// healing one of two cut zones leaves the link between them cut.
type rule struct {
	Fault
	from, to set
	around   bool // from and to are the same set
}

func (r rule) covers(from, to int) bool {
	if r.around {
		return r.from[from] != r.to[to]
	}
	return r.from[from] && r.to[to]
}

// Isolate applies a fault, both ways, between a group and all other hosts. A
// delay replaces any that those hosts were isolated with before.
func (n *Network) Isolate(group []int, fault Fault) {
	n.change(func(rules []rule) []rule {
		if fault.Delay > 0 {
			rules = release(rules, group, func(r rule) bool { return r.around && !r.Cut })
		}
		members := newSet(group)
		return append(rules, rule{Fault: fault, from: members, to: members, around: true})
	})
}

// Impair applies a fault to what some hosts send to some others.
func (n *Network) Impair(from, to []int, fault Fault) {
	n.change(func(rules []rule) []rule {
		return append(rules, rule{Fault: fault, from: newSet(from), to: newSet(to)})
	})
}

// Heal takes the hosts out of every fault that names them.
func (n *Network) Heal(hosts []int) {
	n.change(func(rules []rule) []rule {
		return release(rules, hosts, func(rule) bool { return true })
	})
}

func release(rules []rule, hosts []int, applies func(rule) bool) []rule {
	for i, r := range rules {
		if applies(r) {
			rules[i].from, rules[i].to = r.from.without(hosts), r.to.without(hosts)
		}
	}
	return slices.DeleteFunc(rules, func(r rule) bool { return len(r.from) == 0 || len(r.to) == 0 })
}

// FaultOn sums up the faults that name a host.
func (n *Network) FaultOn(host int) Fault {
	return n.sum(func(r rule) bool { return r.from[host] || r.to[host] })
}

// between is the state of a directed pair, with the distance between zones.
func (n *Network) between(from, to int) Fault {
	fault := n.sum(func(r rule) bool { return r.covers(from, to) })
	if n.hosts[from].Zone != n.hosts[to].Zone {
		fault.Delay += n.roundTrip / 2
	}
	return fault
}

func (n *Network) sum(applies func(rule) bool) (total Fault) {
	for _, r := range *n.rules.Load() {
		if applies(r) {
			total.Cut = total.Cut || r.Cut
			total.Delay += r.Delay
		}
	}
	return total
}

// change swaps in new rules for all pairs at once, and lets held flows look again.
func (n *Network) change(edit func([]rule) []rule) {
	n.mu.Lock()
	defer n.mu.Unlock()
	rules := edit(slices.Clone(*n.rules.Load()))
	n.rules.Store(&rules)
	for f := range n.held {
		go f.deliver()
	}
	clear(n.held)
}

// hold keeps a flow until the next change, if its pair is cut.
func (n *Network) hold(f *flow) bool {
	if !n.between(f.from, f.to).Cut {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	cut := n.between(f.from, f.to).Cut // a change may have come in between
	if cut {
		n.held[f] = struct{}{}
	}
	return cut
}
