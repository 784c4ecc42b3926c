package provision

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"net/netip"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"zoneproof/internal/config"
	"zoneproof/internal/creds"
	"zoneproof/internal/topology"
)

// MachinesDir holds one folder for each machine, within a cluster's folder.
const MachinesDir = "machines"

// Fleet describes a cluster on real machines.
type Fleet struct {
	Shards int
	// These hold entries such as "a=10.0.1.1,10.0.1.2": a zone and some of its
	// machines. A zone's seats are spread over its Nodes machines, each of the
	// Routers machines gets a router, Spares wait for seats to replace, and each
	// of the Controls machines gets the control plane and a member of etcd.
	Nodes, Routers, Spares, Controls []string
	// NodePort and RouterPort are for the first such process on a machine.
	// Further ones get the ports that follow. A host takes the port before NodePort.
	NodePort, RouterPort int
	// ControlPort is the control plane's. Its etcd takes the two that follow.
	ControlPort int
	// Room is how many seats a machine for nodes may come to hold. By default
	// that is as many as the fullest machine of its zone starts with.
	Room int
}

// OnMachine puts each process's Home into its machine's folder.
func OnMachine(dir string) func(Process) Home {
	return func(p Process) Home { return p.onMachine(filepath.Join(dir, MachinesDir, p.Host())) }
}

func (p Process) onMachine(folder string) Home {
	if p.Kind == config.Host {
		return Home(filepath.Join(folder, string(config.Host)))
	}
	return p.In(folder)
}

// MachineName is the name of the machine at a host name or an IP address.
func MachineName(host string) string {
	if ip, err := netip.ParseAddr(host); err == nil && ip.Is6() {
		return strings.ReplaceAll(ip.StringExpanded(), ":", "-")
	}
	return strings.ToLower(host)
}

// Topology places the processes on the machines.
func (f Fleet) Topology() (*topology.Topology, error) {
	sites := sites{zoneOf: map[string]string{}}
	nodeHosts, err1 := sites.parse(f.Nodes)
	routerHosts, err2 := sites.parse(f.Routers)
	spareHosts, err3 := sites.parse(f.Spares)
	controlHosts, err4 := sites.parse(f.Controls)
	if err := cmp.Or(err1, err2, err3, err4); err != nil {
		return nil, err
	}
	if len(nodeHosts) != topology.Zones || len(sites.zones) != topology.Zones {
		return nil, fmt.Errorf("the zones are %v, %d of them with machines for nodes: a cluster has exactly %d, all with such machines",
			sites.zones, len(nodeHosts), topology.Zones)
	}
	nodePorts, routerPorts, controlPorts := newPorts(f.NodePort), newPorts(f.RouterPort), newPorts(f.ControlPort)
	var (
		routers  []topology.Router
		controls []topology.Control
		machines []topology.Machine
	)
	for i, name := range sites.zones {
		zone := topology.Zone(i)
		for _, host := range routerHosts[name] {
			routers = append(routers, topology.Router{Zone: zone, Address: routerPorts.next(host), Machine: MachineName(host)})
		}
		for _, host := range controlHosts[name] {
			controls = append(controls, topology.Control{Zone: zone, Address: controlPorts.next(host), Metadata: controlPorts.next(host)})
			controlPorts.next(host) // for etcd's peers
		}
		room := cmp.Or(f.Room, (f.Shards-1)/len(nodeHosts[name])+1)
		machines = f.addMachines(machines, zone, slices.Concat(nodeHosts[name], spareHosts[name]), room)
		machines = f.addMachines(machines, zone, routerHosts[name], 0)
	}
	var counts [topology.Zones]int
	for zone, name := range sites.zones {
		counts[zone] = len(nodeHosts[name])
	}
	placed := place(min(f.Shards, topology.MaxShards), counts)
	hostOf := func(shard int, zone topology.Zone) string { return nodeHosts[sites.zones[zone]][placed[shard][zone]] }
	t, err := newTopology([topology.Zones]string(sites.zones), f.Shards, routers, func(shard int, zone topology.Zone) topology.Seat {
		return topology.Seat{Address: nodePorts.next(hostOf(shard, zone)), Incarnation: 1, Machine: MachineName(hostOf(shard, zone))}
	})
	if err != nil {
		return nil, err
	}
	t.Machines, t.Controls = machines, controls
	nodePorts.first-- // for the hosts
	return t, cmp.Or(nodePorts.check(), routerPorts.check(), controlPorts.check(), t.Validate())
}

