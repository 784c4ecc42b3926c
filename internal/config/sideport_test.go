package config

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

type listensAt struct {
	net.Listener
	ip string
}

func (l listensAt) Addr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(l.ip)} }

func TestSidePortIsOnLoopbackUnlessNamed(t *testing.T) {
	for _, c := range []struct{ flag, listens, want string }{
		{"loopback", "::", "127.0.0.1:9400"},
		{"loopback", "192.0.2.1", "127.0.0.1:9400"},
		{"loopback", "127.3.0.1", "127.3.0.1:9400"},
		{"0.0.0.0", "::", "0.0.0.0:9400"},
		{"[::1]:99", "::", "[::1]:99"},
		{"off", "::", "invalid AddrPort"},
	} {
		var port SidePort
		require.NoError(t, port.Set(c.flag))
		require.Equal(t, c.want, port.For(&Process{Listener: listensAt{ip: c.listens}, port: 7400}, 2000).String())
	}
	require.Error(t, new(SidePort).Set(":9400"))
}
