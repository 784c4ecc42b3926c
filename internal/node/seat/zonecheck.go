package seat

import (
	"context"
	"maps"
	"slices"

	"zoneproof/internal/link"
	"zoneproof/internal/topology"
)

// A peer that says nothing may only be short of CPU, so the machine waits seven
// ticks. A lost zone needs no such patience, and shows by its routers being silent too.
const (
	lateTicks   = 2  // the peer's heartbeat is late: ping its zone's routers
	answerTicks = 2  // none has answered: the zone is lost
	lastTicks   = 5  // one that still answers has outlived the peer, and is left to its link's own watch
	lostTicks   = 10 // by then those watches have ended every link that was in use
)

// Routers is what a seat needs of the routers that are linked to its node. All but LinksFrom may block.
type Routers interface {
	LinksFrom(topology.Zone) []*link.Conn
	// Evict frees the locks and backends of the transactions on a lost zone's links.
	Evict([]*link.Conn)
	// Queued counts the transactions that wait to begin.
	Queued() int
	// Drain is a duty.Drain.
	Drain(context.Context) (resume func(), err error)
	// Outlast waits until the transactions that are open now have ended. It holds up no others.
	Outlast(context.Context) error
}

// Consult gives the seat the routers for its zone checks. Call it before Run.
func (s *Seat) Consult(routers Routers) { s.routers = routers }

// checkZones follows each tick of the machine. The caller holds mu.
func (s *Seat) checkZones() {
	peers := s.self.Peers()
	for i, peer := range peers {
		zone, leads := topology.Zone(peer), s.machine.Follows(peer)
		silence, check := 0, &s.zoneChecks[peer]
		// If the third zone is silent too, the fault is here or everywhere.
		if (leads || s.primary != nil) && s.machine.Silence(peers[1-i]) <= lateTicks {
			silence = s.machine.Silence(peer)
		}
		switch {
		case !check.zoneIsLost(silence, func() []*link.Conn { return s.routers.LinksFrom(zone) }):
		case leads:
			s.log.Warn("a peer is silent, and so are the routers of its zone", "peer", s.names[peer])
			s.machine.Disconnected(peer)
		default:
			go s.routers.Evict(slices.Collect(maps.Keys(check.received)))
		}
	}
}

// zoneCheck pings a zone's routers, and again while any answers: a zone's machines seldom fail at the same instant.
type zoneCheck struct {
	// received is what each link had received when it was pinged, so many ticks ago.
	received map[*link.Conn]uint64
	ticks    int
}

// zoneIsLost takes each tick.
func (q *zoneCheck) zoneIsLost(silence int, routers func() []*link.Conn) bool {
	if q.ticks++; silence < lateTicks || q.answered() {
		*q = zoneCheck{}
	}
	if q.received == nil && lateTicks <= silence && silence <= lastTicks {
		*q = zoneCheck{received: map[*link.Conn]uint64{}}
		for _, conn := range routers() {
			q.received[conn] = conn.Received()
			conn.Ping()
		}
	}
	return len(q.received) > 0 && answerTicks <= q.ticks && q.ticks <= lostTicks
}

func (q *zoneCheck) answered() bool {
	for conn, received := range q.received {
		if conn.Received() != received {
			return true
		}
	}
	return false
}
