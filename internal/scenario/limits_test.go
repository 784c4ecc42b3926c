package scenario

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
)

const limitsSQL = `SELECT string_agg(setting, ' ' ORDER BY name) FROM pg_settings WHERE name IN (
	'max_connections', 'max_locks_per_transaction', 'max_prepared_transactions', 'max_wal_senders', 'max_worker_processes')`

var (
	lowLimits = map[string]string{
		"max_connections": "110", "max_locks_per_transaction": "64", "max_prepared_transactions": "110",
		"max_wal_senders": "16", "max_worker_processes": "8",
	}
	highLimits = map[string]string{
		"max_connections": "200", "max_locks_per_transaction": "128", "max_prepared_transactions": "200",
		"max_wal_senders": "20", "max_worker_processes": "12",
	}
)

const low, high = "110 64 110 16 8", "200 128 200 20 12"

// restartWith restarts nodes with other settings, which every later start gets too.
func (s *stage) restartWith(settings map[string]string, nodes ...string) {
	s.Kill(nodes...)
	maps.Copy(s.Options().Settings, settings)
	s.Start(nodes...)
}

func (s *stage) awaitLimits(want string) {
	for _, node := range []dev.Process{s.p, s.a, s.b} {
		s.awaitBeneath(node, limitsSQL, want)
	}
}

func TestLimitsRiseAndFallZoneByZone(t *testing.T) {
	s := newStage(t, dev.Options{Settings: maps.Clone(lowLimits)})
	l := s.write(writersIn(3, s.a.Zone)...)
	logged := s.watchLogs(s.p, s.a, s.b)

	// One zone is enough to raise them, even if it leads before the others have restarted.
	s.restartWith(highLimits, s.a.Name)
	s.awaitBeneath(s.a, limitsSQL, high)
	s.switchover(0, s.a.Zone)
	s.awaitLimits(high)
	s.WaitWhole()
	l.progress()

	s.restartWith(lowLimits, s.b.Name)
	s.switchover(0, s.b.Zone)
	s.WaitWhole()
	require.Equal(t, high, s.peek(s.b, limitsSQL).value, "one seat still asks for more")
	s.restartWith(lowLimits, s.a.Name)
	s.switchover(0, s.a.Zone)
	s.awaitLimits(low)
	l.progress()

	l.finish()
	s.requireRecovery()
	require.Zero(t, logged(copying))
}

func TestLimitsFallWhenAllSeatsRestartAtOnce(t *testing.T) {
	s := newStage(t, dev.Options{Settings: maps.Clone(highLimits)})
	s.restartWith(lowLimits, s.p.Name, s.a.Name, s.b.Name)
	s.requireRecovery()
	s.switchover(0, "")
	s.awaitLimits(low)
	s.requireRecovery()
}

func TestLimitThatStopsPostgresStopsOneSeatOnly(t *testing.T) {
	s := newStage(t, dev.Options{Settings: maps.Clone(lowLimits)})
	logged := s.watchLogs(s.p, s.a, s.b)
	s.restartWith(map[string]string{"max_connections": "1000000"}, s.a.Name)
	time.Sleep(several)
	s.insert(1)
	require.Equal(t, low, s.peek(s.b, limitsSQL).value)
	require.Contains(t, s.Process(s.a.Name).Why, "max_connections")
	s.restartWith(lowLimits, s.a.Name)
	s.requireRecovery()
	require.LessOrEqual(t, logged(copying), 2)
}

func TestShardThatCannotStartSparesItsEpochs(t *testing.T) {
	s := newStage(t, dev.Options{Settings: maps.Clone(lowLimits)})
	all := []string{s.p.Name, s.a.Name, s.b.Name}
	s.restartWith(map[string]string{"max_connections": "1000000"}, all...)
	time.Sleep(3 * several)
	// Each seat tries after 0.5 s, 1 s, 2 s, 4 s and so on.
	require.LessOrEqual(t, int(s.Process(s.a.Name).Epoch-s.p.Epoch), 18)
	s.restartWith(lowLimits, all...)
	s.requireRecovery()
}
