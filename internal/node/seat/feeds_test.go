package seat

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/election"
	"zoneproof/internal/node/relay"
	"zoneproof/internal/wal"
)

// The walsender here has missed a round's flush, so it sends nothing until it is sent something.
func TestATickWakesAWalsenderThatSleptThroughAFlush(t *testing.T) {
	p := newPrimary(election.Task{Epoch: 1}, "", nil, nil)
	f := &feed{Sender: relay.NewSender()}
	p.feeds[1].Store(f)
	replica, remote := net.Pipe()
	walsender, local := net.Pipe()
	require.NoError(t, walsender.SetDeadline(time.Now().Add(20*time.Second)))
	go func() { _ = f.Run(t.Context(), remote, local) }()
	carry := func(from, to net.Conn, message ...byte) {
		_, err := from.Write(message)
		require.NoError(t, err)
		_, err = io.ReadFull(to, message)
		require.NoError(t, err)
	}
	carry(replica, walsender, 0, 0, 0, 4)      // the startup
	carry(walsender, replica, 'W', 0, 0, 0, 4) // the stream begins
	go func() { _, _ = io.Copy(io.Discard, replica) }()

	flushed := make(chan struct{})
	go func() {
		_ = p.gate.Run(t.Context(), func() (wal.LSN, bool, error) {
			close(flushed)
			return 4096, true, nil
		})
	}()
	p.Pass(func(wal.LSN, error) {})
	<-flushed
	p.tick([2]time.Duration{})

	status := make([]byte, 39)
	_, err := io.ReadFull(walsender, status)
	require.NoError(t, err, "nothing woke the walsender")
	require.Equal(t, append([]byte{'d', 0, 0, 0, 38, 'r'}, make([]byte, 33)...), status, "a status that claims no position")
}
