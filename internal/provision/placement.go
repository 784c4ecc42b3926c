package provision

import (
	"cmp"
	"slices"

	"zoneproof/internal/election"
	"zoneproof/internal/topology"
)

// placement gives, for each shard and zone, which of the zone's machines has the seat.
type placement [][topology.Zones]int

func place(shards int, machines [topology.Zones]int) placement {
	p := make(placement, max(shards, 0))
	for zone := range topology.Zone(topology.Zones) {
		p.deal(zone, machines[zone])
		p.mingle(zone)
	}
	return p
}

// deal hands out a zone's seats like cards: first those that will lead, then those
// that take over from one other zone, then from the other, and then the rest. So
// each machine gets its share of each.
func (p placement) deal(zone topology.Zone, machines int) {
	seats, held := make([]int, machines), make([][parts]int, machines)
	for _, shard := range byPart(len(p), zone) {
		part, best := partOf(shard, zone), 0
		leading := func(m int) int { return held[m][leads] + held[m][part] }
		for m := range machines {
			if cmp.Or(seats[m]-seats[best], leading(m)-leading(best)) < 0 {
				best = m
			}
		}
		p[shard][zone] = best
		seats[best]++
		held[best][part]++
	}
}

// mingle swaps seats that play the same part, so that two machines share as few
// shards as can be, and a lost machine's load falls on many.
func (p placement) mingle(zone topology.Zone) {
	type pair struct{ zone, there, here, standsBy int }
	shared := map[pair]int{}
	// count adds a shard to its pairs, or takes it away, and says how many others they have.
	count := func(shard, change int) (others int) {
		for earlier := range int(zone) {
			key := pair{earlier, p[shard][earlier], p[shard][zone], int(election.Order(shard)[2])}
			others += shared[key] + min(change, 0)
			shared[key] += change
		}
		return others
	}
	swap := func(a, b int) (gain int) {
		gain = count(a, -1) + count(b, -1)
		p[a][zone], p[b][zone] = p[b][zone], p[a][zone]
		return gain - count(a, 1) - count(b, 1)
	}
	for shard := range p {
		count(shard, 1)
	}
	const neighbours = 1024 // enough to choose from, at any size
	for a := range p {
		for i := range min(len(p), neighbours) {
			if b := (a + i) % len(p); a != b && partOf(a, zone) == partOf(b, zone) && swap(a, b) <= 0 {
				swap(a, b)
			}
		}
	}
}

// The parts that a seat plays, by its shard's order.
const (
	leads = iota
	succeedsNextZone
	succeedsLastZone
	standsBy
	parts
)

func partOf(shard int, zone topology.Zone) int {
	order, seat := election.Order(shard), election.Seat(zone)
	switch seat {
	case order[0]:
		return leads
	case order[2]:
		return standsBy
	}
	if order[0] == seat.Peers()[0] {
		return succeedsNextZone
	}
	return succeedsLastZone
}

func byPart(shards int, zone topology.Zone) []int {
	all := make([]int, shards)
	for i := range all {
		all[i] = i
	}
	slices.SortStableFunc(all, func(a, b int) int { return partOf(a, zone) - partOf(b, zone) })
	return all
}
