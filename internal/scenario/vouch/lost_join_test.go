package vouch

import (
	"fmt"
	"testing"

	"zoneproof/internal/pgsql"
)

// loseJoin takes a shard back to before shard 2 joined, and got a key from shard 0.
func loseJoin(t *testing.T, shard int) {
	c, keys := fillTwoShards(t)
	c.await("CREATE TABLE IF NOT EXISTS sold (k bigint, id bigserial); CREATE TABLE IF NOT EXISTS prices (cents int PRIMARY KEY)")
	c.await("SELECT zoneproof.shard_table('sold', 'k')")
	c.await("SELECT zoneproof.reference_table('prices')")
	c.await("INSERT INTO prices VALUES (5) ON CONFLICT DO NOTHING")
	c.StartShard()
	c.shard = shard
	saved := c.Replicas(shard)[0].Name
	join := func() error { return c.operator.Join(t.Context(), 2, "5s") }
	c.vouchPast(map[int]string{0: "public.prices", 2: "zoneproof.ddl"}[shard], func(c *cluster) {
		c.Start(saved)
		c.WaitWhole()
		c.eventually(join)
		c.isolate(keys[0], 2)
		c.await("INSERT INTO sold SELECT generate_series(1, 20)")
		c.Kill(saved)
	})
	c.eventually(join)
	c.await("SELECT zoneproof.reference_table('prices')")
	c.await("SELECT 1 / (count(*) = 20 AND count(DISTINCT k) = 20)::int FROM t, prices")
	sell := "INSERT INTO sold SELECT generate_series(1, 20)"
	c.eventually(func() error {
		if err := c.ask(sell); pgsql.State(err) != "2200H" && pgsql.State(err) != "0A000" {
			return fmt.Errorf("the sequence has not stopped: %w", err)
		}
		return nil
	})
	c.await("SELECT setval('sold_id_seq', 1000)")
	c.await(sell)
	c.await("SELECT 1 / (count(*) = count(DISTINCT id))::int FROM sold")
	c.await("ALTER TABLE t ADD IF NOT EXISTS other text")
}

func TestAFounderRepeatsAJoinThatItHasLost(t *testing.T) {
	t.Parallel()
	loseJoin(t, 0)
}

func TestAnAddedShardRepeatsAJoinThatItHasLost(t *testing.T) {
	t.Parallel()
	loseJoin(t, 2)
}
