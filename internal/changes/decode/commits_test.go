package decode_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/decode"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
)

// background runs a statement without waiting for it.
func (s *shard) background(conn *pgconn.PgConn, sql string) <-chan error {
	done := make(chan error, 1)
	go func() { done <- conn.Exec(s.t.Context(), sql).Close() }()
	return done
}

// await waits for a session that meets a condition, unless done says that there is no need.
func (s *shard) await(condition string, done func() bool) bool {
	s.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(time.Millisecond) {
		if len(pgtest.Query(s.t, s.node, "SELECT 1 FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND "+condition)) > 0 {
			return true
		}
		require.True(s.t, time.Now().Before(deadline), condition)
	}
	return false
}

func never() bool { return false }

func (s *shard) awaitBlockedBy(conn *pgconn.PgConn) {
	s.await(fmt.Sprintf("%d = ANY (pg_blocking_pids(pid))", conn.PID()), never)
}

// freeze stops a backend, and returns once it has stopped.
func (s *shard) freeze(conn *pgconn.PgConn) (thaw func()) {
	pid := int(conn.PID())
	thaw = func() { _ = syscall.Kill(pid, syscall.SIGCONT) }
	s.t.Cleanup(thaw)
	require.NoError(s.t, syscall.Kill(pid, syscall.SIGSTOP))
	require.Eventually(s.t, func() bool {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		return strings.Contains(string(status), "State:\tT")
	}, time.Minute, time.Millisecond)
	return thaw
}

const flushSQL = "SELECT pg_logical_emit_message(false, 'test', '', true)"

func waitsToFlush(conn *pgconn.PgConn) string {
	return fmt.Sprintf("pid = %d AND (wait_event_type, wait_event) = ('LWLock', 'WALWrite')", conn.PID())
}

// holdCommit stops a transaction whose commit is flushed, and not yet in pg_xact. Another
// backend is stopped while it has the WAL's lock, and then flushes for the one that waits behind it.
func (s *shard) holdCommit(conn *pgconn.PgConn) (thaw func(), committed <-chan error) {
	leader, probe := s.Conn(s.t, postgres.Superuser), s.Conn(s.t, postgres.Superuser)
	pgtest.Query(s.t, leader, "SET commit_delay = 100000; SET commit_siblings = 0")
	for {
		flushed := s.background(leader, flushSQL)
		time.Sleep(30 * time.Millisecond) // the probe tells whether this hit the delay
		thawLeader := s.freeze(leader)
		probed, since := s.background(probe, flushSQL), time.Now()
		caught := s.await(waitsToFlush(probe), func() bool { return len(probed) > 0 || time.Since(since) > 5*time.Second }) &&
			len(pgtest.Query(s.t, s.node, fmt.Sprintf("SELECT 1 FROM pg_stat_activity WHERE pid = %d AND state = 'active' AND wait_event IS NULL", leader.PID()))) > 0
		if caught {
			committed = s.background(conn, "SET LOCAL synchronous_commit = local; COMMIT")
			s.await(waitsToFlush(conn), never)
			thaw = s.freeze(conn)
		}
		thawLeader()
		require.NoError(s.t, <-flushed)
		require.NoError(s.t, <-probed)
		if caught {
			return thaw, committed
		}
	}
}

func TestASnapshotErasesNoCommitThatIsUnderWay(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TABLE orders (id int PRIMARY KEY)"))
	open := func(id int) *pgconn.PgConn {
		conn := s.Conn(t, postgres.Superuser)
		pgtest.Query(t, conn, fmt.Sprintf("BEGIN; INSERT INTO public.orders VALUES (%d)", id))
		return conn
	}
	// A new slot waits for two rounds of open writes. The checkout begins after those.
	first := open(1)
	var lines []byte
	taken := make(chan error, 1)
	go func() {
		snapshot, err := decode.TakeSnapshot(t.Context(), s.Connect)
		if err == nil {
			err = snapshot.Emit(context.Background(), 3, func(block changes.Block) error {
				lines = append(lines, block.Body()...)
				return nil
			})
			_ = snapshot.Close()
		}
		taken <- err
	}()
	s.awaitBlockedBy(first)
	second := open(2)
	pgtest.Query(t, first, "COMMIT")
	s.awaitBlockedBy(second)
	thaw, committed := s.holdCommit(open(3))
	pgtest.Query(t, second, "COMMIT")

	s.await("query LIKE '%pg_visible_in_snapshot%'", func() bool { return len(taken) > 0 })
	time.Sleep(200 * time.Millisecond) // for a snapshot that only seems to wait
	thaw()
	require.NoError(t, <-committed)
	require.NoError(t, <-taken)
	require.Equal(t, "{1,2,3}", pgtest.Value(t, s.node, "SELECT array_agg(id ORDER BY id) FROM public.orders"))
	require.Len(t, parse(t, lines), 4, "a definition and three rows")
}

func TestNoDecoderStartsOnOlderDefinitionsThanItsTip(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TABLE t (id int)"))
	ahead := s.tip
	ahead.Definitions++
	require.ErrorContains(t, s.decodeTo(ahead, s.flushed(), func(changes.Block) {}), "cannot be read yet")
}
