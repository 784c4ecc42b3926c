package waits

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
)

// fill gives t more text than any buffers hold.
func (s stage) fill() {
	s.owner.must("ALTER TABLE t ADD pad text DEFAULT repeat('x', 30000); INSERT INTO t SELECT generate_series(1000, 5000)")
}

func testStalledReader(s stage) {
	s.fill()
	for stalls, needs := range map[string]string{
		"UPDATE t SET v = 1 RETURNING pad": "UPDATE t SET v = 2 WHERE k = KA",
		"COPY t TO STDOUT":                 "ALTER TABLE t ADD note text",
	} {
		stalled := s.connect()
		stalled.must("SET zoneproof.idle_lock_timeout = '300ms'")
		stalled.conn.Frontend().Send(&pgproto3.Query{String: stalls})
		require.NoError(s, stalled.conn.Frontend().Flush())
		for range 2 { // the second is a row
			_, err := stalled.conn.ReceiveMessage(s.Context())
			require.NoError(s, err)
		}
		assert.Equal(s, "ok", <-s.connect().start(needs), stalls)
		require.NoError(s, stalled.conn.Conn().Close())
	}
}

// busyFor is longer than the default zoneproof.idle_lock_timeout, and the checks of it.
const busyFor = 3 * time.Second

func testBusyTransaction(s stage) { s.staysBusy("SELECT pg_sleep(0.01) FROM t WHERE k = KB", "KA, KB") }

// The router answers this itself, so no shard hears from the client.
func testSteadySetter(s stage) { s.staysBusy("SET LOCAL zoneproof.idle_lock_timeout = '2s'", "KA") }

// staysBusy repeats a statement in a transaction that has locked some keys, while another waits for KA.
func (s stage) staysBusy(sql, keys string) {
	busy, awaitBlocked := s.connect(), s.blockedOn(0)
	busy.must("BEGIN; UPDATE t SET v = 1 WHERE k IN (" + keys + ")")
	waited := s.connect().start("UPDATE t SET v = 2 WHERE k = KA")
	awaitBlocked(1)
	for began := time.Now(); time.Since(began) < busyFor; {
		busy.must(sql)
		time.Sleep(time.Millisecond)
	}
	assert.Equal(s, "ok", <-busy.start("COMMIT"))
	assert.Equal(s, "ok", <-waited)
}

// The router holds back a COPY that is still small, so no shard hears from this client.
func testSteadySender(s stage) {
	sender, awaitBlocked := s.connect(), s.blockedOn(0)
	sender.must("BEGIN; UPDATE t SET v = 1 WHERE k = KA")
	waited := s.connect().start("UPDATE t SET v = 2 WHERE k = KA")
	awaitBlocked(1)
	rows, send := io.Pipe()
	go func() {
		for k, began := 1000, time.Now(); time.Since(began) < busyFor; k++ {
			_, _ = fmt.Fprintln(send, k) // it fails only with the COPY
			time.Sleep(10 * time.Millisecond)
		}
		_ = send.Close()
	}()
	_, err := sender.conn.CopyFrom(s.Context(), rows, "COPY t (k) FROM STDIN")
	require.NoError(s, errors.Join(err, rows.Close()))
	assert.Equal(s, "ok", <-sender.start("COMMIT"))
	assert.Equal(s, "ok", <-waited)
}

// Shard 1 has nothing to do while the client reads the rows of shard 0.
func testSteadyReader(s stage) {
	s.fill()
	reader, awaitBlocked := s.connect(), s.blockedOn(1)
	rows := reader.conn.ExecParams(s.Context(), "SELECT pad FROM t", nil, nil, nil, nil)
	require.True(s, rows.NextRow())
	// Through a router, this would wait on shard 0 first.
	waited := s.beneath(s.cluster.Primary(1)).start("BEGIN; LOCK t")
	awaitBlocked(1)
	count := 1
	for began := time.Now(); rows.NextRow(); count++ {
		if time.Since(began) < busyFor {
			time.Sleep(2 * time.Millisecond)
		}
	}
	_, err := rows.Close()
	require.NoError(s, err)
	assert.Equal(s, 4005, count)
	assert.Equal(s, "ok", <-waited)
}

