package postgres_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/chans"
	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

func TestACondemnedPrimaryNeverWritesAgain(t *testing.T) {
	t.Parallel()
	s, _ := newShard(t, 0, map[string]string{"max_wal_size": "4GB"})
	s.insert(10)
	s.value("SELECT count(pg_logical_emit_message(false, '', repeat('x', 1 << 20), true)) FROM generate_series(1, 65)") // a long replay
	writer := s.session(postgres.Superuser)
	writing := writer.Exec(s.ctx, "DO $$ BEGIN LOOP PERFORM pg_logical_emit_message(false, '', 'more', true); END LOOP; END $$")
	began := s.position()
	s.eventually(func() bool { return began.Before(s.position()) })

	old := s.server
	old.Condemn(s.ctx, time.Hour)
	require.False(t, chans.Closed(old.Done()), "it should not have waited for the exits")
	survey, err := s.Survey(wal.Position{})
	require.NoError(t, err)
	require.NotNil(t, survey.Inspection, "it counts as a primary that has crashed")
	require.False(t, survey.Inspection.IsWorthDeferring(), "its successor doesn't wait for its replay")

	// Even with another signal pending, whose handler would come first.
	require.NoError(t, syscall.Kill(int(writer.PID()), syscall.SIGTERM))
	require.NoError(t, syscall.Kill(int(writer.PID()), syscall.SIGCONT))
	require.Error(t, writing.Close())
	require.NoError(t, syscall.Kill(old.Pid(), syscall.SIGCONT))
	<-old.Done()
	require.NotContains(t, old.Log(), "terminating connection")
	require.ErrorContains(t, old.Err(), "virtual timer")
	require.Equal(t, survey.Position, s.onDisk())
	s.start()
	s.promote(3)
	s.requireRows(10)
}

func TestTheNextRunIsHeldUntilACondemnedOneIsGone(t *testing.T) {
	t.Parallel()
	s, _ := newShard(t, 0, nil)
	s.insert(10)
	old := s.server
	old.Condemn(s.ctx, time.Hour)
	next, err := s.Start(s.ctx)
	require.NoError(t, err)
	require.Never(t, func() bool { return next.Log() != "" || chans.Closed(old.Done()) }, 300*time.Millisecond, 10*time.Millisecond)
	next.Hurry()
	<-old.Done()
	require.NoError(t, next.Ready(s.ctx))

	// With nobody in a hurry, the respite ends the hold.
	next.Condemn(s.ctx, time.Millisecond)
	s.start()
	require.NotNil(t, next.Err())
	s.promote(3)
	s.requireRows(10)

	// A run that is killed while it is held leaves neither behind.
	old = s.server
	old.Condemn(s.ctx, time.Hour)
	next, err = s.Start(s.ctx)
	require.NoError(t, err)
	next.Kill()
	require.Error(t, old.Err())
}
