package vouch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/router/mover"
)

// Shard 0 goes back to before it gave one key away, and was given another.
func TestAVouchPastStepsLeavesNoRowTwice(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	var keys []int64 // one of each shard
	require.NoError(t, c.Connect(0).QueryRow(t.Context(), `SELECT ARRAY(SELECT min(k) FROM generate_series(1, 20) AS k
		GROUP BY zoneproof.shard_of(k) ORDER BY zoneproof.shard_of(k))`).Scan(&keys))
	c.await("INSERT INTO t SELECT generate_series(1, 20) ON CONFLICT DO NOTHING")
	saved := c.Replicas(0)[0].Name
	c.vouchPast("public.t", func(c *cluster) {
		c.Start(saved) // steps need whole shards
		c.WaitWhole()
		for shard, key := range keys {
			report, err := c.operator.Move(t.Context(), fmt.Sprintf("isolate('t', %d, %d, max_hold => '5s')", key, 1-shard))
			require.NoError(t, err)
			move, err := c.operator.Follow(t.Context(), report.Moves[0], func(mover.Status) {})
			require.NoError(t, err)
			require.True(t, move.Complete(), "%s", move)
		}
		c.Kill(saved)
	})
	c.await("SELECT count(*) FROM t")
	var rows, distinct int
	require.NoError(t, c.Connect(0).QueryRow(t.Context(), "SELECT count(*), count(DISTINCT k) FROM t").Scan(&rows, &distinct))
	require.Equal(t, []int{19, 19}, []int{rows, distinct}, "only the row that it had been given is lost")
	c.await(fmt.Sprintf("INSERT INTO t VALUES (%d) ON CONFLICT DO NOTHING", keys[1]))
	c.await(fmt.Sprintf("SELECT 1 / count(*) FROM t WHERE k = %d AND zoneproof.this_shard() = 0", keys[1]))
	c.await(fmt.Sprintf("SELECT 1 / count(*) FROM t WHERE k = %d AND zoneproof.this_shard() = 1", keys[0]))
}
