package scenario

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
)

// Each round stays under autovacuum's thresholds, which only their sum would pass.
func TestTablesAreVacuumedAndAnalyzedBetweenSwitchovers(t *testing.T) {
	s := newStage(t, dev.Options{Settings: map[string]string{"autovacuum_naptime": "1s"}})
	setup := s.beneath(s.p)
	setup.must("CREATE TABLE big (k int PRIMARY KEY, state int); INSERT INTO big SELECT generate_series(1, 10000), 0")
	setup.must("SELECT pg_stat_force_next_flush()") // or the inserts would count after the vacuum
	setup.must("VACUUM ANALYZE big")
	for round := range 2 {
		s.cast()
		s.beneath(s.p).must(fmt.Sprintf("UPDATE big SET state = %d + 1 WHERE k / 800 = %[1]d", round))
		s.switchover(0, "")
	}
	s.cast()
	s.awaitBeneath(s.p, "SELECT n_distinct FROM pg_stats WHERE tablename = 'big' AND attname = 'state'", "3")
	s.awaitBeneath(s.p, "SELECT relallvisible >= relpages - 1 FROM pg_class WHERE relname = 'big'", "t")
}

func TestVacuumAfterAFailoverYieldsItsLock(t *testing.T) {
	s := newStage(t, dev.Options{Settings: map[string]string{"autovacuum_naptime": "1s"}})
	// ANALYZE evaluates an index's expression, which now takes for ever.
	s.beneath(s.p).must(`CREATE TABLE slow WITH (autovacuum_analyze_threshold = 100000) AS SELECT generate_series(1, 1000) k;
		CREATE FUNCTION same(k int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN k; END';
		CREATE INDEX ON slow (same(k));
		CREATE OR REPLACE FUNCTION same(k int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(1000); RETURN k; END'`)
	s.switchover(0, "")
	s.cast()
	const sleeping = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
	s.awaitBeneath(s.p, sleeping, "1")
	s.beneath(s.p).must("BEGIN; SET LOCAL lock_timeout = '10s'; LOCK slow; COMMIT")
	s.awaitBeneath(s.p, sleeping, "1")
	s.switchover(0, "")
}

func TestPostponedSwitchoverLeavesVacuumsAndTheDiskAlone(t *testing.T) {
	s := newStage(t, dev.Options{Settings: map[string]string{"autovacuum_naptime": "1s"}})
	s.beneath(s.p).must(`CREATE TABLE big WITH (autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1)
		AS SELECT generate_series(1, 200000) k`)
	const (
		vacuum      = "SELECT min(pid) FROM pg_stat_progress_vacuum WHERE relid = 'big'::regclass"
		checkpoints = "SELECT num_requested FROM pg_stat_checkpointer"
	)
	s.await("the table is being vacuumed", func() bool { return s.peek(s.p, vacuum).value != "" })
	before := [2]string{s.peek(s.p, vacuum).value, s.peek(s.p, checkpoints).value}

	s.near(s.p).must("BEGIN;" + addSQL(1))
	s.Unsteady()
	ctx, cancel := context.WithTimeout(t.Context(), several)
	defer cancel()
	_, err := s.operator().Switchover(ctx, 0, "")
	require.Error(t, err)
	require.Equal(t, before, [2]string{s.peek(s.p, vacuum).value, s.peek(s.p, checkpoints).value})
}

// churn has P write segments of WAL, and remove those that it may.
func (s *stage) churn() (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var churning sync.WaitGroup
	churning.Go(func() {
		for ctx.Err() == nil {
			s.peek(s.p, "UPDATE t SET n = n WHERE k = 1; SELECT pg_switch_wal(); CHECKPOINT")
			time.Sleep(5 * tick)
		}
	})
	stop = func() { cancel(); churning.Wait() }
	s.t.Cleanup(stop)
	return stop
}

func TestWipedSeatJoinsUnderWritesThatOutrunTheKeptWAL(t *testing.T) {
	s := newStage(t, dev.Options{Settings: map[string]string{"wal_keep_size": "4MB"}})
	s.Kill(s.a.Name)
	s.Wipe(s.a.Name)
	logged := s.watchLogs(s.a)
	stop := s.churn()
	// The copy inherits this, or it could catch up before the pause, and then rightly lose its WAL.
	s.beneath(s.p).must("ALTER SYSTEM SET recovery_min_apply_delay = '1h'")
	const noDelay = "ALTER SYSTEM RESET recovery_min_apply_delay"
	s.Start(s.a.Name)
	// The pause stands for the long replay of a large copy.
	s.await("the copy is made", func() bool { return logged("starting to follow") > 0 })
	s.Pause(s.a.Name)
	s.beneath(s.p).must(noDelay)
	for end := time.Now().Add(2 * several); time.Now().Before(end); time.Sleep(10 * tick) {
		s.insert(1)
	}
	s.Resume(s.a.Name)
	s.await("A replays at once", func() bool {
		return s.peek(s.a, noDelay).err == nil && s.peek(s.a, "SELECT pg_reload_conf()").err == nil
	})

	s.awaitBeneath(s.a, "SELECT count(*) FROM t", strconv.Itoa(s.rows))
	stop()
	s.requireRecovery()
	require.Equal(t, 1, logged(copying))
	s.awaitBeneath(s.p, "SELECT count(*) FROM pg_replication_slots WHERE temporary", "0")
}
