package dev

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"zoneproof/internal/creds"
	"zoneproof/internal/disk"
	"zoneproof/internal/link"
	"zoneproof/internal/provision"
	"zoneproof/internal/topology"
)

const (
	layoutFile    = "dev.json"
	layoutFormat  = 1
	supervisorDir = "supervisor"

	// Ports are drawn from below the range that the kernel gives to outgoing
	// connections, so that a killed process finds its own still free.
	lowestPort, portRange = 10000, 20000
	portAttempts          = 20
)

// ErrNoCluster says that a folder holds no cluster.
var ErrNoCluster = errors.New("no cluster")

var zoneNames = [topology.Zones]string{"a", "b", "c"}

// layout is what a cluster's folder records of it.
type layout struct {
	Format int `json:"format"`
	Options
	// Every process has its own address in 127.Block.0.0/16, and is reached at
	// Port. One that is behind the proxy listens at Port+1, and etcd at the next too.
	Block byte   `json:"block"`
	Port  uint16 `json:"port"`
}

// address is that of the i-th process, in the order of provision.Processes.
func (l layout) address(i int) netip.AddrPort {
	const perOctet = 250
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, l.Block, byte(i / perOctet), byte(i%perOctet + 1)}), l.Port)
}

func (l layout) seat(shard int, zone topology.Zone) string {
	return l.address(shard*topology.Zones + int(zone)).String()
}

func (l layout) routers() []topology.Router {
	routers := make([]topology.Router, l.Routers)
	for i := range routers {
		routers[i] = topology.Router{Zone: topology.Zone(i % topology.Zones), Address: l.address(l.Shards*topology.Zones + i).String()}
	}
	return routers
}

// choosePort keeps the port if it is free at every address, and else draws another.
func (l *layout) choosePort() (err error) {
	for range portAttempts {
		if l.Port != 0 {
			if err = l.tryPort(); err == nil {
				return nil
			}
		}
		l.Port = lowestPort + rand.N[uint16](portRange)
	}
	return fmt.Errorf("find free ports on loopback: %w", err)
}

func (l layout) tryPort() error {
	for i := range l.servingCount() + len(services) {
		for _, port := range []uint16{l.Port, l.Port + 1, l.Port + 2} {
			listener, err := net.Listen("tcp", netip.AddrPortFrom(l.address(i).Addr(), port).String())
			if err != nil {
				return err
			}
			if err := listener.Close(); err != nil {
				return err
			}
		}
	}
	return nil
}

// Cluster is a cluster's folder, whether or not the cluster is running.
type Cluster struct {
	dir      string
	layout   layout
	members  []member // nodes by shard and zone, then routers, then any services
	urls     []string
	endpoint *link.Endpoint
}

// member is one process of the cluster.
type member struct {
	provision.Process
	home   provision.Home
	listen netip.AddrPort
}

func (m member) logPath() string { return filepath.Join(string(m.home), "log") }

func readLayout(dir string) (l layout, err error) {
	err = disk.ReadJSON(filepath.Join(dir, layoutFile), layoutFormat, &l)
	if errors.Is(err, fs.ErrNotExist) {
		return l, fmt.Errorf("%w in %s: \"zoneproof dev up --dir %[2]s\" makes one", ErrNoCluster, dir)
	}
	if err == nil {
		if err = l.Validate(); err != nil {
			err = fmt.Errorf("%s is damaged: %w", filepath.Join(dir, layoutFile), err)
		}
	}
	return l, err
}

