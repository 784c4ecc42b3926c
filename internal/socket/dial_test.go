package socket_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"zoneproof/internal/socket"
)

func TestDialFromReservesNoPort(t *testing.T) {
	listener, err := socket.Listen("127.0.0.1:0", false)
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	source := net.IPv4(127, 0, 0, 9)
	dialer := socket.DialFrom(source)
	conn, err := dialer.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer func() { _ = conn.Close() }()
	require.True(t, source.Equal(conn.LocalAddr().(*net.TCPAddr).IP))

	raw, err := conn.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(fd uintptr) {
		late, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT)
		require.NoError(t, err)
		require.Equal(t, 1, late)
	}))
}
