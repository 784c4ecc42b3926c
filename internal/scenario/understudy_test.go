package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/stop"
)

// holdStart keeps a seat's next PostgreSQL from accepting connections, as a starved machine or a long replay does. It
// waits before it reads the first file that matches a pattern: for a history, that is before it chooses its timeline.
func (s *stage) holdStart(node dev.Process, pattern string) (release func()) {
	hold := filepath.Join(walPath(node, ""), "..", "hold")
	require.NoError(s.t, os.WriteFile(hold, nil, 0o644))
	s.beneath(node).must(fmt.Sprintf("ALTER SYSTEM SET restore_command = 'case %%f in %s) while [ -e hold ]; do touch held; sleep 0.05; done; esac; false'", pattern))
	return func() { require.NoError(s.t, os.Remove(hold)) }
}

func TestASeatAcknowledgesANewEpochBeforeItsPostgresHasStarted(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		held   string
		behind bool
	}{
		"it has handed over":    {held: "*.history"},
		"it is behind the fork": {held: "????????????????????????", behind: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, dev.Options{})
			pad := func(leader dev.Process) {
				s.beneath(leader).must("SELECT pg_logical_emit_message(false, '', repeat('x', 3 << 20), true)")
				s.insert(3)
			}
			slow, leader, lost := s.p, s.a, s.b
			if c.behind {
				slow, lost = s.b, s.p
			}
			s.insert(3)
			logged, release := s.watchLogs(slow), s.holdStart(slow, c.held)
			if c.behind {
				s.Kill(slow.Name)
				pad(s.p)
				s.Kill(lost.Name)
				s.Start(slow.Name)
			} else {
				s.switchover(0, leader.Zone)
				s.PrimaryAfter(0, s.p.Epoch)
				s.Kill(lost.Name)
			}
			s.await("it stands in for its walreceiver", func() bool { return logged("storing WAL while") > 0 })
			s.PrimaryAfter(0, s.p.Epoch)
			pad(leader)
			require.Error(t, s.peek(slow, "SELECT 1").err)

			// It now has the only copy of those rows.
			s.Kill(leader.Name)
			release()
			s.Start(lost.Name)
			s.insert(1)
			s.requireRows()
			s.Start(leader.Name)
			s.requireRecovery()
			s.requireEqualCopies()
			require.Zero(t, logged(copying)+logged(rewinding)+logged(crashed))
		})
	}
}

// The node knows only of the WAL that has been sent. Here the walsenders stand still, as they do on a starved machine.
func TestAHandoverWaitsForWALThatNoWalsenderHasSeen(t *testing.T) {
	s := newStage(t, dev.Options{})
	logged, superuser := s.watchLogs(s.p), s.beneath(s.p)
	senders := strings.Fields(superuser.must("SELECT string_agg(pid::text, ' ') FROM pg_stat_activity WHERE backend_type = 'walsender' AND datname IS NULL"))
	reached := s.StopAt(stop.BeforeHandover)
	var switching errgroup.Group
	switching.Go(func() error {
		_, err := s.operator().Switchover(t.Context(), 0, s.a.Zone)
		return err
	})
	release := reached()
	for _, sender := range senders {
		pid, err := strconv.Atoi(sender)
		require.NoError(t, err)
		s.Signal(pid, syscall.SIGSTOP)
	}
	superuser.must("SELECT pg_logical_emit_message(false, '', 'unsent', true)")
	release()
	require.NoError(t, switching.Wait())
	require.Equal(t, s.a.Name, s.PrimaryAfter(0, s.p.Epoch).Name)
	s.requireRecovery()
	require.Zero(t, logged(rewinding)+logged(copying))
}

// Or else its promotion would wait for a replay that never comes, and run out of time.
func TestPostgresFindsTheEpochThatItsSeatStoredThoughTheLeaderIsLost(t *testing.T) {
	s := newStage(t, dev.Options{})
	slow, leader := s.b, s.a
	release := s.holdStart(slow, "????????????????????????")
	s.Kill(slow.Name)
	s.insert(3)
	s.Kill(s.p.Name)
	s.Pause(leader.Name)
	s.Start(slow.Name)
	s.await("PostgreSQL has chosen the old timeline", func() bool {
		_, err := os.Stat(walPath(slow, "../held"))
		return err == nil
	})
	logged := s.watchLogs(slow)
	s.Resume(leader.Name)
	s.insert(3)

	s.Kill(leader.Name)
	s.await("it has stopped following", func() bool { return logged("stopped trying to follow") > 0 })
	release()
	s.awaitBeneath(slow, "SELECT count(*) FROM t", fmt.Sprint(s.rows))
	s.Start(s.p.Name, leader.Name)
	s.requireRecovery()
}

// Or else the shard would stand still until the handover ran out of patience.
func TestAHandoverTurnsToTheThirdSeatIfItsSuccessorIsLost(t *testing.T) {
	s := newStage(t, dev.Options{})
	logged, superuser := s.watchLogs(s.p), s.beneath(s.p)
	reached := s.StopAt(stop.BeforeHandover)
	var switching errgroup.Group
	switching.Go(func() error {
		_, err := s.operator().Switchover(t.Context(), 0, s.a.Zone)
		return err
	})
	release := reached()
	s.Pause(s.a.Name)
	superuser.must("SELECT pg_logical_emit_message(false, '', 'for the third seat', true)")
	release()
	began := time.Now()
	require.Equal(t, s.b.Name, s.PrimaryAfter(0, s.p.Epoch).Name)
	t.Log("the next primary took", time.Since(began))
	require.Equal(t, 1, logged("the successor is lost"))
	_ = switching.Wait() // it may or may not object to the zone
	s.Resume(s.a.Name)
	s.requireRecovery()
	require.Zero(t, logged(rewinding)+logged(copying))
}
