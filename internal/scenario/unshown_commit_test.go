package scenario

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/terse"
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

// readBeside has the primary take a read's snapshot, and only then lets the held commit end, since the answer may wait for that.
func (s *stage) readBeside(reader *client, release func()) string {
	reader.must("BEGIN")
	read := reader.send(readSQL(1))
	s.awaitBeneath(s.p, "SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE relation = 't'::regclass AND state = 'idle in transaction'", "1")
	release()
	got := <-read
	require.NoError(s.t, got.err)
	reader.must("COMMIT")
	return got.value
}

func TestACommitThatQueriesCannotSeeYet(t *testing.T) {
	s := newStage(t, dev.Options{})
	t.Run("a read after a replica's", func(t *testing.T) {
		reader := s.readOn(s.a)
		reader.must("COMMIT")
		release := s.holdUnshown(addSQL(1))
		old := s.beneath(s.p).must(readSQL(1))
		s.await("the replica shows it", func() bool { return reader.must(readSQL(1)) != old })
		then := s.readBeside(reader, release)
		knownbug.Expect(t, "primary-shows-less-than-a-replica", terse.Choose(then == old, errors.New("it read the old value again"), nil), "old value")
	})
	t.Run("a new listener", func(t *testing.T) { testNewListenerWaits(t, s) })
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

	open := s.near(s.p, "BEGIN; NOTIFY t, 'open'") // which holds up no listener
	reader.must("LISTEN t")
	open.must("COMMIT")
	first, err := listener.WaitForNotification(t.Context())
	require.NoError(t, err)
	require.Equal(t, "open", first.Payload)
}
