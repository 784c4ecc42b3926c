package scenario

import (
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
	s := newStage(t, dev.Options{Settings: map[string]string{"max_slot_wal_keep_size": "64MB"}})
	s.must("CREATE TABLE IF NOT EXISTS wide (v text STORAGE PLAIN)")
	old, ended := s.near(s.a, "BEGIN", addSQL(1)), s.watchLogs(s.p)
	for range 11 {
		s.must("INSERT INTO wide SELECT repeat('x', 5000) FROM generate_series(1, 950)")
	}
	s.await("the limit ends it", func() bool { return ended("ended the oldest write transaction") > 0 })
	require.Equal(t, notApplied, old.do("COMMIT").code())
}
