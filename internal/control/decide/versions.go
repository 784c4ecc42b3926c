package decide

import "zoneproof/internal/topology"

// Pending says that the version in the metadata store, which may be nil, was on its
// way to the fleet when its publisher died. A version is published only once most
// nodes hold its parent, so any other is old or forked, and the fleet's stands.
func Pending(stored, fleet *topology.Topology) bool {
	return stored != nil && stored.Parent == fleet.Digest() && stored.Succeeds(fleet) == nil
}

// Successor starts the version after current. With doubt, some process that has
// not been heard may hold a successor that the metadata store has lost. Its number
// is then passed over, so that no two documents share one and the later prevails.
func Successor(current *topology.Topology, doubt bool) *topology.Topology {
	next := current.Next()
	if doubt {
		next.Version += 2 // not 1: its holder would then check that it is the parent
	}
	return next
}
