package serve

import (
	"slices"

	"zoneproof/internal/link"
	"zoneproof/internal/topology"
)

// RouterLinks returns the links from the routers of a zone.
func (s *Server) RouterLinks(zone topology.Zone) (links []*link.Conn) {
	current, _ := s.config.Topology.Current()
	var names []string
	for i, router := range current.Routers {
		if router.Zone == zone {
			names = append(names, topology.RouterName(i))
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for p := range s.peers {
		if slices.Contains(names, p.name) {
			links = append(links, p.conn)
		}
	}
	return links
}
