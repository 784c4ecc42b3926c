package seat

import (
	"time"

	"zoneproof/internal/election"
	"zoneproof/internal/link"
	"zoneproof/internal/pulse"
	"zoneproof/internal/topology"
)

// A leader that no router reaches serves nobody, though its replicas hear it.

// reach is what a seat says of its routers. Release 0.4.0 says nothing.
type reach uint8

const (
	unsure reach = iota
	reached
	unreached
)

const (
	// Links are looked at once in each round. One that is idle answers a ping by the next.
	reachRound = time.Second
	// A seat is unreached after so many silent rounds, not counting those in which it was starved.
	unreachedRounds = 3
	// A leader yields once it has been so for desertedRounds beside a replica that is reached. If all routers fall silent, that has noticed by then.
	desertedRounds = 3
)

// audience is guarded by Seat.mu.
type audience struct {
	received map[*link.Conn]uint64
	// liveliest is the last link that brought anything.
	liveliest *link.Conn
	// elapsed is since the last round, and starved the part of it that is not held against anyone.
	elapsed, starved time.Duration
	// These count rounds in a row: with nothing from any router, the same without the starved ones, and as a deserted leader.
	silent, counted, deserted int
	// peers is their last word.
	peers [election.Seats]reach
}

func (a *audience) reach() reach {
	switch {
	case a.counted >= unreachedRounds:
		return unreached
	case a.silent <= 1 && a.liveliest != nil:
		return reached
	}
	return unsure
}

// listen reports whether any link has brought something since the last round. If none has it pings the likeliest, and then all.
func (a *audience) listen(links []*link.Conn) (heard bool) {
	received := make(map[*link.Conn]uint64, len(links))
	for _, conn := range links {
		if received[conn] = conn.Received(); conn.Err() == nil && received[conn] != a.received[conn] {
			heard, a.liveliest = true, conn
		}
	}
	a.received = received
	if count(&a.silent, !heard); heard {
		return true
	}
	for _, conn := range links {
		if a.silent > 1 || conn == a.liveliest {
			conn.Ping()
		}
	}
	return false
}

// tickAudience follows each tick. The caller holds mu.
func (s *Seat) tickAudience(excused bool) {
	a, tick := &s.audience, election.TickInterval+s.rest.slack()
	if a.elapsed += tick; excused {
		a.starved += tick
	}
	if a.elapsed < reachRound {
		return
	}
	var links []*link.Conn
	for zone := range topology.Zone(topology.Zones) {
		links = append(links, s.routers.LinksFrom(zone)...)
	}
	heard := a.listen(links)
	a.elapsed = 0
	if !heard && a.starved >= reachRound {
		a.starved -= reachRound
		return
	}
	if count(&a.counted, !heard); heard {
		a.starved = 0
	}
	count(&a.deserted, a.reach() == unreached && s.reachedReplica() != election.Nobody && !pulse.Steady())
}

// reachedReplica is one that could take over from this primary at once, and that routers reach. The caller holds mu.
func (s *Seat) reachedReplica() election.Seat {
	t, _ := s.process.Topology.Current()
	found := election.Nobody
	for _, seat := range s.self.Peers() {
		peer := &s.conditions.peers[seat]
		able := s.primary != nil && peer.freshIn == s.primary.epoch && !peer.sick && s.machine.CouldVote(seat) && s.audience.peers[seat] == reached
		if able && (found == election.Nobody || !t.MayLead(s.process.Index, topology.Zone(found))) {
			found = seat
		}
	}
	return found
}

// wouldDesert says that a handover would take the lead from where routers are to where none is. The caller holds mu.
func (s *Seat) wouldDesert(successor election.Seat) bool {
	return successor != election.Nobody && s.audience.peers[successor] == unreached && s.audience.reach() != unreached
}

// yieldIfDeserted follows a primary's tick. The caller holds mu.
func (s *Seat) yieldIfDeserted() {
	if p := s.primary; s.audience.deserted >= desertedRounds && p.serving.Err() == nil {
		if successor := s.reachedReplica(); successor != election.Nobody && p.leaving.yield() {
			s.log.Warn("giving up the lead", "why", "no router reaches this seat")
			s.audience.deserted = 0
			p.giveWay(handoverError{successor: successor, patience: stillPatience})
		}
	}
}
