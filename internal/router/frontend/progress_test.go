package frontend

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAClientIsStillOnlyWhileItIsWaitedFor(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	far, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer func() { _ = far.Close() }()
	near, err := listener.Accept()
	require.NoError(t, err)
	defer func() { _ = near.Close() }()

	const size, moment = 64 << 20, 50 * time.Millisecond // no socket holds so much
	client, written := newClient(near, nil), make(chan error)
	go func() {
		client.Write(make([]byte, size))
		written <- client.Flush()
	}()
	require.Eventually(t, func() bool { return client.Stillness() > moment }, time.Minute, time.Millisecond)
	before, _ := client.Taken()
	_, err = io.CopyN(io.Discard, far, size)
	require.NoError(t, err)
	require.NoError(t, <-written)
	after, _ := client.Taken()
	require.Greater(t, after, before)
	time.Sleep(moment)
	require.Zero(t, client.Stillness())
}
