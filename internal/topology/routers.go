package topology

import "slices"

// MaxRouters is the most that a cluster can ever have listed, since a router's index is part of the ids that it gives out.
const MaxRouters = 1 << 12

// Retired says that a router is out of service: its machine is retiring, and its zone has a router on one that is not.
// It stays listed, so that no router at another address gets its name (rule 27) or its ids.
func (t *Topology) Retired(router int) bool {
	zone := t.Routers[router].Zone
	return t.retiring(t.Routers[router].Machine) &&
		slices.ContainsFunc(t.Routers, func(r Router) bool { return r.Zone == zone && !t.retiring(r.Machine) })
}

func (t *Topology) retiring(machine string) bool {
	return slices.ContainsFunc(t.Machines, func(m Machine) bool { return m.Retiring && m.Name == machine })
}

// RoutersInService lists those that are not Retired.
func (t *Topology) RoutersInService() (routers []Process) {
	for i := range t.Routers {
		if !t.Retired(i) {
			routers = append(routers, t.router(i))
		}
	}
	return routers
}

func (t *Topology) router(index int) Process {
	r := t.Routers[index]
	return Process{RouterName(index), RouterKind, r.Zone, index, r.Address, r.Machine}
}

// Spent says that a machine is listed only to keep the name of a retired router.
func (t *Topology) Spent(m Machine) bool {
	if !m.Retiring {
		return false
	}
	for i, r := range t.Routers {
		if r.Machine == m.Name && !t.Retired(i) {
			return false
		}
	}
	return slices.ContainsFunc(t.Routers, func(r Router) bool { return r.Machine == m.Name }) &&
		!slices.ContainsFunc(t.Shards, func(s Shard) bool { return s.Seats[m.Zone].Machine == m.Name || s.Move.From == m.Name })
}
