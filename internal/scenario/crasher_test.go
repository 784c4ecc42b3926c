package scenario

import (
	"math"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
)

// crash sends a statement, and kills each backend in which it sleeps, as a bug of PostgreSQL's would, up to so many times.
func (s *stage) crash(conn *client, sql string, most int) (_ answer, crashes int) {
	answered, killed := conn.send(sql+" -- crasher"), map[int]bool{}
	s.await("the statement has ended", func() bool {
		for _, node := range []dev.Process{s.p, s.a, s.b} {
			pid, err := strconv.Atoi(s.peek(node, "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE '%crasher%'").value)
			if err == nil && !killed[pid] && len(killed) < most {
				killed[pid] = syscall.Kill(pid, syscall.SIGKILL) == nil
			}
		}
		return len(answered) > 0
	})
	return <-answered, len(killed)
}

func blamed(got answer) bool {
	return got.err != nil && strings.Contains(got.err.Error(), "crashed twice")
}

func TestAStatementThatCrashesPostgreSQLIsNotSentAThirdTime(t *testing.T) {
	s := newStage(t, dev.Options{})
	conn := s.near(s.a)
	s.Unsteady()
	bystander := s.near(s.a).send("SELECT pg_sleep(600) FROM t WHERE k = 2")
	// On a busy machine a failover may come before the node's word of whose backend died, or outlast the statement's wait.
	for tries := 1; ; tries++ {
		got, crashes := s.crash(conn, "SELECT pg_sleep(600) FROM t WHERE k = 1", math.MaxInt)
		if s.WaitWhole(); crashes == 2 && blamed(got) {
			require.Equal(t, notApplied, got.code())
			break
		}
		require.Less(t, tries, 4, "it has crashed PostgreSQL %d times: %v", crashes, got.err)
	}
	require.False(t, len(bystander) > 0 && blamed(<-bystander), "a statement that was only running at the crashes is blamed")

	for range 2 { // one kill proves nothing, and counts only against its own statement
		got, _ := s.crash(conn, "SELECT pg_sleep(1) FROM t WHERE k = 1", 1)
		require.False(t, blamed(got))
		s.WaitWhole()
	}
}
