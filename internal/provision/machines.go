package provision

import (
	"fmt"
	"math"
	"net"
	"net/netip"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"zoneproof/internal/topology"
)

// MachinesDir holds one folder for each machine, within a cluster's folder.
const MachinesDir = "machines"

// Fleet describes a cluster on real machines.
type Fleet struct {
	Shards int
	// Nodes and Routers hold entries such as "a=10.0.1.1,10.0.1.2": a zone and
	// some of its machines. A zone's seats go to its Nodes machines in turn, and
	// each of the Routers machines gets a router.
	Nodes, Routers []string
	// NodePort and RouterPort are for the first such process on a machine.
	// Further ones get the ports that follow.
	NodePort, RouterPort int
}

// OnMachine puts each process's Home into its machine's folder.
func OnMachine(dir string) func(Process) Home {
	return func(p Process) Home { return p.In(filepath.Join(dir, MachinesDir, p.Host())) }
}

// Topology places the seats and routers on the machines.
func (f Fleet) Topology() (*topology.Topology, error) {
	sites := sites{zoneOf: map[string]string{}}
	nodeHosts, err := sites.parse(f.Nodes)
	if err != nil {
		return nil, err
	}
	routerHosts, err := sites.parse(f.Routers)
	if err != nil {
		return nil, err
	}
	if len(nodeHosts) != topology.Zones || len(sites.zones) != topology.Zones {
		return nil, fmt.Errorf("the zones are %v, %d of them with machines for nodes: a cluster has exactly %d, all with such machines",
			sites.zones, len(nodeHosts), topology.Zones)
	}
	nodePorts, routerPorts := newPorts(f.NodePort), newPorts(f.RouterPort)
	var routers []topology.Router
	for zone, name := range sites.zones {
		for _, host := range routerHosts[name] {
			routers = append(routers, topology.Router{Zone: topology.Zone(zone), Address: routerPorts.next(host)})
		}
	}
	t, err := NewTopology([topology.Zones]string(sites.zones), f.Shards, func(shard int, zone topology.Zone) string {
		hosts := nodeHosts[sites.zones[zone]]
		return nodePorts.next(hosts[shard%len(hosts)])
	}, routers)
	if err != nil {
		return nil, err
	}
	for _, p := range []*ports{nodePorts, routerPorts} {
		if p.first < 1 || p.last > math.MaxUint16 {
			return nil, fmt.Errorf("the processes need ports %d to %d: ports run from 1 to %d", p.first, p.last, math.MaxUint16)
		}
	}
	return t, nil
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
