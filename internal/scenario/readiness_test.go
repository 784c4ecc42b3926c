package scenario

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/wal"
)

func TestABusyShardsFailoverUsesWhatItsReplicasMadeReady(t *testing.T) {
	s := newStage(t, dev.Options{})
	blanks, sessions := map[string]os.FileInfo{}, map[string]string{}
	for _, replica := range []dev.Process{s.a, s.b} {
		blanks[replica.Name] = awaitBlank(s, replica)
		sessions[replica.Name] = s.beneath(replica).must("SELECT string_agg(pid::text, ',') FROM pg_stat_activity")
	}
	s.beneath(s.p).must("CHECKPOINT")
	last := s.beneath(s.p).must(checkpointSQL)
	s.awaitBeneath(s.a, checkpointSQL, last)
	s.awaitBeneath(s.b, checkpointSQL, last)

	s.switchover(0, s.a.Zone)
	s.insert(1)
	s.awaitBeneath(s.a, "SELECT count(*) FROM pg_stat_activity WHERE query ~ 'zoneproof[.]barrier' AND pid IN ("+sessions[s.a.Name]+")", "1")
	s.requireRecovery()
	requireCrossed(s, s.b, blanks[s.b.Name])

	// A seat now crosses a fork from behind, and must still find all of its log after a crash.
	s.cast()
	behind := s.b
	blank := awaitBlank(s, behind)
	s.Pause(behind.Name)
	s.leaveBehind(behind, 20_000) // more than an early transfer carries
	s.Kill(s.p.Name)
	s.Resume(behind.Name)
	s.insert(1)
	require.Equal(t, s.a.Name, s.Primary(0).Name)
	requireCrossed(s, behind, blank)
	s.Heal(s.p.Name) // only now, since the cut holds the WAL that the seat lacked
	s.Kill(behind.Name)
	s.Start(s.p.Name, behind.Name)
	s.requireRecovery()
}

func awaitBlank(s *stage, replica dev.Process) (blank os.FileInfo) {
	s.await("it has a blank segment", func() bool {
		s.insert(1)
		blank, _ = os.Stat(filepath.Join(replica.DataDir, "postgres/run/blank"))
		return blank != nil && blank.Size() == wal.SegmentBytes
	})
	return blank
}

// requireCrossed checks that a replica's timeline begins in its blank segment, with the same WAL as the primary's.
func requireCrossed(s *stage, replica dev.Process, blank os.FileInfo) {
	primary := s.Primary(0)
	history, err := wal.Dir(filepath.Join(primary.DataDir, "postgres/data/pg_wal")).History(primary.Epoch)
	require.NoError(s.t, err)
	name := filepath.Join("postgres/data/pg_wal", wal.SegmentName(primary.Epoch, history.Fork()))
	segment, err := os.Stat(filepath.Join(replica.DataDir, name))
	require.NoError(s.t, err)
	require.True(s.t, os.SameFile(segment, blank), "the walreceiver made its own segment")
	upToFork := func(node dev.Process) []byte {
		data, err := os.ReadFile(filepath.Join(node.DataDir, name))
		require.NoError(s.t, err)
		return data[:history.Fork()%wal.SegmentBytes]
	}
	require.True(s.t, bytes.Equal(upToFork(primary), upToFork(replica)))
}

const checkpointSQL = "SELECT checkpoint_lsn FROM pg_control_checkpoint()"
