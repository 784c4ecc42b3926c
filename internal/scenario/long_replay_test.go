package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
)

// To restart it would begin that replay again, and each winner in turn would run out of time.
func TestAWinnerThatRunsOutOfTimeKeepsWhatItHasReplayed(t *testing.T) { keepsWhatItHasReplayed(t, 0) }

// Once replay has passed the first commit, it reads ahead to the last segment, and opens no other.
func TestAWinnerThatHasReadAheadKeepsWhatItHasReplayed(t *testing.T) {
	keepsWhatItHasReplayed(t, 1500*time.Millisecond)
}

func keepsWhatItHasReplayed(t *testing.T, headStart time.Duration) {
	const started = "SELECT pg_postmaster_start_time()::text"
	s := newStage(t, dev.Options{})
	s.Kill(s.b.Name)
	winner := s.beneath(s.a)
	before := winner.must(started)
	winner.must("ALTER SYSTEM SET recovery_min_apply_delay = '6s'")
	winner.must("SELECT pg_reload_conf()")
	for range 6 { // so its replay takes a segment a second, for twice a winner's time
		time.Sleep(time.Second)
		s.beneath(s.p).must("SELECT pg_switch_wal()")
		s.insert(1)
	}
	time.Sleep(headStart)
	s.Kill(s.p.Name)
	s.Start(s.b.Name)
	s.PrimaryAfter(0, s.p.Epoch)
	require.Equal(t, before, s.beneath(s.a).must(started))
	s.insert(1)
	s.requireRows()
}
