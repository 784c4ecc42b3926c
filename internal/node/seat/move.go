package seat

import (
	"zoneproof/internal/election"
	"zoneproof/internal/pulse"
	"zoneproof/internal/topology"
)

// plan is a planned failover.
type plan struct {
	successor election.Seat
	// asked says that an operator or the control plane wants it.
	asked bool
}

// considerMoving follows a primary's tick. The caller holds mu.
func (s *Seat) considerMoving() {
	p := s.primary
	successor, why := s.machine.Advisor().Move()
	if successor == election.Nobody || !p.established || pulse.Steady() {
		return
	}
	s.log.Info("moving the lead", "to", s.names[successor], "why", why)
	go func() {
		if err := s.carryOut(p.serving, p, plan{successor: successor}, s.routers.Drain); err != nil {
			s.log.Info("the lead stays for now", "err", err)
		}
	}()
}

// barred says which seats operators, or the control plane's work, keep the lead from.
func barred(t *topology.Topology, shard int) (barred [election.Seats]bool) {
	still := t.Policy.Paused || t.Upgrading() || t.Shards[shard].Move != (topology.Move{})
	for zone := range topology.Zone(topology.Zones) {
		barred[zone] = still || !t.MayLead(shard, zone)
	}
	return barred
}
