package door

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/door/protocol"
	"zoneproof/internal/handshake"
	"zoneproof/internal/socket"
	"zoneproof/internal/terse"
)

const (
	lengthBytes      = 4
	handshakeTimeout = 10 * time.Second
	// readBytes is what an ordinary request fits in.
	readBytes = 4 << 10

	codeCannotConnect, codeUnknownOutcome = "57P03", "08007"
)

func fatal(code, message, hint string) []byte {
	encoded, _ := (&pgproto3.ErrorResponse{Severity: "FATAL", SeverityUnlocalized: "FATAL", Code: code, Message: message, Hint: hint}).Encode(nil) // it is short
	return encoded
}

// client is one connection from an application.
type client struct {
	*outbox
	// conn is the outbox, or TLS over it.
	conn    net.Conn
	address netip.AddrPort
}

func newClient(raw net.Conn) *client {
	c := &client{outbox: &outbox{Conn: raw, try: func([]byte) int { return 0 }, progress: func() {}, then: func() {}, closeWrite: raw.Close}}
	if tcp, ok := raw.(*net.TCPConn); ok {
		quick, peer := socket.Wrap(tcp), tcp.RemoteAddr().(*net.TCPAddr).AddrPort()
		quick.LimitUnsent(protocol.CreditBytes)
		c.Conn, c.try, c.closeWrite, c.address = quick, quick.TryWrite, tcp.CloseWrite, netip.AddrPortFrom(peer.Addr().Unmap(), peer.Port())
	}
	c.conn = c.outbox
	return c
}

func (c *client) secured() bool {
	_, is := c.conn.(*tls.Conn)
	return is
}

// write never waits. A client that has gone is noticed by its reader.
func (c *client) write(messages []byte) { _, _ = handshake.Write(c.conn, messages) }

func (c *client) hangUp() { _ = handshake.CloseWrite(c.conn, c.outbox) } // it fails only if the client has gone

func (d *Door) serveClient(ctx context.Context, raw net.Conn) {
	c := newClient(raw)
	defer d.connections.Add(-1)
	if d.connections.Add(1) > int64(d.MaxClients) {
		c.write(fatal("53300", "this door has too many clients already", "Raise its limit on open files."))
		return
	}
	_ = raw.SetDeadline(time.Now().Add(handshakeTimeout)) // the first read reports a closed connection
	packet, err := d.negotiate(c)
	_ = raw.SetDeadline(time.Time{})
	switch refusal, refused := errors.AsType[*pgconn.PgError](err); {
	case refused:
		c.write(fatal(refusal.Code, refusal.Message, ""))
	case err != nil:
		return
	case packet.Cancels() && d.cancel(packet.Body):
	case !packet.Cancels() && !c.secured() && c.address.IsValid() && !c.address.Addr().IsLoopback():
		c.write(fatal("28000", "connections from other machines must use TLS", "Give the door a certificate, and connect with sslmode=verify-full."))
	default: // a router knows what to do with any other cancel request
		d.carry(ctx, c, packet.Encode())
	}
	c.hangUp()
	_, _ = io.Copy(io.Discard, raw) // until the client closes, or its time is up
	c.draining.Wait()               // it may have closed only its sending side
}

func (d *Door) cancel(key []byte) (known bool) {
	s := d.withCancelKey(key)
	if s != nil {
		s.cancel()
	}
	return s != nil
}

// carry runs a session until either side ends it.
func (d *Door) carry(ctx context.Context, c *client, startup []byte) {
	s := &session{door: d, client: c, startup: startup, bookmark: bookmark{kept: map[string]*[]byte{}}}
	s.room.L = &s.mu
	c.onProgress(s.noteWritten)
	d.include(d.sessions, s, true)
	s.seekRouter()
	defer s.close()
	defer context.AfterFunc(ctx, s.close)()
	for buffer := make([]byte, readBytes); ; {
		n, err := c.conn.Read(buffer)
		if !d.active.Load() {
			d.active.Store(true)
		}
		if n > 0 && !s.take(buffer[:n]) || err != nil {
			if errors.Is(err, io.EOF) {
				s.takeEnd()
			}
			return
		}
		if n == len(buffer) && n < protocol.MaxInputBytes {
			buffer = make([]byte, 4*n)
		}
	}
}

// negotiate settles encryption, and returns the packet that follows.
func (d *Door) negotiate(c *client) (handshake.Packet, error) {
	first := bufio.NewReaderSize(c.outbox, 0)
	c.conn = peeked{c.outbox, first}
	return handshake.Negotiate(opening{c, first, d.Certificate}, terse.Choose(d.Certificate != nil, handshake.OffersTLS, handshake.OffersNone))
}

// opening is a client as a handshake.Conn.
type opening struct {
	client      *client
	first       *bufio.Reader
	certificate *tls.Certificate
}

func (o opening) HasUnread() bool { return o.first.Buffered() > 0 }

func (o opening) Peek() (byte, error) {
	start, err := o.first.Peek(1)
	if err != nil {
		return 0, err
	}
	return start[0], nil
}

func (o opening) Take(n int) ([]byte, error) {
	taken := make([]byte, n)
	_, err := io.ReadFull(o.client.conn, taken)
	return taken, err
}

func (o opening) Answer(answer byte) error {
	o.client.write([]byte{answer})
	return nil
}

func (o opening) Secure(bool) error {
	secured := tls.Server(&socket.Bundler{Conn: o.client.conn}, handshake.TLS(*o.certificate))
	o.client.conn = secured
	return secured.Handshake()
}

// peeked is a connection whose first bytes have been looked at.
type peeked struct {
	net.Conn
	reader io.Reader
}

func (p peeked) Read(into []byte) (int, error) { return p.reader.Read(into) }
