package relay

import (
	"fmt"
	"net"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/wal"
)

func TestAStreamStartsNoLaterThanTheLogsLastSegment(t *testing.T) {
	const last = wal.LSN(5 * wal.SegmentBytes)
	startAt := func(at wal.LSN) *pgproto3.Query {
		return &pgproto3.Query{String: fmt.Sprintf("START_REPLICATION %s TIMELINE 3", at)}
	}
	for _, asked := range []wal.LSN{last - wal.SegmentBytes, last, last + wal.SegmentBytes, last + 4096*wal.SegmentBytes} {
		local, walreceiver, err := socketPair()
		require.NoError(t, err)
		remote, walsender := net.Pipe()
		ended := make(chan error, 1)
		go func() { ended <- (&Receiver{Held: last + 800}).Run(t.Context(), remote, local.(*net.UnixConn)) }()

		replica, primary := pgproto3.NewFrontend(walreceiver, walreceiver), pgproto3.NewBackend(walsender, walsender)
		replica.Send(&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"replication": "true"}})
		replica.Send(startAt(asked))
		require.NoError(t, replica.Flush())
		_, err = primary.ReceiveStartupMessage()
		require.NoError(t, err)
		got, err := primary.Receive()
		require.NoError(t, err)
		require.Equal(t, startAt(min(asked, last)), got)

		require.NoError(t, walreceiver.Close())
		require.ErrorIs(t, <-ended, ErrRestarted)
	}
}
