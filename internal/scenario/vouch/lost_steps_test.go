package vouch

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/health"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/router/mover"
	"zoneproof/internal/stop"
)

// fillTwoShards returns a key of each, among 20.
func fillTwoShards(t *testing.T) (c *cluster, keys []int64) { return fillShards(t, 2) }

func fillShards(t *testing.T, shards int) (c *cluster, keys []int64) {
	c = startCluster(t, shards)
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

// loseFirstStep takes shard 0 back to before it gave a key away. Nothing that is running knows of that.
func loseFirstStep(t *testing.T) (_ *cluster, given int64) {
	c, keys := fillTwoShards(t)
	saved, target := c.Replicas(0)[0].Name, nodesOf(1)
	c.vouchPast("public.t", func(c *cluster) {
		c.Start(saved) // steps need whole shards
		c.WaitWhole()
		c.isolate(keys[0], 1)
		c.awaitSavedCatalog()
		c.Kill(slices.Concat(target, everyRouter, nodesOf(0))...)
		c.Start("router:0")
	})
	c.await("SELECT count(*) FROM pg_class")
	return c, keys[0]
}

func TestAMapThatIsWronglyTrustedServesNoRowThatHasMoved(t *testing.T) {
	t.Parallel()
	c, key := loseFirstStep(t)
	c.eventually(func() error { return c.beneath(c.Primary(0), "SELECT zoneproof.trust_map()") })
	knownbug.Limit(t, "losses-that-no-process-can-see", c.verdict(fmt.Sprintf("SELECT 1 / (1 - count(*)) FROM t WHERE k = %d", key)), divisionByZero)
}

func TestAShardThatLostItsFirstStepTakesNoWriteThatItMustDrop(t *testing.T) {
	t.Parallel()
	c, key := loseFirstStep(t)
	require.Error(t, c.ask(fmt.Sprintf("SET statement_timeout = '1s'; DELETE FROM t WHERE k = %d", key)))
	c.Start(nodesOf(1)...)
	c.await(fmt.Sprintf("SELECT 1 / count(*) FROM t WHERE k = %d AND zoneproof.this_shard() = 1", key))
	c.await("SELECT 1 / (count(*) = 20)::int FROM t")
}

// Shard 0 goes back to before it gave one key away, and was given another, of which the source has no copy left.
func TestAVouchPastStepsLeavesNoRowTwice(t *testing.T) {
	t.Parallel()
	c, keys := fillTwoShards(t)
	saved, given := c.Replicas(0)[0].Name, ""
	old := c.leaveOldDisk("public.t", func(c *cluster) {
		c.Start(saved)
		c.WaitWhole()
		c.isolate(keys[0], 1)
		given = c.isolate(keys[1], 0)
		require.NoError(t, c.beneath(c.Primary(1), "DELETE FROM zoneproof.consignments"))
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

// Shard 0 goes back to before a new column, and three steps. One key has left it and returned, and one has come and stayed.
func TestAVouchedShardRepeatsTheStepsThatItHasLost(t *testing.T) {
	t.Parallel()
	c, keys := fillTwoShards(t)
	saved := c.Replicas(0)[0].Name
	c.vouchPast("public.t", func(c *cluster) {
		c.Start(saved)
		c.WaitWhole()
		c.await(lostDDL)
		c.isolate(keys[0], 1)
		c.await("UPDATE t SET note = 'moved' WHERE zoneproof.this_shard() = 1")
		c.isolate(keys[0], 0)
		c.isolate(keys[1], 0)
		c.Kill(saved)
	})
	c.awaitWhy("no sharded table public.t (k, note)")
	c.repeatDDL(lostDDL)
	c.await("SELECT 1 / (count(*) = 20 AND count(DISTINCT k) = 20)::int FROM t")
	c.await("SELECT 1 / (count(*) = 2)::int FROM t WHERE note = 'moved' AND zoneproof.this_shard() = 0")
}

var everyRouter = []string{"router:0", "router:1", "router:2"}

func nodesOf(shard int) []string {
	return []string{fmt.Sprintf("node:%da", shard), fmt.Sprintf("node:%db", shard), fmt.Sprintf("node:%dc", shard)}
}

// startThreeShards returns a key of shard 0, and a statement that writes it or soon fails.
func startThreeShards(t *testing.T) (c *cluster, key int64, insert string) {
	c = startCluster(t, 3)
	require.NoError(t, c.Connect(0).QueryRow(t.Context(), "SELECT min(k) FROM generate_series(1, 20) AS k WHERE zoneproof.shard_of(k) = 0").Scan(&key))
	return c, key, fmt.Sprintf("SET statement_timeout = '1s'; INSERT INTO t VALUES (%d) ON CONFLICT DO NOTHING", key)
}

// One seat of shard 0 stopped in the middle of a step, and can't know how that ended. Another is said to have only rebooted,
// but its disk is from before. Shard 2 has had no part in the move.
func TestAFalseVouchServesNoRowThatMayHaveMoved(t *testing.T) {
	t.Parallel()
	c, key, insert := startThreeShards(t)
	c.awaitSavedCatalog()
	replicas := c.Replicas(0)
	old, behind := replicas[0], replicas[1]
	c.Start(c.SaveDisk(c.Kill(old.Name)...)...)
	c.WaitWhole()

	reached, lift := c.StopAllAt(stop.AfterCopy)
	c.eventually(func() error {
		_, err := c.operator.Move(t.Context(), fmt.Sprintf("isolate('t', %d, 1)", key))
		return err
	})
	reached()
	c.Kill(slices.Concat(everyRouter, nodesOf(0), nodesOf(1))...)
	lift()
	c.LoseMark(c.RollBack(old.Name)...)
	c.Start("router:0", old.Name, behind.Name)
	c.vouchFor(old)
	c.await("SELECT count(*) FROM pg_class")
	require.Error(t, c.ask(insert))
	c.awaitWhy("waits until every shard has a primary")

	c.eventually(func() error { return c.beneath(c.Primary(0), "SELECT zoneproof.trust_map()") })
	c.await(insert)
}

// Shard 2 stays down throughout, and no rows have ever moved.
func TestAVouchedShardWaitsForNoShardThatCannotHaveItsRows(t *testing.T) {
	t.Parallel()
	c, _, insert := startThreeShards(t)

	// It accepts a loss, and shard 1 knows that there has been no move.
	c.vouchPast("zoneproof.placements WHERE key IS NOT NULL", func(c *cluster) { c.Kill(nodesOf(2)...) })
	c.await(insert)

	// No other shard is left, but a seat that needs no vouch knows that no step has begun.
	c.Kill(nodesOf(1)...)
	c.eventually(func() error {
		status, err := c.operator.Status(t.Context())
		if err == nil && status.Shards[0].State != health.Whole {
			err = errors.New(status.Shards[0].Why)
		}
		return err
	})
	seats := c.Kill(nodesOf(0)...)
	c.LoseMark(seats[0])
	c.Start(seats[:2]...)
	c.vouchFor(c.Process(seats[0]))
	c.await(insert)
}
