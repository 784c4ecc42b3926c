package relay

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"zoneproof/internal/wal"
)

// Log is where a StandIn puts WAL.
type Log interface {
	Write(start wal.LSN, data []byte) error
	Flush() (durable wal.LSN, _ error)
	io.Closer
}

// StandIn plays the walreceiver of a PostgreSQL that has yet to start one, which it does only once it has replayed all its WAL.
// The primary thus gets its acks meanwhile. It follows no change of timeline.
type StandIn struct {
	User  string
	Epoch wal.Epoch
	// Until, unless it is zero, is where that timeline ends. The Log has all of it if Run returns nil before its context ends.
	Until wal.LSN
	Log   Log
}

// Run is Receiver.Run with no walreceiver. The end of ctx is no error. When it returns, the Log is closed.
func (s StandIn) Run(ctx context.Context, receiver *Receiver, primary net.Conn) error {
	near, far, err := socketPair()
	if err != nil {
		return errors.Join(err, primary.Close())
	}
	var storing errgroup.Group
	from := receiver.Held.SegmentStart()
	relay := &pipe{Conn: far, reader: bufio.NewReaderSize(far, flushBytes)} // so that one flush takes all that came during the last
	whole := false
	storing.Go(func() (err error) {
		whole, err = s.store(relay, from)
		return errors.Join(err, s.Log.Close(), far.Close())
	})
	err = receiver.Run(ctx, primary, near.(*net.UnixConn))
	stored := storing.Wait()
	if whole || ctx.Err() != nil {
		return stored
	}
	return errors.Join(err, stored)
}

func socketPair() (near, far net.Conn, _ error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	first, second := os.NewFile(uintptr(ends[0]), ""), os.NewFile(uintptr(ends[1]), "")
	defer func() { _, _ = first.Close(), second.Close() }()
	if near, err = net.FileConn(first); err != nil {
		return nil, nil, err
	}
	if far, err = net.FileConn(second); err != nil {
		return nil, nil, errors.Join(err, near.Close())
	}
	return near, far, nil
}

// store reports whether it has written all up to Until.
func (s StandIn) store(relay *pipe, from wal.LSN) (whole bool, _ error) {
	send := func(m pgproto3.FrontendMessage) error {
		encoded, err := m.Encode(nil)
		return errors.Join(err, relay.write(encoded))
	}
	err := send(&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": s.User, "replication": "true"}})
	for streaming := false; err == nil; {
		var m message
		switch m, err = relay.read(); {
		case err != nil:
			return false, nil //nolint:nilerr // the receiver has ended, and says why
		case m[0] == typeError, streaming && m[0] == typeCopyDone:
			return false, fmt.Errorf("the walsender has ended the stream: %q", m)
		case m[0] == typeReady:
			err = send(&pgproto3.Query{String: fmt.Sprintf("START_REPLICATION %s TIMELINE %d", from, s.Epoch)})
		case m.isCopy(copyWAL, dataAt):
			start, data := wal.LSN(m.uint64At(startAt)), m[headerBytes+dataAt:]
			if streaming, err = true, s.Log.Write(start, data); err == nil && start+wal.LSN(len(data)) == s.Until {
				return true, nil
			}
		}
		if err == nil && streaming && relay.reader.Buffered() == 0 {
			err = s.report(relay)
		}
	}
	return false, err
}

func (s StandIn) report(relay *pipe) error {
	durable, err := s.Log.Flush()
	if err != nil {
		return err
	}
	status := append(message(nil), blankStatus...)
	order.PutUint64(status[headerBytes+flushedAt:], uint64(durable))
	return relay.write(status)
}
