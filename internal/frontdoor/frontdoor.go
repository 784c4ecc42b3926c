// Package frontdoor configures HAProxy to stand between applications and routers.
// A frozen router can't say goodbye, and pools wait for ever by default, so
// something else has to end its connections.
package frontdoor

import (
	_ "embed"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"text/template"

	"zoneproof/internal/topology"
)

const (
	// AddressVariable tells HAProxy where to listen, in place of DefaultAddress.
	AddressVariable = "ZONEPROOF_FRONT_DOOR"
	// DefaultAddress suits a front door on an application's own machine.
	DefaultAddress = "127.0.0.1:6431"
)

// Hosts are the names of a front door on a client's own machine. Every router's certificate has them.
var Hosts = []string{"localhost", "127.0.0.1", "::1"}

//go:embed haproxy.cfg
var source string

var configuration = template.Must(template.New("").Parse(source))

// followsDNS comes after a server's address. Several servers may be on one machine.
const followsDNS = " init-addr none resolvers names resolve-prefer ipv4 resolve-opts allow-dup-ip"

type router struct {
	Name, Address, Port string
	Near                bool
}

// zoneChecks is the routers of one zone, and the name of HAProxy's backend that checks them.
type zoneChecks struct {
	Checks  string
	Routers []router
}

// Half is how many of the routers pass, at most, when at least half fail.
func (z zoneChecks) Half() int { return len(z.Routers) / 2 }

// Write writes the configuration of a front door in the named zone, or in none if that is empty.
func Write(w io.Writer, t *topology.Topology, zone string) error {
	if zone != "" {
		if _, err := t.ZoneNamed(zone); err != nil {
			return err
		}
	}
	var routers []router
	// A router with a name is listed twice, and each list has its own checks. HAProxy asks libc only at its start, and
	// later only name servers. Those don't know the names in /etc/hosts, which it would in the end give up on their word.
	checks := make([]zoneChecks, 2*len(t.Zones))
	for i := range checks {
		checks[i].Checks = fmt.Sprint("checks-", i)
	}
	add := func(list int, r router) {
		routers, checks[list].Routers = append(routers, r), append(checks[list].Routers, r)
	}
	listed := t.RoutersInService()
	for _, p := range listed {
		if strings.ContainsAny(p.Address, " \t\r\n\"'\\#$@") {
			return fmt.Errorf("%s has the address %q, which is no host and port", p.Name, p.Address)
		}
		host, port, _ := net.SplitHostPort(p.Address) // the topology is valid
		r := router{Name: fmt.Sprint("router-", p.Index), Address: p.Address, Port: port, Near: t.Zones[p.Zone] == zone}
		add(int(p.Zone), r)
		if _, err := netip.ParseAddr(host); err != nil {
			r.Name, r.Address = r.Name+"-dns", r.Address+followsDNS
			add(len(t.Zones)+int(p.Zone), r)
		}
	}
	return configuration.Execute(w, map[string]any{
		"Zone": zone, "Routers": routers, "Address": "${" + AddressVariable + "-" + DefaultAddress + "}",
		"Named": len(routers) > len(listed),
		"Zones": slices.DeleteFunc(checks, func(z zoneChecks) bool { return len(z.Routers) == 0 }),
	})
}