// addMachines lists the hosts that are not listed yet.
func (f Fleet) addMachines(machines []topology.Machine, zone topology.Zone, hosts []string, room int) []topology.Machine {
	for _, host := range hosts {
		m := topology.Machine{Name: MachineName(host), Zone: zone, Address: net.JoinHostPort(host, strconv.Itoa(f.NodePort-1)), Seats: room}
		if !slices.ContainsFunc(machines, func(listed topology.Machine) bool { return listed.Name == m.Name }) {
			machines = append(machines, m)
		}
	}
	return machines
}

// WriteMachine writes a folder for a machine that is new or has been emptied: that
// of its host, and of each process that the topology assigns to it, etcd too. Its nodes
// have no charter, so they copy from their peers. It overwrites nothing.
func WriteMachine(folder string, t *topology.Topology, machine string, authority *creds.Identity) error {
	if err := checkAbsent([]string{folder}); err != nil {
		return err
	}
	processes := slices.DeleteFunc(append(everyProcess(t), MetadataMembers(t)...), func(p Process) bool {
		return cmp.Or(p.Machine, MachineName(p.Host())) != machine
	})
	return forEach(processes, func(p Process) error {
		home := p.onMachine(folder)
		if err := writeHome(home, p, t, authority); err != nil || p.Kind == Metadata {
			return err
		}
		return t.Write(filepath.Join(home.Config(), topology.File))
	})
}

// sites collects the zones, in the order of their first mention.
type sites struct {
	zones  []string
	zoneOf map[string]string
}

var hostName = regexp.MustCompile(`^[a-z0-9]([a-z0-9.-]*[a-z0-9])?$`)

// parse returns the machines of each zone.
func (s *sites) parse(entries []string) (map[string][]string, error) {
	hosts := map[string][]string{}
	for _, entry := range entries {
		zone, list, found := strings.Cut(entry, "=")
		if !found {
			return nil, fmt.Errorf("%q: write a zone and its machines, such as a=10.0.1.1,10.0.1.2", entry)
		}
		if !slices.Contains(s.zones, zone) {
			s.zones = append(s.zones, zone)
		}
		for host := range strings.SplitSeq(strings.ToLower(list), ",") {
			if _, err := netip.ParseAddr(host); err != nil && !hostName.MatchString(host) {
				return nil, fmt.Errorf("%q in %q is not a host name or an IP address: give no port", host, entry)
			}
			if other, seen := s.zoneOf[host]; seen && other != zone {
				return nil, fmt.Errorf("%s is in zones %s and %s: a machine belongs to one zone", host, other, zone)
			}
			s.zoneOf[host], hosts[zone] = zone, append(hosts[zone], host)
		}
	}
	return hosts, nil
}

// ports hands out each machine's ports in order.
type ports struct {
	first, last int
	taken       map[string]int
}

func newPorts(first int) *ports { return &ports{first: first, last: first, taken: map[string]int{}} }

func (p *ports) next(host string) string {
	port := p.first + p.taken[host]
	p.taken[host]++
	p.last = max(p.last, port)
	return net.JoinHostPort(host, strconv.Itoa(port))
}

func (p *ports) check() error {
	if len(p.taken) > 0 && (p.first < 1 || p.last > math.MaxUint16) {
		return fmt.Errorf("the processes need ports %d to %d: ports run from 1 to %d", p.first, p.last, math.MaxUint16)
	}
	return nil
}
