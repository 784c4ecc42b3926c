package link_test

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/creds"
	"zoneproof/internal/link"
)

// stamp notes the versions under which it was written and read.
type stamp struct{ written, read link.Version }

func (stamp) Encode(data []byte, version link.Version) []byte { return append(data, byte(version)) }

func (s *stamp) Decode(data []byte, version link.Version) error {
	s.written, s.read = link.Version(data[0]), version
	return nil
}

func TestALinkSpeaksTheNewestVersionThatBothEndsKnow(t *testing.T) {
	authority, err := creds.NewAuthority("ours")
	require.NoError(t, err)
	const next link.Purpose = "zoneproof-queries/100"
	link.SpeakToo(t, next, link.Queries)
	current := link.Queries.Version()
	for _, c := range []struct {
		dials, serves link.Purpose
		want          link.Version
	}{
		{next, next, 100}, {next, link.Queries, current}, {link.Queries, next, current},
		{link.Queries, "zoneproof-queries/6", 6}, {"zoneproof-queries/6", link.Queries, 6},
		{link.Queries, "zoneproof-queries/5", 0}, {link.Queries, "zoneproof-queries/4", 0},
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		ctx, stop := context.WithCancel(t.Context())
		send := func(ctx context.Context, raw net.Conn, _ string) error {
			conn := link.New(raw)
			conn.Send(1, &stamp{})
			<-ctx.Done()
			return conn.Close()
		}
		node := endpoint(t, authority, "node:0a")
		var serving sync.WaitGroup
		serving.Go(func() {
			node.Serve(ctx, listener, map[link.Purpose]link.Handler{c.serves: send}, slog.New(slog.DiscardHandler))
		})
		raw, err := endpoint(t, authority, "router:0").Dial(ctx, listener.Addr().String(), "node:0a", c.dials)
		if c.want == 0 {
			require.ErrorIs(t, err, link.ErrTooOld)
			stop()
			serving.Wait()
			continue
		}
		require.NoError(t, err)
		conn := link.New(raw)
		frame, err := conn.Receive()
		require.NoError(t, err)
		var got stamp
		require.NoError(t, frame.Decode(&got))
		require.Equal(t, stamp{c.want, c.want}, got)
		require.Equal(t, c.want == 100, conn.Speaks(100))
		require.NoError(t, conn.Close())
		stop()
		serving.Wait()
	}
}
