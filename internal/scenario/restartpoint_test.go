package scenario

import (
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
)

// A checkpointer that is stopped stands for one that takes minutes to sync an earlier restartpoint.
func TestAFailoverDoesNotWaitOutACheckpointerThatIsBehind(t *testing.T) {
	s := newStage(t, dev.Options{})
	for _, replica := range []dev.Process{s.a, s.b} {
		checkpointer, err := strconv.Atoi(s.beneath(replica).must("SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"))
		require.NoError(t, err)
		// In its main loop, it holds no lock.
		for idle := ""; idle != "1"; {
			require.NoError(t, syscall.Kill(checkpointer, syscall.SIGCONT))
			s.awaitBeneath(replica, idleCheckpointersSQL, "1")
			require.NoError(t, syscall.Kill(checkpointer, syscall.SIGSTOP))
			idle = s.peek(replica, idleCheckpointersSQL).value
		}
	}
	s.beneath(s.p).must("CHECKPOINT")
	s.insert(1)
	s.Kill(s.p.Name)
	s.insert(1)
	s.requireRows()
}

const idleCheckpointersSQL = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'CheckpointerMain'"
