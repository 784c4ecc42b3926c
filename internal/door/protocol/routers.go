package protocol

import "zoneproof/internal/topology"

// Router is one that a door may link to. Its zone never changes.
type Router struct{ Name, Zone, Address string }

// Routers are those in service at one version of the topology.
type Routers struct {
	Version uint64
	List    []Router
}

// RoutersOf lists a topology's.
func RoutersOf(t *topology.Topology) Routers {
	routers := Routers{Version: t.Version}
	for _, p := range t.RoutersInService() {
		routers.List = append(routers.List, Router{Name: p.Name, Zone: t.Zones[p.Zone], Address: p.Address})
	}
	return routers
}
