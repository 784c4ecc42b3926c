package scenario

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/postgres"
)

// holdUnshown stops a write's backend between its commit record, which is then on disk, and the moment at which queries see it.
// It repeats the write until it has caught one there, as a scheduler on full cores may.
func (s *stage) holdUnshown(write string) (release func()) {
	const waiter = "SELECT coalesce(max(pid), 0) FROM pg_stat_activity WHERE wait_event = 'WALWrite' AND usename <> current_user AND backend_xid IS NOT NULL"
	writer, flusher, watcher := s.near(s.p, "SET synchronous_commit = on"), s.beneath(s.p), s.beneath(s.p)
	flusher.must("SET synchronous_commit = on; SET commit_siblings = 0; SET commit_delay = 100000") // it sleeps with the lock
	s.await("a commit is held", func() bool {
		flushed := flusher.send("SELECT pg_logical_emit_message(true, 'flush', '')")
		written := writer.send(write)
		finish := func() {
			require.NoError(s.t, (<-written).err)
			require.NoError(s.t, (<-flushed).err)
		}
		found := "0"
		for range 50 {
			if found = watcher.must(waiter); found != "0" {
				break
			}
		}
		pid, err := strconv.Atoi(found)
		require.NoError(s.t, err)
		if pid == 0 {
			finish()
			return false
		}
		require.NoError(s.t, syscall.Kill(pid, syscall.SIGSTOP))
		s.t.Cleanup(func() { _ = syscall.Kill(pid, syscall.SIGCONT) })
		release = func() {
			require.NoError(s.t, syscall.Kill(pid, syscall.SIGCONT))
			finish()
		}
		s.await("it has stopped", func() bool {
			state, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
			return err == nil && strings.Contains(string(state), ") T ")
		})
		if watcher.must(waiter) != found {
			release()
			return false
		}
		return true
	})
	s.flushRecord()
	return release
}

func TestACommitThatQueriesCannotSeeYet(t *testing.T) {
	s := newStage(t, dev.Options{})
	t.Run("a read after a replica's", func(t *testing.T) { testPrimaryWaitsToShowAsMuch(t, s) })
	t.Run("a write that has yet to commit", func(t *testing.T) { testOpenWriteHoldsUpNoRead(t, s) })
	t.Run("a new listener", func(t *testing.T) { testNewListenerWaits(t, s) })
}

func testPrimaryWaitsToShowAsMuch(t *testing.T, s *stage) {
	reader := s.readOn(s.a)
	reader.must("COMMIT")
	release := s.holdUnshown(addSQL(1))
	old := s.beneath(s.p).must(readSQL(1))
	s.await("the replica shows it", func() bool { return reader.must(readSQL(1)) != old })
	reader.must("BEGIN")
	read := reader.send(readSQL(1))
	time.Sleep(time.Second) // a read that doesn't wait has its snapshot by now
	release()
	got := <-read
	require.NoError(t, got.err)
	require.NotEqual(t, old, got.value)
	reader.must("COMMIT")
}

func testOpenWriteHoldsUpNoRead(t *testing.T, s *stage) {
	reader, locker := s.readOn(s.a), s.beneath(s.p)
	reader.must("COMMIT")
	locker.must("BEGIN; SELECT 1 FROM t FOR UPDATE")
	written := s.near(s.p, "SELECT 1").send(addSQL(1))
	s.awaitBeneath(s.p, "SELECT count(*) FROM pg_locks WHERE NOT granted", "1")
	s.flushRecord()
	flushed := s.beneath(s.p).must("SELECT pg_current_wal_flush_lsn()")
	s.awaitBeneath(s.a, "SELECT pg_last_wal_replay_lsn() >= '"+flushed+"'", "t")
	old := reader.must(readSQL(1))
	reader.must("BEGIN")
	require.Equal(t, old, reader.must(readSQL(1)))
	reader.must("COMMIT")
	locker.must("ROLLBACK")
	require.NoError(t, (<-written).err)
}

func testNewListenerWaits(t *testing.T, s *stage) {
	s.must(`CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('t', NEW.n::text); RETURN NULL; END $$;
		CREATE TRIGGER tell AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION tell()`)
	listener := s.Connect(routerIn(s.p.Zone))
	reader := &client{t, listener.PgConn()}
	release := s.holdUnshown(addSQL(1))
	reader.must("SET statement_timeout = '1s'")
	err := (<-reader.send("LISTEN t")).err
	release()
	require.ErrorContains(t, err, "57014", "it would neither have seen the commit nor heard of it")
	reader.must("RESET statement_timeout")

	open := s.near(s.p, "BEGIN; NOTIFY t, 'open'") // which holds up no listener, even while decoding stands still
	decoder, err := strconv.Atoi(s.beneath(s.p).must("SELECT active_pid FROM pg_replication_slots WHERE slot_name = '" + postgres.Slot + "'"))
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(decoder, syscall.SIGSTOP))
	t.Cleanup(func() { _ = syscall.Kill(decoder, syscall.SIGCONT) })
	s.flushRecord()
	reader.must("LISTEN t")
	require.NoError(t, syscall.Kill(decoder, syscall.SIGCONT))
	open.must("COMMIT")
	first, err := listener.WaitForNotification(t.Context())
	require.NoError(t, err)
	require.Equal(t, "open", first.Payload)
}
