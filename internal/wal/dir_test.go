package wal_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/wal"
)

const page = 8192

// writer is a real primary, whose answers say where its records end.
type writer struct {
	*pgtest.Primary
	t     testing.TB
	conn  *pgconn.PgConn
	epoch wal.Epoch
}

func newWriter(t testing.TB, settings map[string]string) *writer {
	primary := pgtest.Start(t, pgtest.Options{Settings: settings})
	w := &writer{Primary: primary, t: t, conn: primary.Conn(t, postgres.Superuser), epoch: pgtest.Epoch}
	// The promotion's own checkpoint would write records at some later time. The startup process asks for it just before it exits.
	require.Eventually(t, func() bool {
		return pgtest.Value(t, w.conn, "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'startup'") == "0"
	}, time.Minute, time.Millisecond)
	w.run("CHECKPOINT")
	return w
}

func (w *writer) dir() wal.Dir { return wal.Dir(w.Data.WALDir()) }

func (w *writer) run(sql string) { pgtest.Query(w.t, w.conn, sql) }

func (w *writer) lsn(expression string) wal.LSN {
	lsn, err := wal.ParseLSN(pgtest.Value(w.t, w.conn, "SELECT "+expression))
	require.NoError(w.t, err)
	return lsn
}

func (w *writer) flushed() wal.LSN { return w.lsn("pg_current_wal_flush_lsn()") }

// emit flushes one record, and returns its end.
func (w *writer) emit(contentBytes int) wal.LSN {
	return w.lsn(fmt.Sprintf("pg_logical_emit_message(false, 'p', repeat('x', %d), true)", contentBytes))
}

// emitAlone begins a segment with records of these sizes, and returns their ends. It starts over if PostgreSQL has put one of its own among them.
func (w *writer) emitAlone(contentBytes ...int) []wal.LSN {
	w.run("CREATE EXTENSION IF NOT EXISTS pg_walinspect SCHEMA pg_catalog")
	for {
		w.run("SELECT pg_switch_wal()")
		var ends []wal.LSN
		for _, size := range contentBytes {
			ends = append(ends, w.emit(size))
		}
		records := fmt.Sprintf("SELECT count(*) FROM pg_get_wal_records_info('%s', '%s')", ends[0].SegmentStart(), ends[len(ends)-1])
		if pgtest.Value(w.t, w.conn, records) == strconv.Itoa(len(ends)) {
			return ends
		}
	}
}

// requireEnd allows for records that PostgreSQL adds in the background, and then asks it where they end.
func (w *writer) requireEnd(atLeast wal.LSN) {
	w.t.Helper()
	end, err := w.dir().End()
	require.NoError(w.t, err)
	require.Equal(w.t, w.epoch, end.Epoch)
	if end.LSN != atLeast {
		require.Greater(w.t, end.LSN, atLeast)
		w.run("CREATE EXTENSION IF NOT EXISTS pg_walinspect SCHEMA pg_catalog")
		records := fmt.Sprintf("SELECT count(*) FROM pg_get_wal_records_info('%s', '%s') WHERE end_lsn = '%s'", atLeast, w.emit(0), end.LSN)
		require.Equal(w.t, "1", pgtest.Value(w.t, w.conn, records), "records that end at %s", end.LSN)
	}
}

// nextEpoch crashes the primary and promotes it again. It returns the fork.
func (w *writer) nextEpoch(epoch wal.Epoch) wal.LSN {
	w.Server.Kill()
	at, err := w.Data.Position()
	require.NoError(w.t, err)
	upstream, err := w.ListenUpstream()
	require.NoError(w.t, err)
	defer func() { _ = upstream.Close() }()
	w.Server, err = w.Start(w.t.Context())
	require.NoError(w.t, err)
	history, err := w.Server.Promote(w.t.Context(), epoch, at)
	require.NoError(w.t, err)
	require.Equal(w.t, at.LSN, history.Fork(), "PostgreSQL found the same end")
	w.conn, w.epoch = w.Conn(w.t, postgres.Superuser), epoch
	return at.LSN
}

func (w *writer) segment(lsn wal.LSN) string {
	return filepath.Join(w.Data.WALDir(), wal.SegmentName(w.epoch, lsn))
}

