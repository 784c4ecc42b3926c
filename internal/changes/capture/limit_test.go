package capture_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/router/admin"
)

func startSmallSlot(t *testing.T) *shard {
	return startShard(t, map[string]string{"max_slot_wal_keep_size": "64MB", "autovacuum_naptime": "1s"})
}

func (s *shard) mustBeneath(node, sql string) string {
	s.t.Helper()
	value, err := s.beneath(node, sql)
	require.NoError(s.t, err)
	return value
}

// meter counts the megabytes of WAL from now on. After a pin, the slot must hold at least those.
func (s *shard) meter(primary string) (megabytes func() int) {
	from := s.mustBeneath(primary, "SELECT pg_current_wal_insert_lsn()")
	return func() int {
		bytes, err := strconv.Atoi(s.mustBeneath(primary, "SELECT pg_current_wal_insert_lsn() - '"+from+"'"))
		require.NoError(s.t, err)
		return bytes >> 20
	}
}

// fill pads a pinned slot of 64 MB until the shard holds back writes.
func (s *shard) fill(primary string, pinned func() int) {
	for pinned() < 57 {
		s.mustBeneath(primary, "SELECT pg_logical_emit_message(false, 'padding', repeat('x', 1 << 20), true)")
	}
	s.awaitWhy(primary, "writes are held back")
}

func TestTheNodeAnalyzesNothingWhileWritesAreHeldBack(t *testing.T) {
	s := startSmallSlot(t)
	old := s.Primary(0)
	// ANALYZE evaluates an index's expression, which now takes for ever.
	s.mustBeneath(old.Name, `SET search_path = public;
		CREATE TABLE slow WITH (autovacuum_analyze_threshold = 100000) AS SELECT generate_series(1, 1000) k;
		CREATE FUNCTION same(k int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN k; END';
		CREATE INDEX ON slow (same(k));
		CREATE OR REPLACE FUNCTION same(k int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(1000); RETURN k; END'`)
	_, err := admin.Remote(s.URL(0)).Switchover(t.Context(), 0, "")
	require.NoError(t, err)
	primary := s.PrimaryAfter(0, old.Epoch).Name
	s.WaitWhole()
	const analyzing = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'zoneproof vacuum' AND wait_event = 'PgSleep'"
	s.await(primary, analyzing, "1")

	release := s.pin()
	s.fill(primary, s.meter(primary))
	s.await(primary, analyzing, "0")
	const pastItsRetry = 8 * time.Second
	for began := time.Now(); time.Since(began) < pastItsRetry; time.Sleep(poll) {
		require.Equal(t, "0", s.mustBeneath(primary, analyzing), "it began again")
	}
	release()
	s.await(primary, analyzing, "1")
}

func TestReadsWhileWritesAreHeldBack(t *testing.T) {
	const entry = "bug-reads-drop-the-full-slot"
	s := startSmallSlot(t)
	primary := s.Primary(0).Name
	s.exec("CREATE TABLE unread (pad text STORAGE PLAIN) WITH (autovacuum_enabled = false)")
	s.pin()
	pinned := s.meter(primary)
	s.exec("INSERT INTO unread SELECT (SELECT string_agg(md5(g || ' ' || i), '') FROM generate_series(1, 220) i) FROM generate_series(1, 4000) g")
	s.mustBeneath(primary, "CHECKPOINT") // so the next hint logs its whole page
	s.fill(primary, pinned)

	t.Run("SHOW answers", func(t *testing.T) {
		_, err := s.client.Exec(t.Context(), "SHOW work_mem")
		if err != nil {
			require.ErrorContains(t, err, "writes are held back")
		}
		knownbug.Expect(t, entry, err)
	})
	t.Run("a scan keeps within the limit", func(t *testing.T) {
		s.exec("SELECT count(*) FROM unread")
		var passed error
		if needed := pinned(); needed >= 64 {
			passed = fmt.Errorf("the slot needs %d MB of 64", needed)
		}
		knownbug.Expect(t, entry, passed)
	})
}
