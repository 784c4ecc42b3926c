package socket_test

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"zoneproof/internal/socket"
)

func TestDialFromReservesNoPort(t *testing.T) {
	listener, err := socket.Listen("127.0.0.1:0", false)
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	source := net.IPv4(127, 0, 0, 9)
	dialer := socket.DialFrom(source, time.Minute)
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

// A filter on the far socket drops its packets, as a firewall that has forgotten the flow would.
func TestADialedConnectionThatIsDroppedInSilenceFails(t *testing.T) {
	for name, request := range map[string]string{"idle": "", "with a request under way": "request"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener, err := socket.Listen("127.0.0.1:0", false)
			require.NoError(t, err)
			defer func() { _ = listener.Close() }()
			dialer := socket.DialFrom(nil, 2*time.Second)
			near, err := dialer.DialContext(t.Context(), "tcp", listener.Addr().String())
			require.NoError(t, err)
			defer func() { _ = near.Close() }()
			far, err := listener.Accept()
			require.NoError(t, err)
			defer func() { _ = far.Close() }()

			raw, err := far.(*net.TCPConn).SyscallConn()
			require.NoError(t, err)
			dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
			require.NoError(t, raw.Control(func(fd uintptr) {
				err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
			}))
			require.NoError(t, err)
			_, err = near.Write([]byte(request))
			require.NoError(t, err)
			require.NoError(t, near.SetReadDeadline(time.Now().Add(time.Minute)))
			_, err = near.Read(make([]byte, 1))
			require.ErrorIs(t, err, unix.ETIMEDOUT)
		})
	}
}
