package socket_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/socket"
)

func pair(t *testing.T) (near, far *socket.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _, _ = dialed.Close(), accepted.Close(), listener.Close() })
	return socket.Wrap(dialed), socket.Wrap(accepted)
}

func TestAWriteLargerThanTheSocketArrivesWhole(t *testing.T) {
	near, far := pair(t)
	sent := make([]byte, 32<<20)
	_, _ = rand.Read(sent)
	written := make(chan int, 1)
	go func() {
		n, _ := near.Write(sent)
		_ = near.CloseWrite()
		written <- n
	}()
	received, err := io.ReadAll(far)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received))
	require.Len(t, sent, <-written)
}

func TestFailuresAreThoseOfPackageNet(t *testing.T) {
	near, far := pair(t)
	buffer := make([]byte, 1)
	require.NoError(t, near.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := near.Read(buffer)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, near.Conn.(*net.TCPConn).SetLinger(0))
	require.NoError(t, near.Close())
	_, err = near.Write(buffer)
	require.ErrorIs(t, err, net.ErrClosed)
	_, err = far.Read(buffer)
	require.ErrorIs(t, err, syscall.ECONNRESET)
}
