package link_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"zoneproof/internal/creds"
	"zoneproof/internal/link"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func endpoint(t *testing.T, authority *creds.Identity, name string) *link.Endpoint {
	issued, err := authority.Issue(name)
	require.NoError(t, err)
	dir := t.TempDir()
	require.NoError(t, issued.Save(dir))
	loaded, err := creds.Load(dir)
	require.NoError(t, err)
	return link.NewEndpoint(loaded, nil)
}

func TestBothEndsMustProveWhoTheyAre(t *testing.T) {
	ours, err := creds.NewAuthority("ours")
	require.NoError(t, err)
	theirs, err := creds.NewAuthority("theirs")
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	defer func() { stop(); <-stopped }()
	node := endpoint(t, ours, "node:0a")
	go func() {
		defer close(stopped)
		node.Serve(ctx, listener, map[link.Purpose]link.Handler{
			link.Queries: func(_ context.Context, conn net.Conn, peer string) error {
				_, err := io.WriteString(conn, peer)
				return err
			},
		}, slog.New(slog.DiscardHandler))
	}()
	greeting := func(from *link.Endpoint, name string, purpose link.Purpose) string {
		conn, err := from.Dial(ctx, listener.Addr().String(), name, purpose)
		if err != nil {
			return ""
		}
		defer link.CloseWith(ctx, conn)()
		text, _ := io.ReadAll(conn)
		return string(text)
	}

	router := endpoint(t, ours, "router:0")
	require.Equal(t, "router:0", greeting(router, "node:0a", link.Queries))
	require.Empty(t, greeting(router, "node:0b", link.Queries), "another node at that address")
	require.Empty(t, greeting(router, "node:0a", "zoneproof-queries/0"), "another version")
	foreign, err := theirs.Issue("router:0")
	require.NoError(t, err)
	foreign.Authority = ours.Authority
	require.Empty(t, greeting(link.NewEndpoint(foreign, nil), "node:0a", link.Queries), "another cluster's router")
}

func TestFramesArriveWholeAndInOrder(t *testing.T) {
	near, far := net.Pipe()
	sender, receiver := link.New(near), link.New(far)
	defer receiver.Fail(io.EOF)
	sizes := []int{0, 1, 1 << 20, 7, 100_000}
	for i, size := range sizes {
		sender.Send(link.Kind(i), make([]byte, size))
	}
	for i, size := range sizes {
		frame, err := receiver.Receive()
		require.NoError(t, err)
		var body []byte
		require.NoError(t, frame.Decode(&body))
		require.Equal(t, link.Kind(i), frame.Kind)
		require.Len(t, body, size)
	}
	sender.Send(0, make([]byte, link.MaxFrameBytes))
	require.ErrorContains(t, sender.Err(), "past the limit")
}

func drain(conn *link.Conn) {
	for conn.Err() == nil {
		_, _ = conn.Receive()
	}
}

func TestOnlyAWatchedSilentPeerEndsTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		watcher, peer := link.New(near), link.New(far)
		go drain(watcher)
		go drain(peer)
		time.Sleep(time.Minute)
		require.Zero(t, peer.Received(), "an idle link is silent")
		watcher.Watch()
		time.Sleep(time.Minute)
		require.NoError(t, watcher.Err(), "the peer answers pings")
		require.NoError(t, watcher.Close())

		near, _ = net.Pipe()
		watcher = link.New(near)
		go drain(watcher)
		time.Sleep(time.Minute)
		require.NoError(t, watcher.Err())
		watcher.Watch()
		began := time.Now()
		<-watcher.Done()
		require.ErrorIs(t, watcher.Err(), link.ErrSilent)
		require.Equal(t, link.SilenceLimit, time.Since(began))
		time.Sleep(time.Second)
	})
}

type replay struct {
	net.Conn
	data []byte
}

func (r *replay) Read(p []byte) (int, error) {
	if len(r.data) == 0 {
		return 0, io.EOF
	}
	n := copy(p, r.data)
	r.data = r.data[n:]
	return n, nil
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 1, 0x01, 0, 0, 0, 1, 254, 0x05})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		near, _ := net.Pipe()
		conn := link.New(&replay{Conn: near, data: data})
		for frames := 0; ; frames++ {
			frame, err := conn.Receive()
			if err != nil {
				require.Equal(t, err, conn.Err())
				require.LessOrEqual(t, 5*frames, len(data))
				return
			}
			_ = frame.Decode(new(any))
		}
	})
}