// Open reads the cluster in dir.
func Open(dir string) (c *Cluster, err error) {
	c = new(Cluster)
	if c.layout, err = readLayout(dir); err != nil {
		return nil, err
	}
	if c.dir, err = canonical(dir); err != nil {
		return nil, err
	}
	t, err := topology.Read(filepath.Join(c.dir, topology.File))
	if err != nil {
		return nil, err
	}
	owner, err := provision.ReadOwner(c.dir)
	if err != nil {
		return nil, err
	}
	identity, err := creds.Load(c.ownPath(""))
	if err != nil {
		return nil, err
	}
	c.urls, c.endpoint = owner.URLs(t), link.NewEndpoint(identity, nil)
	processes := provision.Processes(t)
	if c.layout.Services {
		processes = append(processes, c.layout.services()...)
	}
	for i, p := range processes {
		m := member{Process: p, home: homeIn(c.dir)(p), listen: c.layout.address(i)}
		if m.takesLinks() && !c.layout.Direct {
			m.listen = netip.AddrPortFrom(m.listen.Addr(), m.listen.Port()+1)
		}
		c.members = append(c.members, m)
	}
	return c, nil
}

// canonical gives a folder the one name by which its processes are recognized.
func canonical(dir string) (string, error) {
	absolute, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(absolute)
}

// Dir is the cluster's folder.
func (c *Cluster) Dir() string { return c.dir }

// Options are those that the cluster last started with.
func (c *Cluster) Options() Options { return c.layout.Options }

// URLs are the routers', in order, with the owner's credentials.
func (c *Cluster) URLs() []string { return slices.Clone(c.urls) }

// ownPath names a file of the supervisor's, in a folder that only its user can enter.
func (c *Cluster) ownPath(name string) string { return filepath.Join(c.dir, supervisorDir, name) }

// create writes a new cluster into dir.
func create(dir string, options Options) error {
	l := layout{Format: layoutFormat, Options: options, Block: 2 + rand.N[byte](250)}
	if err := l.choosePort(); err != nil {
		return err
	}
	t, err := provision.NewTopology(zoneNames, l.Shards, l.seat, l.routers())
	if err != nil {
		return err
	}
	t.Controls = l.controls()
	owner, err := provision.NewOwner(provision.DefaultOwner)
	if err != nil {
		return err
	}
	if err := provision.Write(dir, t, owner, homeIn(dir)); err != nil {
		return err
	}
	authority, err := creds.Load(filepath.Join(dir, provision.AuthorityDir))
	if err != nil {
		return err
	}
	identity, err := authority.Issue("supervisor")
	if err != nil {
		return err
	}
	images := homeIn(dir)(provision.Process{Kind: registry}).Data()
	if err := errors.Join(identity.Save(filepath.Join(dir, supervisorDir)), os.MkdirAll(images, 0o700)); err != nil {
		return err
	}
	return disk.WriteJSON(filepath.Join(dir, layoutFile), l)
}

func homeIn(dir string) func(provision.Process) provision.Home {
	return func(p provision.Process) provision.Home {
		if slices.Contains(services, p.Kind) {
			p.Name = string(p.Kind)
		}
		return p.In(dir)
	}
}

// prepare readies a stopped cluster for its next start.
func (c *Cluster) prepare(options Options) error {
	l := c.layout
	if options.Shards != l.Shards || options.Routers != l.Routers {
		return fmt.Errorf("the cluster in %s has --shards %d --routers %d, which cannot change: leave those flags out, or choose another folder",
			c.dir, l.Shards, l.Routers)
	}
	l.Options = options
	if err := c.killLeftovers(c.members); err != nil {
		return err
	}
	if err := l.choosePort(); err != nil {
		return err
	}
	if err := disk.WriteJSON(filepath.Join(c.dir, layoutFile), l); err != nil {
		return err
	}
	return c.readdress(l)
}

// readdress publishes a new version of the topology if the port has changed.
func (c *Cluster) readdress(l layout) error {
	t, err := c.newestTopology()
	if err != nil || slices.Equal(t.Routers, l.routers()) {
		return err
	}
	t = t.Next()
	t.Routers, t.Controls = l.routers(), l.controls()
	for i := range t.Shards {
		for zone := range topology.Zone(topology.Zones) {
			t.Shards[i].Seats[zone].Address = l.seat(i, zone)
		}
	}
	return provision.Publish(c.dir, t, homeIn(c.dir))
}

// empty removes all that is in a folder.
func empty(dir string) error {
	return errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700))
}