// readsSlowly sends a query, and from its first row on takes 256 KiB a second. It is too little for a write to return in time.
func (s stage) readsSlowly(sql string) (hangUp func()) {
	reader := s.connect()
	reader.conn.Frontend().Send(&pgproto3.Query{String: s.keys.Replace(sql)})
	require.NoError(s, reader.conn.Frontend().Flush())
	for isRow := false; !isRow; {
		message, err := reader.conn.ReceiveMessage(s.Context())
		require.NoError(s, err)
		require.IsNotType(s, &pgproto3.ErrorResponse{}, message)
		_, isRow = message.(*pgproto3.DataRow)
	}
	go func() {
		var err error
		for due := time.Now(); err == nil; due = due.Add(time.Second / 16) {
			time.Sleep(time.Until(due))
			_, err = io.CopyN(io.Discard, reader.conn.Conn(), 16<<10)
		}
	}()
	return func() { _ = reader.conn.Conn().Close() }
}

func testSlowReader(s stage) {
	s.fill()
	awaitBlocked := s.blockedOn(0)
	hangUpOne := s.readsSlowly("BEGIN; UPDATE t SET v = 1 WHERE k = KC; SELECT pad FROM t, generate_series(1, 4000) WHERE k = KC")
	hangUpSeveral := s.readsSlowly("UPDATE t SET v = 1 WHERE k <> KC RETURNING pad")
	behindOnePart, behindSeveral := s.connect().start("SELECT FROM t WHERE k = KC FOR UPDATE"), s.connect().start("SELECT FROM t WHERE k = KA FOR UPDATE")
	awaitBlocked(2, behindOnePart, behindSeveral)
	time.Sleep(busyFor)
	assert.Empty(s, behindOnePart)
	assert.Empty(s, behindSeveral)
	hangUpOne()
	hangUpSeveral()
	assert.Equal(s, "ok ok", <-behindOnePart+" "+<-behindSeveral)
	s.Run("that crawls", func(t *testing.T) {
		assert.NoError(t, newStage(t, s.cluster).crawl(2*busyFor, func(conn net.Conn) io.Reader { return conn.(*tls.Conn).NetConn() }))
	})
	s.Run("that crawls behind a buffer", func(t *testing.T) {
		err := newStage(t, s.cluster).crawl(patience/2, func(conn net.Conn) io.Reader { return conn })
		knownbug.Expect(t, "slow-reader-taken-for-idle", err, "rolled back while it read")
	})
}

// crawl has a client that never stops reading, but takes too little for its machine to acknowledge more.
// Through TLS it leaves its socket alone for 8 s at a time, and so shows as little as one on another machine.
func (s stage) crawl(lasts time.Duration, through func(net.Conn) io.Reader) error {
	s.fill()
	reader, awaitBlocked := s.connect(), s.blockedOn(0)
	reader.conn.Frontend().Send(&pgproto3.Query{String: "UPDATE t SET v = 1 RETURNING pad"})
	require.NoError(s, reader.conn.Frontend().Flush())
	for range 2 { // the second is a row
		_, err := reader.conn.ReceiveMessage(s.Context())
		require.NoError(s, err)
	}
	source := through(reader.conn.Conn())
	go func() {
		for err := error(nil); err == nil; time.Sleep(50 * time.Millisecond) {
			_, err = source.Read(make([]byte, 100))
		}
	}()
	waited := s.connect().start("UPDATE t SET v = v + 2 WHERE k = KA")
	awaitBlocked(1, waited)
	for began := time.Now(); len(waited) == 0 && time.Since(began) < lasts; {
		time.Sleep(50 * time.Millisecond)
	}
	rolledBack := len(waited) > 0
	require.NoError(s, reader.conn.Conn().Close())
	assert.Equal(s, "ok", <-waited)
	if rolledBack {
		return errors.New("the reader was rolled back while it read")
	}
	return nil
}