func (w *writer) overwrite(at wal.LSN, data []byte) {
	file, err := os.OpenFile(w.segment(at), os.O_WRONLY, 0)
	require.NoError(w.t, err)
	_, err = file.WriteAt(data, int64(at%wal.SegmentBytes))
	require.NoError(w.t, err)
	require.NoError(w.t, file.Close())
}

// tearOff zeroes the rest of a segment.
func (w *writer) tearOff(from wal.LSN) {
	w.overwrite(from, make([]byte, wal.SegmentBytes-from%wal.SegmentBytes))
}

func (w *writer) requireExactEnd(epoch wal.Epoch, lsn wal.LSN) {
	w.t.Helper()
	end, err := w.dir().End()
	require.NoError(w.t, err)
	require.Equal(w.t, wal.Position{Epoch: epoch, LSN: lsn}, end)
}

func TestEndFollowsRecordsOfEverySize(t *testing.T) {
	t.Parallel()
	w := newWriter(t, nil)
	for _, size := range []int{0, 1, 300, page, 20 * page, wal.SegmentBytes, 3 * wal.SegmentBytes, 0} {
		w.requireEnd(w.emit(size))
	}
	// Each of these ends, or makes the next header start, somewhere else around a page's end.
	for size := range 120 {
		w.requireEnd(w.emit(2*page - int(w.flushed()%page) - 160 + size))
		w.requireEnd(w.emit(0))
	}
	switched := w.lsn("pg_switch_wal()")
	w.requireEnd(switched - switched%wal.SegmentBytes + wal.SegmentBytes)
	w.requireEnd(w.emit(0))
}

func TestEndLeavesOutATornRecord(t *testing.T) {
	t.Parallel()
	w := newWriter(t, nil)
	ends := w.emitAlone(100, 100, 3*wal.SegmentBytes)
	first, second, giant := ends[0], ends[1], ends[2]
	w.Server.Kill()

	w.overwrite(giant-page, []byte("a flipped bit"))
	w.requireExactEnd(w.epoch, second)
	for at := giant; at > second+wal.SegmentBytes; at -= wal.SegmentBytes {
		w.tearOff(at - at%wal.SegmentBytes + 40)
		w.requireExactEnd(w.epoch, second)
		w.tearOff(at - at%wal.SegmentBytes)
	}
	for cut := second + 40; cut > first; cut-- {
		w.tearOff(cut)
		if cut >= second {
			w.requireExactEnd(w.epoch, second)
		} else if cut < second-8 { // before the padding
			w.requireExactEnd(w.epoch, first)
		}
	}
	require.NoError(t, os.Truncate(w.segment(first), int64(first%wal.SegmentBytes)))
	w.requireExactEnd(w.epoch, first)
}

func TestEndIgnoresWhatARecycledSegmentHeld(t *testing.T) {
	t.Parallel()
	w := newWriter(t, map[string]string{"wal_keep_size": "0", "wal_recycle": "on", "min_wal_size": "64MB"})
	w.run("SELECT pg_drop_replication_slot('" + postgres.Slot + "')")
	fill := func() (start, end wal.LSN) {
		ends := w.emitAlone(100, 100)
		return ends[0], ends[1]
	}
	old, _ := fill()
	oldBytes, err := os.ReadFile(w.segment(old))
	require.NoError(t, err)
	for range 3 {
		fill()
	}
	w.run("CHECKPOINT")
	first, second := fill()
	require.NoFileExists(t, w.segment(old))
	require.FileExists(t, w.segment(second+wal.SegmentBytes))
	w.requireEnd(second)

	// A standby writes only what it receives, so the rest of a page keeps its old, sound records.
	w.Server.Kill()
	require.Equal(t, old%wal.SegmentBytes, first%wal.SegmentBytes)
	w.overwrite(first, oldBytes[old%wal.SegmentBytes:])
	w.requireExactEnd(w.epoch, first)
}

