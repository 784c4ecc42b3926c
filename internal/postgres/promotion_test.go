package postgres_test

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/postgres/workspace"
	"zoneproof/internal/wal"
)

// beginSlowCheckpoint leaves one running for minutes, if many pages are dirty.
func (s *seat) beginSlowCheckpoint() {
	s.session(postgres.Superuser).Exec(s.ctx, "SELECT pg_backup_start('slow', fast => false)")
	s.eventually(s.isInSlowCheckpoint)
}

func (s *seat) isInSlowCheckpoint() bool {
	return s.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'CheckpointWriteDelay'") == "1"
}

func (s *seat) eachRecord(from wal.LSN, to wal.Position, visit func(*wal.Record)) {
	history, err := wal.Dir(s.Data.WALDir()).History(to.Epoch)
	require.NoError(s.t, err)
	follower := wal.Dir(s.Data.WALDir()).Follow(wal.Position{Epoch: history.EpochAt(from, to.Epoch), LSN: from})
	defer follower.Close()
	for follower.Behind(to) {
		require.NoError(s.t, follower.Step(to, func(record *wal.Record, _ wal.Epoch) { visit(record) }))
	}
}

// tellCheckpoints does what a seat's ledger does.
func (s *seat) tellCheckpoints() {
	s.Checkpoints = func() (checkpoints wal.Checkpoints) {
		redo, err := s.Data.Redo()
		require.NoError(s.t, err)
		s.eachRecord(redo, s.onDisk(), checkpoints.Note)
		return checkpoints
	}
}

func TestAWinnerLogsPagesWholeAfterItsLogsLastCheckpoint(t *testing.T) {
	t.Parallel()
	for _, outdated := range []bool{false, true} {
		t.Run(fmt.Sprint("its restartpoint is outdated: ", outdated), func(t *testing.T) {
			t.Parallel()
			p, replicas := newShard(t, 1, map[string]string{"autovacuum": "off"})
			winner := replicas[0]
			p.value("CREATE TABLE public.one AS SELECT 1 AS v")
			p.insert(50_000)
			p.value("CHECKPOINT")
			winner.await(p)
			winner.beginSlowCheckpoint()
			if outdated {
				p.value("INSERT INTO public.one VALUES (2); CHECKPOINT")
				winner.await(p)
			}
			before, err := winner.Data.Redo()
			require.NoError(t, err)

			winner.tellCheckpoints()
			winner.promote(3)
			require.Regexp(t, `"WAL FPI": [1-9]`, winner.value("EXPLAIN (ANALYZE, WAL, FORMAT JSON) INSERT INTO public.one VALUES (3)"))
			after, err := winner.Data.Redo()
			require.NoError(t, err)
			require.Equal(t, outdated, after > before, "only an outdated restartpoint is hurried")
		})
	}
}

// stallRestartpoint begins one, and runs it in short steps until it stands in a write or a sync of a table, as on a slow disk.
// It reports false if the restartpoint ended first.
func (s *seat) stallRestartpoint(checkpointer int) bool {
	before, err := s.Data.Redo()
	require.NoError(s.t, err)
	asker, watcher := s.session(postgres.Superuser), s.session(postgres.Superuser)
	wait := fmt.Sprintf("SELECT coalesce(wait_event, '') FROM pg_stat_get_activity(%d)", checkpointer)
	pgtest.Value(s.t, watcher, wait) // with its caches filled, it needs no lock that the checkpointer may hold
	require.NoError(s.t, syscall.Kill(checkpointer, syscall.SIGSTOP))
	asked := asker.Exec(s.ctx, "CHECKPOINT")
	for redo := before; redo == before; {
		require.NoError(s.t, syscall.Kill(checkpointer, syscall.SIGSTOP))
		if strings.HasPrefix(pgtest.Value(s.t, watcher, wait), "DataFile") {
			return true
		}
		redo, err = s.Data.Redo()
		require.NoError(s.t, err)
		require.NoError(s.t, syscall.Kill(checkpointer, syscall.SIGCONT))
		time.Sleep(100 * time.Microsecond)
	}
	require.NoError(s.t, asked.Close())
	require.NoError(s.t, asker.Close(s.ctx))
	require.NoError(s.t, watcher.Close(s.ctx))
	return false
}

