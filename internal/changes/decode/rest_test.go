package decode

import (
	"context"
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/wal"
)

// The walsender here sleeps until it is sent something, as one that has missed a flush does.
func TestASilentWalsenderThatIsBehindIsWoken(t *testing.T) {
	t.Parallel()
	address := &net.UnixAddr{Net: "unix", Name: "@" + filepath.Join(t.TempDir(), "walsender")}
	listener, err := net.ListenUnix(address.Net, address)
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	conn, err := net.DialUnix(address.Net, nil, address)
	require.NoError(t, err)
	defer func() { _ = conn.Close() }()
	walsender, err := listener.Accept()
	require.NoError(t, err)
	defer func() { _ = walsender.Close() }()

	d := &Decoder{config: Config{Durable: func() wal.LSN { return 4096 }, Pace: func() time.Duration { return 0 }}}
	d.lines = newLines(0, changes.Tip{}, d.emit)
	d.feed, err = newFeed(conn)
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() { _ = d.Run(ctx) }()

	want, _ := confirmation(0, false).Encode(nil)
	got := make([]byte, len(want))
	require.NoError(t, walsender.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = io.ReadFull(walsender, got)
	require.NoError(t, err)
	require.Equal(t, want, got, "it must not move the slot")
}
