// Package network stands between processes on one machine as a TCP proxy, and
// delays or silently holds their traffic, without root. Each host has an IP
// address of its own and dials from it, so the proxy knows both ends.
package network

import (
	"context"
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

// Network is a running proxy.
type Network struct {
	hosts     []Host
	byAddress map[netip.Addr]int
	roundTrip time.Duration
	rules     atomic.Pointer[[]rule]
	clock     *clock

	stop    context.CancelFunc
	serving sync.WaitGroup

	mu   sync.Mutex // also held to replace the rules
	held map[*flow]struct{}
}

// Start listens on the hosts' public addresses. The round trip applies between zones.
func Start(hosts []Host, roundTrip time.Duration, log *slog.Logger) (*Network, error) {
	clock, err := newClock()
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	n := &Network{hosts: hosts, byAddress: map[netip.Addr]int{}, roundTrip: roundTrip, clock: clock, stop: stop, held: map[*flow]struct{}{}}
	n.rules.Store(new([]rule))
	for i, host := range hosts {
		n.byAddress[host.Private.Addr()] = i
	}
	n.serving.Go(func() { clock.run(ctx) })
	for to, host := range hosts {
		if !host.Public.IsValid() {
			continue
		}
		listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(ctx, "tcp", host.Public.String())
		if err != nil {
			n.Close()
			return nil, fmt.Errorf("start the network: %w", err)
		}
		n.serving.Go(func() {
			link.Accept(ctx, listener, log, func(caller net.Conn) { n.carry(ctx, caller.(*net.TCPConn), to) })
		})
	}
	return n, nil
}

// Close drops every connection.
func (n *Network) Close() {
	n.stop()
	n.serving.Wait()
}

// carry serves one connection until both of its directions have ended.
func (n *Network) carry(ctx context.Context, caller *net.TCPConn, to int) {
	from, known := n.byAddress[caller.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()]
	if !known {
		from = to // no fault concerns a caller from outside the cluster
	}
	c := &connection{network: n, caller: caller}
	c.ctx, c.close = context.WithCancel(ctx)
	c.out, c.back = newFlow(c, from, to), newFlow(c, to, from)
	c.back.sink = caller
	c.out.send(segment{event: open})
	c.out.read(caller)
	<-c.ctx.Done()
}

// connection joins a caller to a callee. Ending ctx closes both sockets.
type connection struct {
	network   *Network
	ctx       context.Context
	close     context.CancelFunc
	caller    *net.TCPConn
	out, back *flow
	finished  atomic.Int32
}

// dial reaches the callee, or sends its refusal back to the caller.
func (c *connection) dial() *net.TCPConn {
	conn, err := (&net.Dialer{KeepAlive: -1}).DialContext(c.ctx, "tcp", c.network.hosts[c.out.to].Private.String())
	if err != nil {
		c.back.send(segment{event: reset})
		return nil
	}
	link.CloseWith(c.ctx, conn)
	callee := conn.(*net.TCPConn)
	go c.back.read(callee)
	return callee
}

// finish notes that one direction will deliver nothing more.
func (c *connection) finish() {
	if c.finished.Add(1) == 2 {
		c.close()
	}
}
