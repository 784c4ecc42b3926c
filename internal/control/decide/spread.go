package decide

import (
	"fmt"
	"slices"

	"zoneproof/internal/control/api"
	"zoneproof/internal/topology"
)

// Spreading is what one step of evening out the seats has found.
type Spreading struct {
	// Even says that no seat is moving, and that none should.
	Even bool
	// First is a failover that would let a seat move. Hold says what else keeps one where it is.
	First *Failover
	Hold  string
}

// Spread edits next to move seats from machines that are full for their room to those that are not (rule 11).
// It takes only seats of whole shards, so that each keeps two current copies.
func (w World) Spread(next *topology.Topology, pace Pace) Spreading {
	s := w.beginSpreading(next, pace)
	if s.First != nil && next.Shards[s.First.Shard].Move != (topology.Move{}) {
		s.First = nil
	}
	if moving(w.Topology)+moving(next) > 0 { // it gets on
		s.Even, s.Hold = false, ""
	}
	return s
}

func (w World) beginSpreading(next *topology.Topology, pace Pace) (s Spreading) {
	s.Even = true
	down := w.ZoneDown()
	for zone := range topology.Zone(topology.Zones) {
		for from, to, uneven := w.unevenPair(next, zone); uneven; from, to, uneven = w.unevenPair(next, zone) {
			switch s.Even = false; {
			case next.Policy.Paused:
				return Spreading{Hold: "seats are not spread during a pause: zoneproof drills resume"}
			case down != "":
				return Spreading{Hold: fmt.Sprintf("seats are not spread until zone %s returns", down)}
			case moving(next) >= pace.limit(next, from, false):
				return s
			}
			if !w.spreadOne(next, from, to, &s) {
				break
			}
		}
	}
	return s
}

// spreadOne prefers a replica's seat, which needs no failover.
func (w World) spreadOne(next *topology.Topology, from, to topology.Machine, s *Spreading) (moved bool) {
	whole := slices.DeleteFunc(next.ShardsOn(from), func(shard int) bool {
		return !w.Shards[shard].Whole || next.Shards[shard].Move != topology.Move{} || w.Topology.Shards[shard].Move != topology.Move{}
	})
	s.Hold = fmt.Sprintf("seats wait to leave machine %s: no shard there is whole", from.Name)
	for _, shard := range whole {
		if w.Shards[shard].Primary == from.Zone {
			continue
		}
		err := w.mayMove(next, shard, from)
		if err == nil {
			err = reseat(next, shard, from, to)
		}
		if err == nil {
			s.Hold = ""
			return true
		}
		s.Hold = fmt.Sprintf("seats wait to leave machine %s: %v", from.Name, err)
	}
	if f := w.first(whole, api.Spreading, func(f Failover) bool { return w.Shards[f.Shard].Primary == from.Zone }); f != nil {
		s.First, s.Hold = f, ""
	}
	return false
}

// unevenPair finds a zone's fullest machine and its emptiest, if a seat's move would leave the second emptier than the first was.
// So no seat ever moves back.
func (w World) unevenPair(t *topology.Topology, zone topology.Zone) (from, to topology.Machine, uneven bool) {
	type fill struct{ seats, room int }
	below := func(a, b fill) bool { return a.seats*b.room < b.seats*a.room }
	most, least := fill{0, 1}, fill{1, 0}
	for _, m := range t.Machines {
		if !w.takesSeats(m, zone) {
			continue
		}
		seats := len(t.ShardsOn(m))
		if now := (fill{seats, m.Seats}); below(most, now) {
			from, most = m, now
		}
		if then := (fill{seats + 1, m.Seats}); seats < m.Seats && below(then, least) {
			to, least = m, then
		}
	}
	return from, to, below(least, most)
}
