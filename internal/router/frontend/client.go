package frontend

import (
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"zoneproof/internal/catalog"
	"zoneproof/internal/handshake"
	"zoneproof/internal/prefetch"
	"zoneproof/internal/router/doorway"
	"zoneproof/internal/socket"
	"zoneproof/internal/wire"
)

// Client is one connection. Only its session's goroutine may read and write.
type Client struct {
	// Role is who logged in, as the catalog had it then.
	Role catalog.Role
	// Settings are those of the startup packet, in the order to apply them.
	// Their names are in lower case.
	Settings []wire.Setting
	// AdminOnly says that the client gave AdminSetting. It may have been let in
	// while the router is full or cut off, so it must run admin functions only.
	AdminOnly bool
	// Unconfirmed says that no primary has confirmed the catalog by which it logged in.
	Unconfirmed bool
	// PID is the one in its cancel key.
	PID uint32
	// Lane is nil unless the client is behind a door.
	Lane *doorway.Lane
	// Counts are the router's.
	Counts *Counts

	Reader
	Writer

	raw net.Conn
	// address is the client's own, if a trusted front door has given it, and otherwise raw's.
	address netip.AddrPort
	// conn is raw, or TLS over it.
	conn net.Conn
	// minor is the minor version of the protocol.
	minor    uint16
	onCancel atomic.Pointer[func()]
	// awaited is when the present read or write began, since processStart, or zero between them.
	awaited atomic.Int64
	nudging nudging
}

func newClient(raw net.Conn, large *room) *Client {
	c := &Client{raw: raw, address: addressOf(raw.RemoteAddr()), Reader: Reader{large: large}}
	c.stop = c.Interrupt
	c.Lane, _ = raw.(*doorway.Lane)
	c.use(raw)
	return c
}

func (c *Client) use(conn net.Conn) { c.conn, c.source, c.sink = conn, traffic{c}, traffic{c} }

// traffic is a client's connection as its Reader and its Writer see it.
type traffic struct{ client *Client }

func (t traffic) Read(into []byte) (int, error) {
	t.client.awaited.Store(int64(time.Since(processStart)))
	defer t.client.awaited.Store(0)
	return t.client.conn.Read(into)
}

func (t traffic) Write(data []byte) (int, error) {
	t.client.awaited.Store(int64(time.Since(processStart)))
	defer t.client.awaited.Store(0)
	return t.client.answer(data)
}

// OnCancel sets what a CancelRequest with this client's key does. It is called on
// another goroutine, and must not block.
func (c *Client) OnCancel(cancel func()) { c.onCancel.Store(&cancel) }

// StopReading makes the present Read fail, and every later one that must wait. It may be
// called from any goroutine.
func (c *Client) StopReading() {
	c.nudging.mu.Lock()
	defer c.nudging.mu.Unlock()
	c.nudging.stopped = true
	_ = c.raw.SetReadDeadline(time.Now()) // it fails only on a closed connection
}

// Interrupt ends a read at once, and a write soon. It may be called from any goroutine.
func (c *Client) Interrupt() { c.interrupt(0) }

// interrupt leaves the session some time to find its last answer.
func (c *Client) interrupt(grace time.Duration) {
	c.StopReading()
	_ = c.raw.SetWriteDeadline(time.Now().Add(grace + lastWords))
}

// hangUp flushes, and lets the client read to the end. Closing a socket that has
// unread input resets it, which can destroy the last answer on its way.
func (c *Client) hangUp() {
	c.release()
	if c.raw.SetDeadline(time.Now().Add(lastWords)) != nil || c.Flush() != nil {
		return
	}
	if handshake.CloseWrite(c.conn, c.raw) == nil {
		_, _ = io.Copy(io.Discard, c.raw) // until the client closes, or the deadline
	}
}

// ListHot lists the memory that an answer passes through.
func (c *Client) ListHot(hot *prefetch.List) {
	prefetch.Add(hot, c)
	prefetch.Add(hot, c.Lane)
	if secured, ok := c.conn.(*tls.Conn); ok {
		prefetch.Add(hot, secured)
		prefetch.Add(hot, secured.NetConn().(*turnTaker))
	}
	if raw, ok := c.raw.(*socket.Conn); ok {
		prefetch.Add(hot, raw)
	}
}
