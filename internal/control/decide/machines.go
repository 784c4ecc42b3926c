package decide

import (
	"errors"
	"fmt"
	"slices"

	"zoneproof/internal/terse"
	"zoneproof/internal/topology"
)

// AddMachine gives the newcomer the image that its zone runs, or else another's. For a machine that
// is listed already, it sets the room and ends any retirement.
func AddMachine(t *topology.Topology, added topology.Machine) error {
	if m := t.Machine(added.Name); m != nil {
		if m.Zone != added.Zone || m.Address != added.Address {
			return fmt.Errorf("machine %s is at %s in zone %s already: retire it first", m.Name, m.Address, t.Zones[m.Zone])
		}
		m.Seats, m.Retiring = added.Seats, false
		return nil
	}
	unlikeness := func(m topology.Machine) int {
		return terse.Choose(m.Zone == added.Zone, 0, 2) + terse.Choose(m.Retiring, 1, 0)
	}
	if len(t.Machines) > 0 {
		added.Image = slices.MinFunc(t.Machines, func(a, b topology.Machine) int { return unlikeness(a) - unlikeness(b) }).Image
	}
	t.Machines = append(t.Machines, added)
	return nil
}

// AddRouter lists one on a listed machine, unless it is there already.
func AddRouter(t *topology.Topology, added topology.Router) error {
	switch {
	case slices.Contains(t.Routers, added):
	case len(t.Routers) == topology.MaxRouters:
		return fmt.Errorf("the cluster has had %d routers, which is the limit: add one at a retired router's address", topology.MaxRouters)
	default:
		t.Routers = append(t.Routers, added)
	}
	return nil
}

// PlaceControl puts an instance in the place of the one at its address, or else of one in its zone.
func PlaceControl(t *topology.Topology, placed topology.Control) error {
	index := slices.IndexFunc(t.Controls, func(c topology.Control) bool { return c.Address == placed.Address })
	if index < 0 {
		index = slices.IndexFunc(t.Controls, func(c topology.Control) bool { return c.Zone == placed.Zone })
	}
	switch {
	case len(t.Controls) < topology.Zones:
		return fmt.Errorf("a control plane can be replaced only while two others keep etcd's quorum, and this cluster has %d in all", len(t.Controls))
	case index < 0 || t.Controls[index].Zone != placed.Zone:
		return errors.New("a control plane can only take the place of one in its own zone")
	}
	t.Controls[index] = placed
	return t.Validate()
}

// ZonesWithRouters counts those in which a topology has one in service on a machine that answers.
func (w World) ZonesWithRouters(t *topology.Topology) int {
	zones := map[topology.Zone]bool{}
	for _, router := range t.RoutersInService() {
		if router.Machine == "" || w.Hosts[router.Machine] {
			zones[router.Zone] = true
		}
	}
	return len(zones)
}
