package door

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/door/protocol"
	"zoneproof/internal/socket"
)

// What may stand in a first packet in place of a protocol version.
const (
	cancelCode = 1234<<16 | 5678
	tlsCode    = 1234<<16 | 5679
	gssCode    = 1234<<16 | 5680
)

const (
	lengthBytes, packetHeaderBytes = 4, 8
	maxPacketBytes                 = 64 << 10
	handshakeTimeout               = 10 * time.Second
	// tlsHandshakeRecord is the first byte from a client that opens with TLS.
	tlsHandshakeRecord = 0x16
	// maxRecordBytes is the most that PostgreSQL puts in a record of TLS. With more, libpq can hang.
	maxRecordBytes = 8 << 10
	// readBytes is what an ordinary request fits in.
	readBytes = 4 << 10

	codeCannotConnect, codeUnknownOutcome = "57P03", "08007"
)

var errPacket = errors.New("invalid startup packet")

func fatal(code, message, hint string) []byte {
	encoded, _ := (&pgproto3.ErrorResponse{Severity: "FATAL", SeverityUnlocalized: "FATAL", Code: code, Message: message, Hint: hint}).Encode(nil) // it is short
	return encoded
}

// client is one connection from an application.
type client struct {
	*outbox
	// conn is the outbox, or TLS over it.
	conn       net.Conn
	closeWrite func() error
	address    netip.AddrPort
}

func newClient(raw net.Conn) *client {
	c := &client{outbox: &outbox{Conn: raw, try: func([]byte) int { return 0 }, progress: func() {}, then: func() {}}, closeWrite: raw.Close}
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
func (c *client) write(messages []byte) {
	if secured, ok := c.conn.(*tls.Conn); ok {
		_, _ = socket.WriteRecords(secured, messages, maxRecordBytes)
	} else {
		_, _ = c.conn.Write(messages)
	}
}

func (c *client) hangUp() { c.outbox.hangUp(c.closeWrite) }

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
	cancels := err == nil && binary.BigEndian.Uint32(packet[lengthBytes:]) == cancelCode
	switch {
	case errors.Is(err, errPacket):
		c.write(fatal("08P01", err.Error(), ""))
	case err != nil:
		return
	case cancels && d.cancel(packet[packetHeaderBytes:]):
	case !cancels && !c.secured() && c.address.IsValid() && !c.address.Addr().IsLoopback():
		c.write(fatal("28000", "connections from other machines must use TLS", "Give the door a certificate, and connect with sslmode=verify-full."))
	default: // a router knows what to do with any other cancel request
		d.carry(ctx, c, packet)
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
func (d *Door) negotiate(c *client) ([]byte, error) {
	first := bufio.NewReaderSize(c.outbox, 0)
	c.conn = peeked{c.outbox, first}
	if start, _ := first.Peek(1); d.Certificate != nil && slices.Equal(start, []byte{tlsHandshakeRecord}) { // the next read reports an error
		d.secure(c)
	}
	for asked := map[uint32]bool{}; ; {
		packet, err := readPacket(c.conn)
		if err != nil {
			return nil, err
		}
		code := binary.BigEndian.Uint32(packet[lengthBytes:])
		switch {
		case code != tlsCode && code != gssCode:
			return packet, nil
		case asked[code] || c.secured() || first.Buffered() > 0:
			return nil, errPacket
		case code == tlsCode && d.Certificate != nil:
			c.write([]byte{'S'})
			d.secure(c)
		default:
			c.write([]byte{'N'})
		}
		asked[code] = true
	}
}

func (d *Door) secure(c *client) {
	c.conn = tls.Server(&socket.Bundler{Conn: c.conn}, &tls.Config{
		MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{*d.Certificate}, NextProtos: []string{"postgresql"},
		SessionTicketsDisabled: true, // a resumed connection has no certificate to bind SCRAM to
	})
}

// peeked is a connection whose first bytes have been looked at.
type peeked struct {
	net.Conn
	reader io.Reader
}

func (p peeked) Read(into []byte) (int, error) { return p.reader.Read(into) }

func readPacket(from io.Reader) ([]byte, error) {
	packet := make([]byte, lengthBytes)
	if _, err := io.ReadFull(from, packet); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(packet)
	if length < packetHeaderBytes || length > maxPacketBytes {
		return nil, errPacket
	}
	packet = append(packet, make([]byte, length-lengthBytes)...)
	_, err := io.ReadFull(from, packet[lengthBytes:])
	return packet, err
}
