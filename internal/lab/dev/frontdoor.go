package dev

import (
	"context"
	"fmt"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"

	"zoneproof/internal/config"
	"zoneproof/internal/frontdoor"
	"zoneproof/internal/observe"
	"zoneproof/internal/provision"
	"zoneproof/internal/pulse"
	"zoneproof/internal/topology"
)

// frontDoor is the kind and the name of the last member, which is in no zone.
const frontDoor config.Kind = "front-door"

const haproxyVariable = "ZONEPROOF_HAPROXY"

// FindHAProxy returns $ZONEPROOF_HAPROXY, else the system's, else the copy that "make build" unpacks.
func FindHAProxy() (string, error) {
	if named := os.Getenv(haproxyVariable); named != "" {
		path, err := exec.LookPath(named)
		if err != nil {
			return "", fmt.Errorf("%w; point %s at HAProxy, or unset it", err, haproxyVariable)
		}
		return path, nil
	}
	if path, found := firstProgram("haproxy", "/usr/sbin/haproxy", installed("haproxy/haproxy")); found {
		return path, nil
	}
	return "", fmt.Errorf("found no HAProxy: install the package haproxy, or set %s to the program", haproxyVariable)
}

// frontDoorAddress has a host that the routers' certificates name.
func (l layout) frontDoorAddress() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), l.Port)
}

func (c *Cluster) frontDoorMember() member {
	address := c.layout.frontDoorAddress()
	p := provision.Process{Name: string(frontDoor), Kind: frontDoor, Zone: noZone, Address: address.String()}
	return member{Process: p, home: provision.Home(filepath.Join(c.dir, provision.FrontDoorDir)), listen: address}
}

// FrontDoorURL has the owner's credentials. It is empty if the cluster has no front door.
func (c *Cluster) FrontDoorURL() string {
	if !c.layout.FrontDoor {
		return ""
	}
	u, _ := url.Parse(c.urls[0]) // this program wrote it
	// No sslmode means the same to every driver, and on loopback none is needed.
	u.Host, u.RawQuery = c.layout.frontDoorAddress().String(), "connect_timeout=10"
	return u.String()
}

// ApplicationURLs are the front door's alone if there is one, and otherwise the routers'.
func (c *Cluster) ApplicationURLs() []string {
	if c.layout.FrontDoor {
		return []string{c.FrontDoorURL()}
	}
	return c.URLs()
}

func (s *Supervisor) frontDoorCommand(m member) (*exec.Cmd, error) {
	t, err := s.newestTopology()
	if err != nil {
		return nil, err
	}
	if s.layout.HAProxy {
		return s.haproxyCommand(m, t)
	}
	t = t.Next()
	for i, router := range t.Routers {
		t.Routers[i].Address = s.layout.forDoor(netip.MustParseAddrPort(router.Address)).String()
	}
	cmd := exec.Command(s.binary, "door", "--config", string(m.home), "--listen", m.listen.String(), "--metrics", s.DoorMetricsAddress().String())
	cmd.Env = append(os.Environ(), pulse.SteadyVariable+"="+s.steadyFile())
	return cmd, provision.WriteDoor(filepath.Join(s.dir, provision.AuthorityDir), string(m.home), t)
}

// forDoor is where the door reaches a router. That is through the proxy, so that faults reach its links.
func (l layout) forDoor(router netip.AddrPort) netip.AddrPort {
	if l.Direct {
		return router
	}
	return netip.AddrPortFrom(router.Addr(), router.Port()+1)
}

// DoorMetricsAddress is in the cluster's own block, past those of its other processes.
func (c *Cluster) DoorMetricsAddress() netip.AddrPort {
	return netip.AddrPortFrom(c.layout.address(c.layout.servingCount()+len(services)).Addr(), c.layout.Port+observe.PortOffset)
}

func (s *Supervisor) haproxyCommand(m member, t *topology.Topology) (*exec.Cmd, error) {
	haproxy, err := FindHAProxy()
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(haproxy, "-db", "-f", provision.FrontDoorFile(s.dir, ""))
	cmd.Env = append(os.Environ(), frontdoor.AddressVariable+"="+m.listen.String())
	return cmd, provision.WriteFrontDoors(s.dir, t)
}

// bootFrontDoor comes after the routers, so that it starts with all of them ready.
func (s *Supervisor) bootFrontDoor(ctx context.Context) error {
	return s.startChildren(ctx, s.filter(func(c *child) bool { return c.Kind == frontDoor }))
}
