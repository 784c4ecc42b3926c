package scenario

import (
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
)

func TestATransactionThatCanNeverCommitIsToldSo(t *testing.T) {
	s := newStage(t, dev.Options{Settings: map[string]string{"max_slot_wal_keep_size": "64MB"}})
	s.must("CREATE TABLE IF NOT EXISTS wide (v text STORAGE PLAIN)")
	const fill = "INSERT INTO wide SELECT repeat('x', 5000) FROM generate_series(1, 10500)"
	got := s.near(s.a).do(fill + "; SELECT pg_sleep(60)")
	require.Equal(t, "54000", got.code(), got.err)
	require.Equal(t, "0", s.must("SELECT count(*) FROM wide"))
}

func TestASmallTransactionThatPinsTheWALIsToldToRetry(t *testing.T) {
	pinWALBeside(t, func(busy *client) { busy.must("SELECT pg_stat_force_next_flush(); COMMIT") })
}

func TestASmallTransactionIsNotBlamedForABackendThatExits(t *testing.T) {
	pinWALBeside(t, func(busy *client) { hangUp(busy.conn) })
}

// The small transaction's backend is slow to exit, and meanwhile another adds all its WAL to PostgreSQL's total.
func pinWALBeside(t *testing.T, addToTotal func(busy *client)) {
	s := newStage(t, dev.Options{Settings: map[string]string{"max_slot_wal_keep_size": "64MB"}})
	old, ended := s.near(s.a, "BEGIN", addSQL(1)), s.watchLogs(s.p)
	const writer = "FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND usename <> current_user"
	busy := s.beneath(s.p)
	pid, err := strconv.Atoi(busy.must("SELECT pid " + writer))
	require.NoError(t, err)
	s.Signal(pid, syscall.SIGSTOP)
	s.Steady()

	busy.must("BEGIN; SELECT pg_current_xact_id(), pg_sleep(1)")
	busy.must("SELECT pg_logical_emit_message(false, 'padding', repeat('x', 1 << 20), true) FROM generate_series(1, 49)")
	s.must(readSQL(2)) // the gate tells the node of that WAL
	const awaitsExit = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'BackendTermination'"
	s.awaitBeneath(s.p, awaitsExit, "1")
	addToTotal(busy)
	const endedIt = "ended the oldest write transaction"
	before := ended(endedIt)
	s.await("the limit has judged it", func() bool { return ended(endedIt) > before+1 })

	require.NoError(t, syscall.Kill(pid, syscall.SIGCONT))
	s.awaitBeneath(s.p, "SELECT count(*) "+writer, "0")
	require.Equal(t, notApplied, old.do("COMMIT").code())
}
