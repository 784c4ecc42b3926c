// Package network stands between processes on one machine as a TCP proxy, and
// delays or silently holds their traffic, without root. Each host has an IP
// address of its own and dials from it, so the proxy knows both ends.
package network

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"zoneproof/internal/link"
)

// Host is one process. Elsewhere in this package its index names it.
type Host struct {
	Zone int
	// Private is where the process listens. It dials from the same IP address.
	Private netip.AddrPort
	// Public, if set, is where the proxy listens on its behalf.
	Public netip.AddrPort
}

// Plan is what a proxy carries.
type Plan struct {
	Hosts []Host
	// RoundTrip is the distance between zones.
	RoundTrip time.Duration
}

// Proxy carries the connections to those hosts of a plan that have a public address.
type Proxy interface {
	// Enforce returns once the rules are in force.
	Enforce(Rules) error
	// Close drops every connection.
	Close() error
}

// Network is a Proxy within this process.
type Network struct {
	hosts     []Host
	byAddress map[netip.Addr]int
	roundTrip time.Duration
	rules     atomic.Pointer[Rules]
	clock     *clock

	stop    context.CancelFunc
	serving sync.WaitGroup

	mu   sync.Mutex // also held to replace the rules
	held map[*flow]struct{}
}

// Start listens on the hosts' public addresses.
func Start(plan Plan, log *slog.Logger) (*Network, error) {
	clock, err := newClock()
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	n := &Network{hosts: plan.Hosts, byAddress: map[netip.Addr]int{}, roundTrip: plan.RoundTrip, clock: clock, stop: stop, held: map[*flow]struct{}{}}
	n.rules.Store(new(Rules))
	for i, host := range n.hosts {
		n.byAddress[host.Private.Addr()] = i
	}
	n.serving.Go(func() { clock.run(ctx) })
	for to, host := range n.hosts {
		if !host.Public.IsValid() {
			continue
		}
		listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(ctx, "tcp", host.Public.String())
		if err != nil {
			return nil, errors.Join(fmt.Errorf("start the network: %w", err), n.Close())
		}
		n.serving.Go(func() {
			link.Accept(ctx, listener, log, func(caller net.Conn) { n.carry(ctx, caller.(*net.TCPConn), to) })
		})
	}
	return n, nil
}

// Close drops every connection.
func (n *Network) Close() error {
	n.stop()
	n.serving.Wait()
	return nil
}

// Enforce puts new rules in force for all pairs at once.
func (n *Network) Enforce(rules Rules) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.rules.Store(&rules)
	for f := range n.held {
		go f.deliver()
	}
	clear(n.held)
	return nil
}

// between is the state of a directed pair, with the distance between zones.
func (n *Network) between(from, to int) Fault {
	fault := n.rules.Load().between(from, to)
	if n.hosts[from].Zone != n.hosts[to].Zone {
		fault.Delay += n.roundTrip / 2
	}
	return fault
}

// hold keeps a flow until the rules change, if its pair is cut.
func (n *Network) hold(f *flow) bool {
	if !n.between(f.from, f.to).Cut {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	cut := n.between(f.from, f.to).Cut // a change may have come in between
	if cut {
		n.held[f] = struct{}{}
	}
	return cut
}
