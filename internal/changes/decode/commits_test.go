package decode_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/decode"
	"zoneproof/internal/chans"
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
	// The snapshot waits for this one. The checkout begins later, and its commit is passed by this one's.
	first := open(1)
	var lines []byte
	taken := make(chan error, 1)
	go func() {
		snapshot, err := decode.TakeSnapshot(t.Context(), s.Connect, s.wal())
		if err == nil {
			err = snapshot.Emit(context.Background(), 3, func(block changes.Block) error {
				lines = append(lines, block.Body()...)
				return nil
			})
			_ = snapshot.Close()
		}
		taken <- err
	}()
	s.awaitSnapshotsWait()
	bystander, checkout := open(4), open(2)
	pgtest.Query(t, bystander, "SAVEPOINT s; INSERT INTO public.orders VALUES (5)")
	pgtest.Query(t, checkout, "SAVEPOINT s; INSERT INTO public.orders VALUES (3)")
	thaw, committed := s.holdCommit(checkout)
	pgtest.Query(t, first, "COMMIT")

	s.await("query LIKE '%pg_visible_in_snapshot%'", func() bool { return len(taken) > 0 })
	time.Sleep(200 * time.Millisecond) // for a snapshot that only seems to wait
	pgtest.Query(t, bystander, "COMMIT")
	thaw()
	require.NoError(t, <-committed)
	require.NoError(t, <-taken)
	require.Equal(t, "{1,2,3,4,5}", pgtest.Value(t, s.node, "SELECT array_agg(id ORDER BY id) FROM public.orders"))
	require.Equal(t, []string{
		"schema public.orders", `insert public.orders {"id":1} {"id":1}`, `insert public.orders {"id":2} {"id":2}`, `insert public.orders {"id":3} {"id":3}`,
	}, brief(parse(t, lines)))
}

// awaitSnapshotsWait returns once a snapshot has looked at the open writes, and must look again.
func (s *shard) awaitSnapshotsWait() { s.await("query = 'ROLLBACK' AND usename = current_user", never) }

func TestASnapshotBeginsBesideRollbacksAndWaitsOnNoLock(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TABLE t (k int)"))
	first, job := s.Conn(t, postgres.Superuser), s.Conn(t, postgres.Superuser)
	pgtest.Query(t, first, "BEGIN; INSERT INTO public.t VALUES (1)")
	var lines []changes.Change
	taken := make(chan error, 1)
	go func() {
		var err error
		lines, s.tip.Through, err = s.snapshot()
		taken <- err
	}()
	s.awaitSnapshotsWait()
	pgtest.Query(t, job, `BEGIN; INSERT INTO public.t VALUES (2); DO $$ BEGIN FOR i IN 1..3000 LOOP
		BEGIN INSERT INTO public.t VALUES (0); RAISE 'undone'; EXCEPTION WHEN raise_exception THEN END; END LOOP; END $$`)
	require.Equal(t, "0", pgtest.Value(t, s.node, "SELECT count(*) FROM pg_locks WHERE NOT granted"), "the node ends an idle transaction that blocks another")
	pgtest.Query(t, first, "COMMIT")
	require.NoError(t, <-taken)
	require.Equal(t, []string{"schema public.t", `insert public.t {"k":1} {"k":1}`}, brief(lines))
	pgtest.Query(t, job, "COMMIT")
	require.Equal(t, []string{`insert public.t {"k":2} {"k":2}`}, brief(s.read()))
}

// Commits that wait for the disk are often passed by those that don't.
func TestEachSnapshotHasExactlyTheCommitsBeforeItsPosition(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TABLE t (k int)"))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var writers errgroup.Group
	for w, end := range []string{"COMMIT", "COMMIT", "SET LOCAL synchronous_commit = off; COMMIT", "ROLLBACK", "PREPARE TRANSACTION 'p'"} {
		conn := s.Conn(t, postgres.Superuser)
		writers.Go(func() (err error) {
			for k := w + 1; err == nil && chans.Sleep(ctx, time.Millisecond); k += 10 {
				err = conn.Exec(t.Context(), fmt.Sprintf("BEGIN; INSERT INTO public.t VALUES (%d); SAVEPOINT s; INSERT INTO public.t VALUES (%d); %s", k, -k, end)).Close()
				if err == nil && strings.HasPrefix(end, "PREPARE") {
					err = conn.Exec(t.Context(), "COMMIT PREPARED 'p'").Close()
				}
			}
			return err
		})
	}
	keysOf := func(lines []changes.Change, through changes.Position) (keys []string) {
		for _, line := range lines {
			if line.Op == changes.Insert && !through.Before(line.Position) {
				keys = append(keys, string(line.Key))
			}
		}
		slices.Sort(keys)
		return keys
	}
	taken := map[changes.Position][]string{}
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); {
		lines, through, err := s.snapshot()
		require.NoError(t, err)
		taken[through] = keysOf(lines, through)
	}
	stop()
	require.NoError(t, writers.Wait())
	streamed := s.read()
	for through, keys := range taken {
		require.Equal(t, keysOf(streamed, through), keys, through)
	}
}

func TestNoDecoderStartsOnOlderDefinitionsThanItsTip(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TABLE t (id int)"))
	ahead := s.tip
	ahead.Definitions++
	require.ErrorContains(t, s.decodeTo(ahead, s.flushed(), func(changes.Block) {}), "cannot be read yet")
}