func TestEndCountsATimelineOnlyFromItsFirstRecord(t *testing.T) {
	t.Parallel()
	w := newWriter(t, nil)
	w.run("SELECT pg_switch_wal()")
	w.emit(wal.SegmentBytes + 40*page)
	w.emit(40 * page)
	fork := w.nextEpoch(5)
	w.Server.Kill()
	history, err := w.dir().History(5)
	require.NoError(t, err)
	require.Len(t, history, 2)
	require.Equal(t, wal.Position{Epoch: pgtest.Epoch, LSN: fork}, history[1])

	const firstRecordBytes = 56
	w.tearOff(fork + firstRecordBytes)
	w.requireExactEnd(5, fork+firstRecordBytes)
	for _, cut := range []wal.LSN{fork + 30, fork, fork - 8, fork - 50*page, fork - fork%wal.SegmentBytes + 40} {
		w.tearOff(cut)
		w.requireExactEnd(pgtest.Epoch, fork)
	}
	require.NoError(t, os.Remove(filepath.Join(w.Data.WALDir(), wal.HistoryName(5))))
	w.requireExactEnd(pgtest.Epoch, fork)
}

func TestEndAcrossAForkAtASegmentBoundary(t *testing.T) {
	t.Parallel()
	w := newWriter(t, nil)
	w.run("SELECT pg_switch_wal()")
	fork := w.nextEpoch(3)
	w.requireEnd(w.emit(0))
	w.Server.Kill()
	w.tearOff(fork + 41)
	w.requireExactEnd(pgtest.Epoch, fork)
}

func TestEmptyOrDamagedFolderIsAnError(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	_, err := wal.Dir(dir).End()
	require.ErrorIs(t, err, wal.ErrInvalid)
	require.NoError(t, os.WriteFile(filepath.Join(dir, wal.HistoryName(2)), []byte("1\tnowhere\n"), 0o600))
	_, err = wal.Dir(dir).History(2)
	require.ErrorContains(t, err, "damaged")
}

func (w *writer) messages(from, to wal.LSN) (map[string]bool, error) {
	committed := map[string]bool{}
	err := w.dir().Messages(w.t.Context(), w.epoch, from, to, "tag", func(message wal.Message) {
		committed[string(bytes.TrimRight(message.Content, " "))] = message.Committed
	})
	return committed, err
}

func TestMessagesSayWhichCommitted(t *testing.T) {
	t.Parallel()
	w := newWriter(t, nil)
	tag := func(content string, padding int) string {
		return fmt.Sprintf("SELECT pg_logical_emit_message(true, 'tag', '%s' || repeat(' ', %d));", content, padding)
	}
	w.run(tag("too early", 0))
	from := w.emit(3 * page)
	w.run(tag("plain", 0))
	w.run(tag("giant", wal.SegmentBytes))
	w.run("BEGIN; CREATE TABLE public.t (k int); CREATE TABLE public.u (); DROP TABLE public.u;" +
		"SAVEPOINT a; SAVEPOINT b;" + tag("released", 0) + "RELEASE b; SAVEPOINT c;" + tag("undone", 0) + "ROLLBACK TO c;" +
		"SAVEPOINT d;" + tag("in an open savepoint", 300) + "COMMIT")
	w.run("BEGIN;" + tag("rolled back", 0) + "ROLLBACK")
	w.run("SELECT pg_logical_emit_message(true, 'tagged', 'other prefix'), pg_logical_emit_message(false, 'tag', 'not transactional')")
	w.run("BEGIN;" + tag("cut off by the crash", 0))
	w.emit(0)
	w.nextEpoch(4)
	w.run(tag("after the fork", 0))
	w.run("BEGIN;" + tag("commits too late", 0))
	to := w.emit(0)
	w.run("COMMIT;" + tag("too late", 0))

	committed, err := w.messages(from, to)
	require.NoError(t, err)
	require.Equal(t, map[string]bool{
		"plain": true, "giant": true, "released": true, "in an open savepoint": true, "after the fork": true,
		"undone": false, "rolled back": false, "cut off by the crash": false, "commits too late": false,
	}, committed)

	_, err = w.messages(from, w.flushed()+page)
	require.ErrorIs(t, err, wal.ErrInvalid)
	require.NoError(t, os.Remove(filepath.Join(w.Data.WALDir(), wal.SegmentName(pgtest.Epoch, from))))
	committed, err = w.messages(from, to)
	require.ErrorIs(t, err, os.ErrNotExist)
	require.Empty(t, committed)
}
