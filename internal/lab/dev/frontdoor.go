package dev

import (
	"context"
	"fmt"
	"io"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"

	"zoneproof/internal/config"
	"zoneproof/internal/frontdoor"
	"zoneproof/internal/provision"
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

// WithFrontDoor adds one if there is an HAProxy, and otherwise tells the user what is missing.
func (o Options) WithFrontDoor(warnings io.Writer) Options {
	_, err := FindHAProxy()
	if o.FrontDoor = err == nil; err != nil {
		fmt.Fprintf(warnings, "Serving with no front door, so a client of a frozen router will wait for it: %v\n", err)
	}
	return o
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
	haproxy, err := FindHAProxy()
	if err != nil {
		return nil, err
	}
	t, err := s.newestTopology()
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
