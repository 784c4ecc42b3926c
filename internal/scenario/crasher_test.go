package scenario

import (
	"fmt"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/knownbug"
)

// The test kills each backend that runs the statement, as a bug of PostgreSQL's would.
func TestAStatementThatCrashesPostgreSQLIsNotSentAThirdTime(t *testing.T) {
	const tooMany = 3
	s := newStage(t, dev.Options{})
	conn := s.near(s.a)
	s.Unsteady()
	answered, killed := conn.send("SELECT pg_sleep(600) FROM t WHERE k = 1"), map[int]bool{}
	s.await("the statement has ended, or keeps coming", func() bool {
		for _, node := range []dev.Process{s.p, s.a, s.b} {
			pid, err := strconv.Atoi(s.peek(node, "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'").value)
			if err == nil && !killed[pid] {
				killed[pid] = true
				require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
			}
		}
		return len(answered) > 0 || len(killed) >= tooMany
	})
	var err error
	if len(killed) >= tooMany {
		err = fmt.Errorf("it has crashed PostgreSQL %d times", len(killed))
	} else if got := <-answered; got.took > several {
		t.Skip("the failovers were too slow for a third try")
	}
	knownbug.Expect(t, "crashing-statement-is-sent-again", err, "has crashed PostgreSQL")
}
