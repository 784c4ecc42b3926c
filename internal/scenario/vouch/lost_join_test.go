package vouch

import (
	"fmt"
	"testing"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/admin"
)

// loseJoin takes a shard back to before one was added to the founders, and got a key.
func loseJoin(t *testing.T, founders, shard int) {
	c, keys := fillShards(t, founders)
	c.await("CREATE TABLE IF NOT EXISTS sold (k bigint, id bigserial); CREATE TABLE IF NOT EXISTS prices (cents int PRIMARY KEY)")
	c.await("SELECT zoneproof.shard_table('sold', 'k')")
	c.await("SELECT zoneproof.reference_table('prices')")
	c.await("INSERT INTO prices VALUES (5) ON CONFLICT DO NOTHING")
	c.StartShard()
	c.shard = shard
	saved := c.Replicas(shard)[0].Name
	join := func() error { return c.operator.Join(t.Context(), founders, admin.Joining{MaxHold: "5s"}) }
	c.vouchPast(map[int]string{0: "public.prices", founders: "zoneproof.ddl"}[shard], func(c *cluster) {
		c.Start(saved)
		c.WaitWhole()
		c.eventually(join)
		c.isolate(keys[0], founders)
		c.await("INSERT INTO sold SELECT generate_series(1, 20)")
		c.Kill(saved)
	})
	c.eventually(join)
	if shard == 0 {
		c.eventually(func() error {
			return c.beneath(c.Primary(0), "SELECT 1 / zoneproof.is_doubted('public.prices'::regclass)::int")
		})
	}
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
	loseJoin(t, 2, 0)
}

func TestAnAddedShardRepeatsAJoinThatItHasLost(t *testing.T) {
	t.Parallel()
	loseJoin(t, 2, 2)
}

func TestALoneFounderRepeatsAJoinThatItHasLost(t *testing.T) {
	t.Parallel()
	loseJoin(t, 1, 0)
}
