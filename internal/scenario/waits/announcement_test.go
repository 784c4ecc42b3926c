package waits

import (
	"errors"
	"time"

	"github.com/stretchr/testify/require"
)

// A unique build ends with DDL of its own. If that locks another shard before shard 0, it can deadlock with any DDL.
func testEndOfAUniqueBuild(s stage) {
	holder, second, awaitBlocked := s.beneath(s.cluster.Primary(0)), s.beneath(s.cluster.Primary(1)), s.blockedOn(0)
	holder.must("BEGIN; LOCK zoneproof.ddl IN ROW SHARE MODE")
	built := s.patient().start("CREATE UNIQUE INDEX CONCURRENTLY announced ON t (k, v)")
	awaitBlocked(1)
	var err error
	for began := time.Now(); err == nil && time.Since(began) < patience/10; time.Sleep(10 * time.Millisecond) {
		if len(second.must("SELECT FROM pg_locks WHERE relation = 'zoneproof.ddl'::regclass AND mode = 'ExclusiveLock'")) > 0 {
			err = errors.New("it has locked shard 1 while it waits for shard 0")
		}
	}
	holder.must("ROLLBACK")
	require.Equal(s, "ok", <-built)
	require.NoError(s, err)
}
