package vouch

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/router/admin"
	"zoneproof/internal/router/mover"
)

// fillTwoShards returns a key of each, among 20.
func fillTwoShards(t *testing.T) (c *cluster, keys []int64) {
	c = startCluster(t, 2)
	require.NoError(t, c.Connect(0).QueryRow(t.Context(), `SELECT ARRAY(SELECT min(k) FROM generate_series(1, 20) AS k
		GROUP BY zoneproof.shard_of(k) ORDER BY zoneproof.shard_of(k))`).Scan(&keys))
	c.await("INSERT INTO t SELECT generate_series(1, 20) ON CONFLICT DO NOTHING")
	return c, keys
}

func (c *cluster) isolate(key int64, to int) (hashes string) {
	report, err := c.operator.Move(c.t.Context(), fmt.Sprintf("isolate('t', %d, %d, max_hold => '5s')", key, to))
	require.NoError(c.t, err)
	move, err := c.operator.Follow(c.t.Context(), report.Moves[0], func(mover.Status) {})
	require.NoError(c.t, err)
	require.True(c.t, move.Complete(), "%s", move)
	return move.Hashes
}

// Shard 0 goes back to before it gave a key away, and nothing that is running knows of that.
func TestAShardThatLostItsFirstStepTakesNoWriteThatItMustDrop(t *testing.T) {
	t.Parallel()
	c, keys := fillTwoShards(t)
	saved, target := c.Replicas(0)[0].Name, []string{"node:1a", "node:1b", "node:1c"}
	c.vouchPast("public.t", func(c *cluster) {
		c.Start(saved) // steps need whole shards
		c.WaitWhole()
		c.isolate(keys[0], 1)
		c.awaitSavedCatalog()
		c.Kill(append(target, "router:0", "router:1", "router:2", "node:0a", "node:0b", "node:0c")...)
		c.Start("router:0")
	})
	c.await("SELECT count(*) FROM pg_class")
	remove := fmt.Sprintf("SET statement_timeout = '1s'; DELETE FROM t WHERE k = %d", keys[0])
	require.Error(t, c.ask(remove))
	c.Start(target...)
	c.await(fmt.Sprintf("SELECT 1 / count(*) FROM t WHERE k = %d AND zoneproof.this_shard() = 1", keys[0]))
	c.await("SELECT 1 / (count(*) = 20)::int FROM t")
}

// Shard 0 goes back to before it gave one key away, and was given another.
func TestAVouchPastStepsLeavesNoRowTwice(t *testing.T) {
	t.Parallel()
	c, keys := fillTwoShards(t)
	saved, given := c.Replicas(0)[0].Name, ""
	old := c.leaveOldDisk("public.t", func(c *cluster) {
		c.Start(saved)
		c.WaitWhole()
		c.isolate(keys[0], 1)
		given = c.isolate(keys[1], 0)
		c.Kill(saved)
	})
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		var evidence strings.Builder
		assert.NoError(collect, c.operator.VouchAll(t.Context(), admin.VouchOrder{Zone: old.Zone, DryRun: true}, &evidence))
		assert.Contains(collect, evidence.String(), "moved to the shard with the hashes "+given+"\n")
	}, patience, tick)
	c.vouchForOldDisk(old)
	c.await("SELECT count(*) FROM t")
	var rows, distinct int
	require.NoError(t, c.Connect(0).QueryRow(t.Context(), "SELECT count(*), count(DISTINCT k) FROM t").Scan(&rows, &distinct))
	require.Equal(t, []int{19, 19}, []int{rows, distinct}, "only the row that it had been given is lost")
	c.await(fmt.Sprintf("INSERT INTO t VALUES (%d) ON CONFLICT DO NOTHING", keys[1]))
	c.await(fmt.Sprintf("SELECT 1 / count(*) FROM t WHERE k = %d AND zoneproof.this_shard() = 0", keys[1]))
	c.await(fmt.Sprintf("SELECT 1 / count(*) FROM t WHERE k = %d AND zoneproof.this_shard() = 1", keys[0]))
}
