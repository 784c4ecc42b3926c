package frontend

import (
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"zoneproof/internal/catalog"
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
	// PID is the one in its cancel key.
	PID uint32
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
}

func newClient(raw net.Conn, large *room) *Client {
	c := &Client{raw: raw, address: addressOf(raw.RemoteAddr()), Reader: Reader{large: large}}
	c.stop = c.Interrupt
	c.use(raw)
	return c
}

func (c *Client) use(conn net.Conn) { c.conn, c.source, c.sink = conn, conn, answers{c} }

// OnCancel sets what a CancelRequest with this client's key does. It is called on
// another goroutine, and must not block.
func (c *Client) OnCancel(cancel func()) { c.onCancel.Store(&cancel) }

// Gone reports whether the client has closed its side of the connection. It
// doesn't block, reads nothing, and may be called from any goroutine.
func (c *Client) Gone() bool {
	socket, ok := c.raw.(syscall.Conn)
	if !ok {
		return false
	}
	polled := []unix.PollFd{{Events: unix.POLLRDHUP}}
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			polled[0].Fd = int32(fd)
			_, _ = unix.Poll(polled, 0) // a failed poll reports nothing, and the caller asks again
		})
	}
	return err != nil || polled[0].Revents != 0
}

// StopReading makes the present Read fail, and every later one that must wait. It may be
// called from any goroutine.
func (c *Client) StopReading() {
	_ = c.raw.SetReadDeadline(time.Now()) // it fails only on a closed connection
}

// Interrupt ends a read at once, and a write soon. It may be called from any goroutine.
func (c *Client) Interrupt() {
	c.StopReading()
	_ = c.raw.SetWriteDeadline(time.Now().Add(lastWords))
}

// hangUp flushes, and lets the client read to the end. Closing a socket that has
// unread input resets it, which can destroy the last answer on its way.
func (c *Client) hangUp() {
	c.release()
	if c.raw.SetDeadline(time.Now().Add(lastWords)) != nil || c.Flush() != nil {
		return
	}
	if half, ok := c.conn.(interface{ CloseWrite() error }); ok && half.CloseWrite() == nil {
		_, _ = io.Copy(io.Discard, c.raw) // until the client closes, or the deadline
	}
}
