package door

import (
	"slices"
	"sync"

	"zoneproof/internal/door/protocol"
)

// Router is one that a door may link to.
type Router = protocol.Router

// directory knows the routers, from whichever is newer: the door's folder, or what a router has told.
type directory struct {
	given func() protocol.Routers

	mu   sync.Mutex
	told protocol.Routers
}

// list takes an address from the folder if it has one, since this machine may reach that router by another way than the cluster does.
func (d *directory) list() []Router {
	given := d.given()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.told.Version <= given.Version {
		return slices.Clone(given.List)
	}
	routers := slices.Clone(d.told.List)
	for i, told := range routers {
		if at := slices.IndexFunc(given.List, func(r Router) bool { return r.Name == told.Name }); at >= 0 {
			routers[i] = given.List[at]
		}
	}
	return routers
}

// lacks reads no file, since a link waits for it.
func (d *directory) lacks(version uint64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return version > d.told.Version
}

func (d *directory) learn(told *protocol.Routers) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if told.Version > d.told.Version {
		d.told = *told
	}
}
