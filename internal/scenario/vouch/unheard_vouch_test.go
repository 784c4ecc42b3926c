package vouch

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/terse"
)

// Shard 1 loses the delete of a row whose entry shard 0 has swept. A check keeps that entry from being written again.
func TestARouterThatMissedAVouchFindsTheRowsThatItBroughtBack(t *testing.T) {
	t.Parallel()
	const hasEntry = "SELECT 1 / (count(*) = %d)::int FROM zoneproof.entries WHERE shard = 1"
	c := startCluster(t, 2)
	c.shard = 1
	keyOf := func(shard int) (key int64) {
		require.NoError(t, c.Connect(0).QueryRow(t.Context(), fmt.Sprint("SELECT min(k) FROM generate_series(1::bigint, 99) k WHERE zoneproof.shard_of(k) = ", shard)).Scan(&key))
		return key
	}
	// A buyer's entry is on the shard that would have it as a key.
	key, buyer := keyOf(1), keyOf(0)
	c.await("ALTER TABLE t ADD IF NOT EXISTS buyer bigint")
	c.await("SELECT zoneproof.global_index('t', 'buyer')")
	c.await(fmt.Sprintf("INSERT INTO t VALUES (%d, %d) ON CONFLICT DO NOTHING", key, buyer))
	c.eventually(func() error { return c.beneath(c.Primary(0), fmt.Sprintf(hasEntry, 1)) })
	old := c.leaveOldDisk("public.t", func(c *cluster) {
		c.await("DELETE FROM t")
		c.eventually(func() error {
			return errors.Join(c.ask("SELECT zoneproof.sweep_global_indexes()"), c.beneath(c.Primary(0), fmt.Sprintf(hasEntry, 0)))
		})
		c.eventually(func() error {
			return c.beneath(c.Primary(0), "SET session_replication_role = replica; ALTER TABLE zoneproof.entries ADD CHECK (shard <> 1)")
		})
		c.router = 1
		c.await("TABLE t") // so that it has the schema
		c.router = 0
	})
	for _, zone := range "abc" {
		c.CutLink("router:1", "node:1"+string(zone))
	}
	c.vouchForOldDisk(old)

	find := fmt.Sprint("SELECT 1 / count(*) FROM t WHERE buyer = ", buyer)
	c.await(find)
	c.router = 1
	var err error
	require.Eventually(t, func() bool {
		err = c.ask(find)
		return err == nil || pgsql.State(err) == "22012"
	}, patience, tick)
	knownbug.Limit(t, "lookup-misses-restored-rows", terse.Choose(err == nil, nil, errors.New("the other router finds no row")), "finds no row")
}
