package topology

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"
)

// Machine is a computer whose host process runs what the topology assigns to it.
type Machine struct {
	Name string `json:"name"`
	Zone Zone   `json:"zone"`
	// Address is where its host process listens.
	Address string `json:"address"`
	// Image is what its nodes and routers run, as "repository@sha256:…". If it is
	// empty, they run the host's own binary.
	Image string `json:"image,omitempty"`
	// Seats is the most seats that moves may bring it to. A spare has room and holds none.
	Seats int `json:"seats,omitempty"`
	// Drained keeps primaries and new seats off it.
	Drained bool `json:"drained,omitempty"`
	// Retiring has its seats moved away, without waiting for it to fall silent. Its routers may be [Topology.Retired].
	Retiring bool `json:"retiring,omitempty"`
}

// Host is the machine's address without the port.
func (m Machine) Host() string {
	host, _, _ := net.SplitHostPort(m.Address) // the topology is valid
	return host
}

// Move is a seat's change of machine, from when its new incarnation is published
// until its shard is whole again. The old disk is kept for that long (rule 11).
type Move struct {
	Zone Zone   `json:"zone"`
	From string `json:"from"`
}

// Policy is what operators have asked of the control plane. It is kept here so
// that it outlives the metadata store. Nodes heed it in the moves that they make unasked.
type Policy struct {
	// Paused stops planned failovers, except those that a drain needs.
	Paused bool `json:"paused,omitempty"`
	// Drained keeps primaries out of a zone.
	Drained [Zones]bool `json:"drained,omitzero"`
}

// HostName is the name of a machine's host process, such as "host:10.0.1.1".
func HostName(machine string) string { return "host:" + machine }

// ControlName is the name of an instance of the control plane, such as "control:0".
func ControlName(index int) string { return fmt.Sprintf("control:%d", index) }

// IsControlName is true of what ControlName gives.
func IsControlName(name string) bool { return strings.HasPrefix(name, "control:") }

// Machine returns the named machine, or nil.
func (t *Topology) Machine(name string) *Machine {
	if i := slices.IndexFunc(t.Machines, func(m Machine) bool { return m.Name == name }); i >= 0 {
		return &t.Machines[i]
	}
	return nil
}

// MayLead says that no drain keeps a seat from being the primary.
func (t *Topology) MayLead(shard int, zone Zone) bool {
	return !t.Drained(shard, zone) && !t.retiring(t.Shards[shard].Seats[zone].Machine)
}

// Drained says that an operator has drained a seat's zone or its machine.
func (t *Topology) Drained(shard int, zone Zone) bool {
	m := t.Machine(t.Shards[shard].Seats[zone].Machine)
	return t.Policy.Drained[zone] || m != nil && m.Drained
}

// Upgrading says that the machines are not all to run the same image.
func (t *Topology) Upgrading() bool {
	return slices.ContainsFunc(t.Machines, func(m Machine) bool { return m.Image != t.Machines[0].Image })
}

// ShardsOn lists the shards that have a seat on a machine.
func (t *Topology) ShardsOn(m Machine) (shards []int) {
	for i := range t.Shards {
		if t.Shards[i].Seats[m.Zone].Machine == m.Name {
			shards = append(shards, i)
		}
	}
	return shards
}

// Next returns a copy that is numbered to succeed t, for the caller to change.
func (t *Topology) Next() *Topology {
	next := *t
	next.Version, next.Parent = t.Version+1, t.Digest()
	next.Shards, next.Routers, next.Controls = slices.Clone(t.Shards), slices.Clone(t.Routers), slices.Clone(t.Controls)
	next.Machines, next.Staged = slices.Clone(t.Machines), slices.Clone(t.Staged)
	return &next
}

var (
	machineName = regexp.MustCompile(`^[a-z0-9]([a-z0-9.-]{0,198}[a-z0-9])?$`)
	pinnedImage = regexp.MustCompile(`^[^@\s]+@sha256:[0-9a-f]{64}$`)
)

func (t *Topology) validateMachines() error {
	zoneOf, images := map[string]Zone{}, slices.Clone(t.Staged)
	for _, m := range t.Machines {
		if _, seen := zoneOf[m.Name]; seen || !machineName.MatchString(m.Name) {
			return fmt.Errorf("machine %q: names must differ and match %s", m.Name, machineName)
		}
		if m.Seats < 0 {
			return fmt.Errorf("machine %s: room for %d seats", m.Name, m.Seats)
		}
		if zoneOf[m.Name] = m.Zone; m.Image != "" {
			images = append(images, m.Image)
		}
	}
	for _, image := range images {
		if !pinnedImage.MatchString(image) {
			return fmt.Errorf("image %q: write repository@sha256:DIGEST", image)
		}
	}
	for _, p := range t.Processes() {
		if zone, listed := zoneOf[p.Machine]; p.Machine != "" && (!listed || zone != p.Zone) {
			return fmt.Errorf("%s: zone %s has no machine %s", p.Name, t.Zones[p.Zone], p.Machine)
		}
	}
	for _, shard := range t.Shards {
		if move := shard.Move; move != (Move{}) && (!move.Zone.valid() || move.From == "") {
			return errors.New("a move must name a zone and the machine that the seat left")
		}
	}
	return nil
}
