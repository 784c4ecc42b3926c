package frontend

import (
	"bytes"
	"net"
	"net/netip"
	"testing"

	"github.com/pires/go-proxyproto"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/pgsql"
)

type scriptedFrom struct {
	scripted
	peer string
}

func tcpAddress(ip string) *net.TCPAddr { return &net.TCPAddr{IP: net.ParseIP(ip), Port: 1} }

func (s scriptedFrom) RemoteAddr() net.Addr { return tcpAddress(s.peer) }

func TestOnlyATrustedFrontDoorIsBelievedAboutItsClient(t *testing.T) {
	s := &server{Config: Config{FrontDoors: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/28")}}}
	for _, c := range []struct {
		peer, claimed, believed string
		local                   bool
	}{
		{"192.0.2.1", "198.51.100.7", "198.51.100.7", false},
		{"192.0.2.99", "198.51.100.7", "192.0.2.99", false},
		{"127.0.0.1", "127.0.0.9", "127.0.0.9", true},
		// In each of these, one of the two hops crosses a network, so the client needs TLS.
		{"127.0.0.1", "198.51.100.7", "198.51.100.7", false},
		{"192.0.2.1", "127.0.0.1", "127.0.0.1", false},
		{"192.0.2.99", "127.0.0.1", "192.0.2.99", false},
	} {
		header, err := proxyproto.HeaderProxyFromAddrs(2, tcpAddress(c.claimed), tcpAddress("192.0.2.2")).Format()
		require.NoError(t, err)
		client := newClient(scriptedFrom{scripted{input: bytes.NewReader(append(header, 0, 7))}, c.peer}, nil)
		require.NoError(t, s.meetBalancer(t.Context(), client))
		require.Equal(t, c.believed, client.address.Addr().String(), c)
		require.Equal(t, c.local, client.local(), c)
		next, err := client.take(2)
		require.NoError(t, err)
		require.Equal(t, []byte{0, 7}, next, "the client's own bytes follow")
	}
}

func TestADamagedProxyHeaderIsRefused(t *testing.T) {
	for _, header := range []string{"\r\n\r\nnot the signature", string(proxyproto.SIGV2) + "\x21\x11\x00\x02xx", string(proxyproto.SIGV2) + "\x71\x11\x00\x00"} {
		err := new(server).meetBalancer(t.Context(), newClient(scripted{input: bytes.NewReader([]byte(header))}, nil))
		require.Equal(t, "08P01", pgsql.State(err), "%q", header)
	}
}
