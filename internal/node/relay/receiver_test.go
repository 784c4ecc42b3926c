package relay

import (
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/gate"
	"zoneproof/internal/wal"
)

func TestAStreamStartsNoLaterThanTheLogsLastSegment(t *testing.T) {
	const last = wal.LSN(5 * wal.SegmentBytes)
	const page, held = last + 3*8192, last + 3*8192 + 800
	startAt := func(at wal.LSN, timeline int) *pgproto3.Query {
		return &pgproto3.Query{String: fmt.Sprintf("START_REPLICATION %s TIMELINE %d", at, timeline)}
	}
	holds := func(end wal.Position) (bool, error) { return end == wal.Position{Epoch: 4, LSN: held}, nil }
	for _, c := range []struct {
		timeline    int
		asked, want wal.LSN
	}{
		{3, last - wal.SegmentBytes, last - wal.SegmentBytes}, {3, last, last}, {3, last + wal.SegmentBytes, last}, {3, last + 4096*wal.SegmentBytes, last},
		{4, last - wal.SegmentBytes, last - wal.SegmentBytes}, {4, last, page}, {4, last + wal.SegmentBytes, page},
	} {
		local, walreceiver, err := socketPair()
		require.NoError(t, err)
		remote, walsender := net.Pipe()
		ended := make(chan error, 1)
		go func() { ended <- (&Receiver{Held: held, Holds: holds}).Run(t.Context(), remote, local.(*net.UnixConn)) }()

		replica, primary := pgproto3.NewFrontend(walreceiver, walreceiver), pgproto3.NewBackend(walsender, walsender)
		replica.Send(&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"replication": "true"}})
		replica.Send(startAt(c.asked, c.timeline))
		require.NoError(t, replica.Flush())
		_, err = primary.ReceiveStartupMessage()
		require.NoError(t, err)
		got, err := primary.Receive()
		require.NoError(t, err)
		require.Equal(t, startAt(c.want, c.timeline), got)

		require.NoError(t, walreceiver.Close())
		require.ErrorIs(t, <-ended, ErrRestarted)
	}
}

// follow runs a receiver, and returns its primary's end of the connection.
func follow(t *testing.T, epoch wal.Epoch, grants *gate.Grants) (primary net.Conn, stop func()) {
	local, walreceiver, err := socketPair()
	require.NoError(t, err)
	remote, primary := net.Pipe()
	receiver := &Receiver{Epoch: epoch, Grants: grants, Flushed: func(wal.LSN) bool { return true }}
	var running sync.WaitGroup
	running.Go(func() { _ = receiver.Run(t.Context(), remote, local.(*net.UnixConn)) })
	_, err = walreceiver.Write([]byte{0, 0, 0, 4})
	require.NoError(t, err)
	return primary, func() {
		_ = walreceiver.Close()
		running.Wait()
	}
}

func TestAReplicaConfirmsNoLaterEpochWhileItsLeaseLasts(t *testing.T) {
	t.Run("usual", func(t *testing.T) { outlastLease(t, 0) })
	t.Run("long", func(t *testing.T) { outlastLease(t, 200*time.Millisecond) })
}

func outlastLease(t *testing.T, long time.Duration) {
	var grants gate.Grants
	sender := NewSender()
	first := gate.New(sender.Probe)
	sender.Acknowledged = func(ack gate.Ack) { first.Acknowledge(1, ack) }
	sender.AskLease(long)
	walsender, local := net.Pipe()
	go func() { _, _ = io.Copy(io.Discard, walsender) }()
	replica, stop := follow(t, 1, &grants)
	go func() { _ = sender.Run(t.Context(), replica, local) }()
	require.Eventually(t, func() bool { return first.Led(duty.Now() + duty.Moment(long/2)) }, time.Minute, time.Millisecond)
	stop()

	// This primary is of an earlier release, whose probe has only a number.
	replica, stop = follow(t, 2, &grants)
	defer stop()
	second := newPipe(replica)
	_, err := second.readStartup()
	require.NoError(t, err)
	require.NoError(t, second.write(newMessage(typeProbe, 7)))
	ack, err := second.read()
	require.NoError(t, err)
	confirmed := duty.Now()
	require.Equal(t, newMessage(typeAck, 0, 7, 0), ack)
	require.False(t, first.Led(confirmed), "both epochs could serve")
}

func TestAWinnerOutlastsTheLeaseOfAReplicaThatKeepsNoGrants(t *testing.T) {
	for _, ack := range []message{newMessage(typeAck, 5, 7), newMessage(typeAck, 5, 7, 0)} {
		synctest.Test(t, func(t *testing.T) {
			sender, waited := NewSender(), make(chan time.Duration)
			sender.Won = time.Now()
			sender.Acknowledged = func(gate.Ack) { waited <- time.Since(sender.Won) }
			walsender, local := net.Pipe()
			go func() { _, _ = io.Copy(io.Discard, walsender) }()
			replica, remote := net.Pipe()
			go func() { _ = sender.Run(t.Context(), remote, local) }()
			_, err := replica.Write(append([]byte{0, 0, 0, 4}, ack...))
			require.NoError(t, err)
			if ack.is(typeAck, 24) {
				require.Zero(t, <-waited)
			} else {
				require.Equal(t, gate.Succession, <-waited)
			}
		})
	}
}
