package frontend

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"

	"zoneproof/internal/door/protocol"
	"zoneproof/internal/handshake"
	"zoneproof/internal/link"
	"zoneproof/internal/terse"
)

var (
	errCancelRequest = errors.New("it was a cancel request")
	errColleague     = errors.New("it was one of the cluster's processes")
)

// negotiate settles encryption, and returns the startup packet that follows.
func (s *server) negotiate(ctx context.Context, c *Client) (*startup, error) {
	packet, err := handshake.Negotiate(opening{s, c}, terse.Choose(c.Lane == nil, handshake.OffersTLS, handshake.Settled))
	if err != nil {
		return nil, err
	}
	if packet.Cancels() {
		s.cancel(ctx, packet.Body)
		return nil, errCancelRequest
	}
	return parseStartup(packet.Code, packet.Body)
}

// opening is a client as a handshake.Conn.
type opening struct {
	server *server
	client *Client
}

func (o opening) Take(n int) ([]byte, error) { return o.client.take(n) }
func (o opening) HasUnread() bool            { return len(o.client.Reader.buffer) > o.client.start }

func (o opening) Peek() (byte, error) {
	if err := o.client.fill(1); err != nil {
		return 0, err
	}
	return o.client.Reader.buffer[o.client.start], nil
}

func (o opening) Answer(answer byte) error {
	o.client.Write([]byte{answer})
	return o.client.Flush()
}

func (o opening) Secure(opened bool) error {
	if opened {
		return o.server.acceptDirectTLS(o.client)
	}
	_, err := o.server.secure(o.client, o.client.raw)
	return err
}

func (s *server) acceptDirectTLS(c *Client) error {
	secured, err := s.secure(c, replayed{c.raw, c.rest()})
	if err != nil {
		return err
	}
	state := secured.ConnectionState()
	if state.NegotiatedProtocol == string(protocol.Purpose) {
		return errDoor
	}
	if len(state.VerifiedChains) > 0 { // only colleagues have theirs verified
		return errors.Join(errColleague, s.answerColleague(c, link.Purpose(state.NegotiatedProtocol)))
	}
	if state.NegotiatedProtocol != handshake.ALPN {
		return handshake.Violation("a connection that opens with TLS must name the protocol " + handshake.ALPN + " by ALPN")
	}
	return nil
}

// rest takes over all that is unread, whether or not it has arrived.
func (c *Client) rest() io.Reader {
	unread := c.Reader.buffer[c.start:]
	c.Reader.buffer, c.start = nil, 0
	return io.MultiReader(bytes.NewReader(unread), c.raw)
}

// replayed is a connection whose first bytes were read too soon.
type replayed struct {
	net.Conn
	all io.Reader
}

func (r replayed) Read(p []byte) (int, error) { return r.all.Read(p) }

func (c *Client) encrypted() bool { return c.conn != c.raw }
