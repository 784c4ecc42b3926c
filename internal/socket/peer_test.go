package socket_test

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/socket"
)

func TestAPeerOnThisMachineShowsWhatItHasNotRead(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "::1"} {
		t.Run(host, func(t *testing.T) {
			listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", net.JoinHostPort(host, "0"))
			if err != nil {
				t.Skip(err)
			}
			defer func() { _ = listener.Close() }()
			peer, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
			require.NoError(t, err)
			defer func() { _ = peer.Close() }()
			own, err := listener.Accept()
			require.NoError(t, err)
			defer func() { _ = own.Close() }()

			_, err = own.Write(make([]byte, 1000))
			require.NoError(t, err)
			require.Eventually(t, func() bool { return socket.PeersUnread(own) == 1000 }, time.Minute, time.Millisecond)
			_, err = io.ReadFull(peer, make([]byte, 1))
			require.NoError(t, err)
			require.Equal(t, 999, socket.PeersUnread(own))
			require.NoError(t, peer.Close())
			require.Zero(t, socket.PeersUnread(own))
		})
	}
	pipe, _ := net.Pipe()
	require.Zero(t, socket.PeersUnread(pipe))
}