func TestAPromotionDoesNotWaitOutTheRestartpointOfItsLogsLastCheckpoint(t *testing.T) {
	t.Parallel()
	p, replicas := newShard(t, 1, map[string]string{"autovacuum": "off"})
	winner := replicas[0]
	p.value("CREATE TABLE public.one AS SELECT 1 AS v; CREATE TABLE public.wide (v int) WITH (fillfactor = 10)")
	winner.await(p)
	checkpointer, err := strconv.Atoi(winner.value("SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"))
	require.NoError(t, err)
	defer func() { _ = syscall.Kill(checkpointer, syscall.SIGCONT) }()
	for stalled := false; !stalled; stalled = winner.stallRestartpoint(checkpointer) {
		p.value("INSERT INTO public.one VALUES (2); INSERT INTO public.wide SELECT generate_series(1, 20000)")
		p.value("CHECKPOINT")
		winner.await(p)
	}

	winner.tellCheckpoints()
	const patience = 30 * time.Second
	resume := time.AfterFunc(patience, func() { _ = syscall.Kill(checkpointer, syscall.SIGCONT) })
	winner.promote(3)
	require.True(t, resume.Stop(), "the promotion waited for the checkpointer")
	require.NoError(t, syscall.Kill(checkpointer, syscall.SIGCONT)) // it may hold the page's lock
	require.Regexp(t, `"WAL FPI": [1-9]`, winner.value("EXPLAIN (ANALYZE, WAL, FORMAT JSON) INSERT INTO public.one VALUES (3)"))
}

func TestAPromotionWaitsForNoRestartpointThatWasBegunAhead(t *testing.T) {
	t.Parallel()
	for _, outdated := range []bool{false, true} {
		t.Run(fmt.Sprint("an outdated one is in the way: ", outdated), func(t *testing.T) {
			t.Parallel()
			p, replicas := newShard(t, 1, map[string]string{"autovacuum": "off"})
			winner := replicas[0]
			winner.tellCheckpoints()
			p.value("CREATE TABLE public.one AS SELECT 1 AS v")
			p.insert(50_000)
			p.value("CHECKPOINT")
			winner.await(p)
			if outdated {
				winner.beginSlowCheckpoint()
			}
			p.value("INSERT INTO public.one VALUES (2); CHECKPOINT")
			winner.await(p)
			adopted, err := winner.server.AdoptAhead(winner.ctx)
			require.NoError(t, err)
			require.True(t, adopted)
			if outdated {
				winner.eventually(func() bool { return winner.value(idleCheckpointers) == "1" })
			} else {
				winner.eventually(winner.isInSlowCheckpoint)
			}
			before, err := winner.Data.Redo()
			require.NoError(t, err)

			winner.promote(3)
			require.Regexp(t, `"WAL FPI": [1-9]`, winner.value("EXPLAIN (ANALYZE, WAL, FORMAT JSON) INSERT INTO public.one VALUES (3)"))
			if after, err := winner.Data.Redo(); !outdated {
				require.NoError(t, err)
				require.Equal(t, before, after, "the restartpoint was hurried")
			}
		})
	}
}

const idleCheckpointers = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'CheckpointerMain'"

func TestAPromotionDoesNotWaitOutAnOutdatedRestartpoint(t *testing.T) {
	t.Parallel()
	p, replicas := newShard(t, 1, map[string]string{"autovacuum": "off"})
	winner := replicas[0]
	p.insert(50_000)
	p.value("CHECKPOINT")
	winner.await(p)
	winner.beginSlowCheckpoint()
	p.value("CHECKPOINT")
	winner.await(p)
	before, err := winner.Data.Redo()
	require.NoError(t, err)

	winner.tellCheckpoints()
	winner.promote(3)
	after, err := winner.Data.Redo()
	require.NoError(t, err)
	if after > before {
		err = errors.New("the restartpoint ended before the promotion")
	}
	knownbug.Expect(t, "failover-waits-for-a-restartpoint", err, "ended before the promotion")
}

