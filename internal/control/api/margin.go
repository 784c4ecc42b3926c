package api

import (
	"fmt"

	"zoneproof/internal/topology"
)

// Margin is a zone's in some topology, if the silent machines are lost.
func (s *Status) Margin(t *topology.Topology, zone topology.Zone) int {
	return t.Margin(zone, func(machine string) bool { return !s.Silent[machine].IsZero() })
}

// KeepsSpareRoom refuses a change after which a zone could no longer replace the seats of a machine that it loses.
func (s *Status) KeepsSpareRoom(changed *topology.Topology) error {
	for zone := range topology.Zone(topology.Zones) {
		if left := s.Margin(changed, zone); left < 0 && s.Margin(s.Topology, zone) >= 0 {
			return fmt.Errorf("if zone %s then lost a machine, it would lack room for %d of its seats", changed.Zones[zone], -left)
		}
	}
	return nil
}
