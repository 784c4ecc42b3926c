package frontend

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"github.com/pires/go-proxyproto"

	"zoneproof/internal/cpu"
	"zoneproof/internal/handshake"
)

// A balancer uses the clients' port for everything, so it needs no other to be open,
// and checks the one that matters. No client's first byte is one of these.
const (
	proxyByte     = '\r' // version 2 of the PROXY protocol
	readinessByte = 'G'  // GET /readyz
	loadByte      = 'l'  // "load\n", from HAProxy's agent-check

	proxyHeaderBytes = 16
	// leastWeight is in percent, for a router that has no room but can still serve. A
	// connection outlasts the load that placed it, so a busy moment must not count for much.
	leastWeight = 40
)

var errCheck = errors.New("it was a balancer's check")

// meetBalancer takes what a balancer sends before a client's bytes, or in their place.
func (s *server) meetBalancer(ctx context.Context, c *Client) error {
	if c.Lane != nil {
		s.meetDoor(c)
		return nil
	}
	if err := c.fill(1); err != nil {
		return err
	}
	if c.Reader.buffer[c.start] == proxyByte {
		if err := s.readProxyHeader(c); err != nil {
			return err
		}
		if err := c.fill(1); err != nil {
			return err
		}
	}
	switch c.Reader.buffer[c.start] {
	case readinessByte:
		return errors.Join(errCheck, s.answerReadiness(ctx, c))
	case loadByte:
		_, err := fmt.Fprintf(c.raw, "%d%%\n", s.weight())
		return errors.Join(errCheck, err)
	}
	return nil
}

// readProxyHeader takes the header from anyone, and believes it only from a trusted address.
func (s *server) readProxyHeader(c *Client) error {
	if err := c.fill(proxyHeaderBytes); err != nil {
		return err
	}
	start := c.Reader.buffer[c.start:]
	if !bytes.HasPrefix(start, proxyproto.SIGV2) {
		return handshake.Violation("invalid length of startup packet")
	}
	whole, err := c.take(proxyHeaderBytes + int(binary.BigEndian.Uint16(start[proxyHeaderBytes-2:])))
	if err != nil {
		return err
	}
	header, err := proxyproto.Read(bufio.NewReader(bytes.NewReader(whole)))
	if err != nil {
		return handshake.Violation("invalid PROXY protocol header: " + err.Error())
	}
	if source, _, ok := header.TCPAddrs(); ok && s.trusts(c.address.Addr()) && header.Command.IsProxy() {
		c.address = addressOf(source)
	}
	return nil
}

func (s *server) trusts(peer netip.Addr) bool {
	return peer.IsLoopback() || slices.ContainsFunc(s.FrontDoors, func(p netip.Prefix) bool { return p.Contains(peer) })
}

func addressOf(address net.Addr) netip.AddrPort {
	tcp, _ := address.(*net.TCPAddr) // any other has no valid address
	return netip.AddrPortFrom(tcp.AddrPort().Addr().Unmap(), tcp.AddrPort().Port())
}

// local says that the client's bytes have crossed no network, before a front door or after it.
func (c *Client) local() bool {
	return c.address.Addr().IsLoopback() && addressOf(c.raw.RemoteAddr()).Addr().IsLoopback()
}

func (s *server) answerReadiness(ctx context.Context, c *Client) error {
	request, err := http.ReadRequest(bufio.NewReader(io.LimitReader(c.rest(), handshake.MaxBytes)))
	if err != nil {
		return err
	}
	status, text := http.StatusOK, "ok"
	switch why := s.Ready(); {
	case request.URL.Path != "/readyz":
		status, text = http.StatusNotFound, "this port has only /readyz"
	case ctx.Err() != nil:
		status, text = http.StatusServiceUnavailable, errStopping.Message
	case why != nil:
		status, text = http.StatusServiceUnavailable, why.Error()
	}
	text += "\n"
	response := http.Response{StatusCode: status, ProtoMajor: 1, Close: true, ContentLength: int64(len(text)), Body: io.NopCloser(strings.NewReader(text))}
	packet := bufio.NewWriter(c.raw)
	return errors.Join(response.Write(packet), packet.Flush())
}

// weight is the share of new clients that the router asks for, in percent. It runs
// out of room while its machine could still take the clients of a lost zone.
func (s *server) weight() int {
	if s.Counts.clients.Load() >= s.limits.clients {
		return 0
	}
	return 100 - int((100-leastWeight)*cpu.Pressure())
}
