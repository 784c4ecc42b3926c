package moves

import (
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/stop"
)

func TestASweepOfManyIndexesEndsBesideMoves(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, dev.Options{Shards: 2}).Steady()
	const indexes, settling = 30, 5 * time.Second
	s := stageOn(t, c.Shared, 0)
	s.exec(sale)
	s.exec("CREATE TABLE wide (event int);\nSELECT zoneproof.shard_table('wide', 'event')")
	var columns []string
	for i := range indexes {
		columns = append(columns, "ADD c"+strconv.Itoa(i)+" int UNIQUE")
	}
	s.exec("ALTER TABLE wide " + strings.Join(columns, ", "))
	s.moveOver("1")
	swept, began := make(chan string, 1), time.Now()
	sweep := s.later("SELECT zoneproof.sweep_global_indexes()")
	go func() { swept <- sweep() }()
	for len(swept) == 0 {
		require.Less(t, time.Since(began), indexes*settling/2, "it waits for the replicas once for each index")
		s.moveOver("1")
	}
	require.Equal(t, "SELECT 1 <nil>", <-swept)
}

func TestAStepGivesUpOnABackendThatStallsAsItPrepares(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, dev.Options{Shards: 2}).Steady()
	s := stageOn(t, c.Shared, 0)
	s.exec(sale)
	key := s.keysOn(0)[0]
	next, lift := c.StopAllAt(stop.BeforePreparing)
	moving := s.start("isolate('orders', %s, 1, %s)", key, patient)
	releases := []func(){next(), next()}
	lift()
	pid, err := strconv.Atoi(s.beneath("SELECT pid FROM pg_locks WHERE relation = 'zoneproof.holdings'::regclass AND mode = 'ExclusiveLock' AND zoneproof.this_shard() = 0")[0])
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
	defer func() { _ = syscall.Kill(pid, syscall.SIGCONT) }() // in case the test fails
	for _, release := range releases {
		release()
	}
	s.exec("SET statement_timeout = '2s'")
	s.awaitValue("late", "INSERT INTO visits VALUES ("+key+", 'late') RETURNING page")
	s.exec("RESET statement_timeout")
	before := s.rows()

	require.NoError(t, syscall.Kill(pid, syscall.SIGCONT)) // it now prepares a part that was given up
	s.finish(moving)
	require.Equal(t, before, s.rows())
}