// A vacuum names a hash index's bucket in a record with no image of it.
func TestAPrimaryThatCrashesBeforeItsFirstCheckpointReplaysPastADrop(t *testing.T) {
	t.Parallel()
	p, _ := newShard(t, 0, map[string]string{"autovacuum": "off"})
	p.value("CREATE TABLE public.h (k int, same int); CREATE INDEX ON public.h USING hash (same); INSERT INTO public.h SELECT generate_series(1, 3000), 7")
	p.value("CHECKPOINT")
	p.insert(50_000) // which the next epoch's first checkpoint takes minutes to write
	p.value("SELECT pg_logical_emit_message(false, 'test', '', true)")
	p.crashAndStart()
	p.promote(3)
	p.value("SET synchronous_commit = on; DELETE FROM public.h WHERE k > 2400")
	p.value("VACUUM public.h")
	p.value("DROP TABLE public.h")

	p.crashAndStart()
	p.promote(4)
	p.requireRows(50_000)
}

func TestAPromotionGetsRoomForTheLocksOfAPreparedTransaction(t *testing.T) {
	t.Parallel()
	p, _ := newShard(t, 0, map[string]string{"max_locks_per_transaction": "10", "max_connections": "10", "max_prepared_transactions": "2"})
	// It finds how many locks fit, and then takes nine tenths of that.
	fit := p.value(`DO $$ DECLARE n int := 0; BEGIN
		LOOP EXECUTE format('CREATE VIEW public.v%s AS SELECT', n); n := n + 1; END LOOP;
		EXCEPTION WHEN out_of_memory THEN PERFORM set_config('test.fit', (n * 9 / 10)::text, false);
	END $$; SHOW test.fit`)
	p.value("CHECKPOINT")
	p.value(`BEGIN; DO $$ BEGIN FOR n IN 1..` + fit + ` LOOP EXECUTE format('CREATE VIEW public.v%s AS SELECT', n); END LOOP; END $$;
		PREPARE TRANSACTION 'large'`)

	p.crashAndStart()
	configured := p.server.Limits()
	_, err := p.server.Promote(p.ctx, 3, p.onDisk())
	require.Error(t, err)
	require.Contains(t, p.server.Log(), "out of shared memory")
	p.start()
	p.promote(4)
	require.False(t, configured.Covers(p.server.Limits()))
	p.value("COMMIT PREPARED 'large'")
	require.Equal(t, fit, p.value("SELECT count(*) FROM pg_class WHERE relkind = 'v' AND relnamespace = 'public'::regnamespace"))
}

func TestAPostgreSQLThatStartsNoSessionIsDamaged(t *testing.T) {
	t.Parallel()
	p, _ := newShard(t, 0, nil)
	damagedAfter := func(checks int) (damaged bool) {
		for range checks {
			var err error
			damaged, err = p.server.Damaged(p.ctx)
			require.NoError(t, err)
		}
		return damaged
	}
	for range 5 {
		_, err := p.Connect(p.ctx, "nobody", nil)
		require.Error(t, err)
		require.False(t, damagedAfter(1), "a client's own fault")
	}

	database := pgtest.Value(t, p.session(postgres.Superuser), "SELECT oid FROM pg_database WHERE datname = current_database()")
	require.NoError(t, os.WriteFile(p.Data.Path("base/"+database+"/pg_filenode.map"), make([]byte, 524), 0o600))
	require.True(t, damagedAfter(25))
}

func TestATornFreeSpaceMapIsNoDamage(t *testing.T) {
	t.Parallel()
	p, _ := newShard(t, 0, nil)
	p.insert(1000)
	p.value("CHECKPOINT")
	path := p.Data.Path(p.value("SELECT pg_relation_filepath('public.t')") + "_fsm")
	p.server.Kill()
	require.NoError(t, workspace.Overwrite(path, 5000, []byte("torn")))

	p.start()
	p.promote(3)
	p.insert(1000)
	damaged, err := p.server.Damaged(p.ctx)
	require.NoError(t, err)
	require.False(t, damaged)
}
