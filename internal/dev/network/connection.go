package network

import (
	"context"
	"net"
	"sync/atomic"

	"zoneproof/internal/link"
)

// carry serves one connection until both of its directions have ended.
func (n *Network) carry(ctx context.Context, caller *net.TCPConn, to int) {
	from, known := n.byAddress[caller.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()]
	if !known {
		from = to // no fault concerns a caller from outside the cluster
	}
	c := &connection{network: n, caller: caller}
	c.ctx, c.close = context.WithCancel(ctx)
	defer link.CloseWith(c.ctx, caller)()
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
