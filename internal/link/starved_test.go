package link

import (
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/socket"
)

func TestALinkLastsThoughOnlyItsTimersGetACore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		core := make(chan struct{})
		defer close(core)
		starved, peer := open(near, func() { <-core }), New(far)
		defer func() { _, _ = starved.Close(), peer.Close() }()
		go func() { _, _ = peer.Receive() }()
		starved.Watch()
		peer.Watch()
		time.Sleep(longestDeafness)
		require.NoError(t, starved.Err())
		require.NoError(t, peer.Err())
	})
}

func TestWhatWaitsInTheKernelIsNoSilence(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	near, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	far, err := listener.Accept()
	require.NoError(t, err)
	defer func() { _ = far.Close() }()
	conn := New(abrupt{tls.Client(&socket.Bundler{Conn: socket.Wrap(near)}, new(tls.Config))})
	defer func() { _ = conn.Close() }()
	conn.reading.Store(true) // as does a reader that then waits for a core
	require.False(t, conn.Deaf())
	_, err = far.Write([]byte{1})
	require.NoError(t, err)
	require.Eventually(t, conn.Deaf, time.Minute, time.Millisecond)
}
