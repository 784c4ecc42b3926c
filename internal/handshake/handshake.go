// Package handshake is how a PostgreSQL client's connection opens and ends, at a router and at a door.
package handshake

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/socket"
)

const (
	// MaxBytes bounds each message from a client that hasn't logged in.
	// It has room for the token of a session that has written to every shard.
	MaxBytes = 64 << 10
	// ALPN is PostgreSQL's name in a handshake of TLS.
	ALPN = "postgresql"

	lengthBytes, codeBytes = 4, 4
	// tlsHandshakeRecord is the first byte from a client that opens with TLS.
	tlsHandshakeRecord = 0x16
	// maxRecordBytes is the most that PostgreSQL puts in a record of TLS. With more, libpq's asynchronous
	// calls can leave the rest of a record unread in OpenSSL, and wait for ever on an empty socket.
	maxRecordBytes = 8 << 10
)

// What may stand in a first packet in place of a protocol version.
const (
	cancelCode = 1234<<16 | 5678
	tlsCode    = 1234<<16 | 5679
	gssCode    = 1234<<16 | 5680
)

// Encryption is what a connection can still get.
type Encryption int

// A server offers TLS or none, unless another has settled that with the client.
const (
	OffersTLS Encryption = iota
	OffersNone
	Settled
)

// Conn is a client's connection, with the buffer of whoever serves it.
type Conn interface {
	// Peek waits for the next byte, and leaves it unread.
	Peek() (byte, error)
	// Take reads bytes that are valid until the next call.
	Take(n int) ([]byte, error)
	// HasUnread says whether the buffer holds more.
	HasUnread() bool
	// Answer sends one byte.
	Answer(byte) error
	// Secure goes on in TLS. If the client has opened with that, it begins at the unread bytes.
	Secure(opened bool) error
}

// Packet is a startup packet or a cancel request.
type Packet struct {
	// Code is the protocol's version, unless the packet cancels.
	Code uint32
	Body []byte
}

// Cancels says that the Body is a cancel key.
func (p Packet) Cancels() bool { return p.Code == cancelCode }

// Encode returns the packet as it was sent.
func (p Packet) Encode() []byte {
	length := binary.BigEndian.AppendUint32(nil, uint32(lengthBytes+codeBytes+len(p.Body)))
	return append(binary.BigEndian.AppendUint32(length, p.Code), p.Body...)
}

// Negotiate settles encryption, and returns the packet that follows. A *pgconn.PgError is for the client to read.
func Negotiate(c Conn, encryption Encryption) (Packet, error) {
	first, err := c.Peek()
	if err == nil && first == tlsHandshakeRecord && encryption == OffersTLS {
		encryption, err = Settled, c.Secure(true)
	}
	for asked := map[uint32]bool{}; err == nil; {
		var packet Packet
		switch packet, err = readPacket(c); {
		case err != nil || packet.Code != tlsCode && packet.Code != gssCode:
			return packet, err
		case asked[packet.Code] || encryption == Settled:
			err = Violation("encryption has been negotiated already")
		case c.HasUnread():
			err = Violation("received unencrypted data after a request for encryption")
		case packet.Code == gssCode || encryption == OffersNone:
			asked[packet.Code], err = true, c.Answer('N')
		default:
			if err = c.Answer('S'); err == nil {
				encryption, err = Settled, c.Secure(false)
			}
		}
	}
	return Packet{}, err
}

func readPacket(c Conn) (Packet, error) {
	header, err := c.Take(lengthBytes)
	if err != nil {
		return Packet{}, err
	}
	length := binary.BigEndian.Uint32(header)
	if length < lengthBytes+codeBytes || length > MaxBytes {
		return Packet{}, Violation("invalid length of startup packet")
	}
	body, err := c.Take(int(length - lengthBytes))
	if err != nil {
		return Packet{}, err
	}
	return Packet{binary.BigEndian.Uint32(body), body[codeBytes:]}, nil
}

// Violation is the error for a client that breaks the protocol.
func Violation(message string) *pgconn.PgError {
	return &pgconn.PgError{Severity: "FATAL", Code: "08P01", Message: message}
}

// TLS is what a server shows its clients.
func TLS(certificate tls.Certificate) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{certificate}, NextProtos: []string{ALPN},
		SessionTicketsDisabled: true, // a resumed connection has no certificate to bind SCRAM to
	}
}

// Write sends to a client. Any TLS must be over a socket.Bundler.
func Write(conn net.Conn, data []byte) (int, error) {
	if secured, ok := conn.(*tls.Conn); ok {
		return socket.WriteRecords(secured, data, maxRecordBytes)
	}
	return conn.Write(data)
}

// CloseWrite ends what is sent on conn, which is raw or TLS over it. TLS ends first, or libpq would report that a cancel request has failed.
func CloseWrite(conn, raw net.Conn) (err error) {
	if secured, ok := conn.(*tls.Conn); ok {
		err = secured.CloseWrite()
	}
	half, ok := raw.(interface{ CloseWrite() error })
	if !ok {
		return errors.Join(err, errors.ErrUnsupported)
	}
	return errors.Join(err, half.CloseWrite())
}
