package topology

import (
	"fmt"
	"net"
)

// Kind is a sort of process.
type Kind string

// The kinds of process that a topology lists.
const (
	NodeKind    Kind = "node"
	RouterKind  Kind = "router"
	HostKind    Kind = "host"
	ControlKind Kind = "control"
)

// Process is one that a topology lists.
type Process struct {
	Name string
	Kind Kind
	Zone Zone
	// Index is a node's shard, or another process's place in its list.
	Index   int
	Address string
	// Machine is the one whose host runs it, or which it is the host of. It may be empty.
	Machine string
}

// Processes lists the nodes, by shard and then zone, and then the routers, the
// hosts and the instances of the control plane.
func (t *Topology) Processes() []Process {
	var all []Process
	for i, shard := range t.Shards {
		for zone, seat := range shard.Seats {
			all = append(all, Process{t.NodeName(i, Zone(zone)), NodeKind, Zone(zone), i, seat.Address, seat.Machine})
		}
	}
	for i := range t.Routers {
		all = append(all, t.router(i))
	}
	for i, m := range t.Machines {
		all = append(all, Process{HostName(m.Name), HostKind, m.Zone, i, m.Address, m.Name})
	}
	for i, control := range t.Controls {
		all = append(all, Process{ControlName(i), ControlKind, control.Zone, i, control.Address, ""})
	}
	return all
}

func (z Zone) valid() bool { return z >= 0 && z < Zones }

func (t *Topology) validateProcesses() error {
	owners := map[string]string{}
	for _, p := range t.Processes() {
		if !p.Zone.valid() {
			return fmt.Errorf("%s: no zone %d", p.Name, p.Zone)
		}
		if p.Kind == NodeKind && t.Shards[p.Index].Seats[p.Zone].Incarnation == 0 {
			return fmt.Errorf("%s: incarnation must be at least 1", p.Name)
		}
		if _, _, err := net.SplitHostPort(p.Address); err != nil {
			return fmt.Errorf("%s: %w", p.Name, err)
		}
		if owner, taken := owners[p.Address]; taken {
			return fmt.Errorf("%s and %s share the address %s", owner, p.Name, p.Address)
		}
		owners[p.Address] = p.Name
	}
	return t.validateMachines()
}
