package scenario

import (
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
)

// hang stops a node's processes of one kind, and leaves them so.
func (s *stage) hang(node dev.Process, kind string) {
	s.Unsteady()
	for _, offset := range []string{"0", "1"} {
		got := s.peek(node, "SELECT coalesce((SELECT pid FROM pg_stat_activity WHERE backend_type = '"+kind+"' AND datid IS NULL ORDER BY pid OFFSET "+offset+" LIMIT 1), 0)")
		pid, err := strconv.Atoi(got.value)
		require.NoError(s.t, err, got.err)
		if pid != 0 || offset == "0" {
			require.NotZero(s.t, pid)
			s.Signal(pid, syscall.SIGSTOP)
		}
	}
}

func TestAShardOutlastsDutiesThatStandStill(t *testing.T) {
	s := newStage(t, dev.Options{})
	hasAllRows := func(replicas ...dev.Process) {
		for _, replica := range replicas {
			s.awaitBeneath(replica, countSQL(s.rows), "1")
		}
	}

	t.Log("a walreceiver hangs, and a trickle of writes never fills its socket")
	s.hang(s.a, "walreceiver")
	s.insert(1)
	first := s.rows
	s.await("A has a row that came after that", func() bool {
		s.insert(1)
		time.Sleep(moment)
		return s.peek(s.a, countSQL(first)).value == "1"
	})

	t.Log("both walsenders hang")
	s.cast()
	s.hang(s.p, "walsender")
	s.insert(1)
	hasAllRows(s.a, s.b)

	t.Log("no router reaches the primary")
	s.cast()
	for _, zone := range []string{"a", "b", "c"} {
		s.CutLink(s.p.Name, routerName(zone))
	}
	s.insert(1)
	require.NotEqual(t, s.p.Name, s.Primary(0).Name)
	s.Heal(s.p.Name)
	s.requireRecovery()

	t.Log("no router reaches any seat")
	logged := s.watchLogs(s.p, s.a, s.b)
	routers := s.Pause(routerName("a"), routerName("b"), routerName("c"))
	time.Sleep(3 * several)
	s.Resume(routers...)
	s.insert(1)
	require.Zero(t, logged("no router reaches this seat"))
	require.Zero(t, logged("has stood still"))
}
