package seat

import (
	"zoneproof/internal/link"
	"zoneproof/internal/topology"
)

// A leader that says nothing may only be short of CPU, so the machine waits seven
// ticks. A lost zone needs no such patience, and shows by its routers being silent too.
const (
	lateTicks    = 2 // the leader's heartbeat is late: ping its zone's routers
	verdictTicks = 4 // none has answered: suspect the leader now
)

// Witnesses returns this node's links to the routers of a zone. It must not block.
type Witnesses func(topology.Zone) []*link.Conn

// inquiry is guarded by Seat.mu.
type inquiry struct {
	witnesses Witnesses
	// asked holds what each link had received when it was pinged.
	asked map[*link.Conn]uint64
}

// Consult gives the seat its witnesses. Call it before Run.
func (s *Seat) Consult(witnesses Witnesses) { s.inquiry.witnesses = witnesses }

// inquire follows each tick of the machine. The caller holds mu.
func (s *Seat) inquire() {
	leader, silence := s.machine.Silence()
	if s.inquiry.zoneIsLost(topology.Zone(leader), silence) {
		s.log.Warn("the primary is silent, and so are the routers of its zone", "primary", s.names[leader])
		s.machine.Disconnected(leader)
	}
}

func (q *inquiry) zoneIsLost(zone topology.Zone, silence int) bool {
	switch {
	case silence < lateTicks:
		q.asked = nil
	case silence == lateTicks:
		q.asked = map[*link.Conn]uint64{}
		for _, conn := range q.witnesses(zone) {
			q.asked[conn] = conn.Received()
			conn.Ping()
		}
	case silence == verdictTicks:
		for conn, received := range q.asked {
			if conn.Received() != received {
				return false
			}
		}
		return len(q.asked) > 0
	}
	return false
}
