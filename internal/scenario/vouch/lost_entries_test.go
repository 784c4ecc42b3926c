package vouch

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/admin"
)

// Shard 0 loses the entries of rows that are safe on shard 1.
func TestAGlobalIndexMissesNoRowAfterAVouch(t *testing.T) { loseEntries(t, false) }

func TestAGlobalIndexThatIsMadeAgainByHandMissesNoRow(t *testing.T) { loseEntries(t, true) }

func loseEntries(t *testing.T, withTheIndex bool) {
	t.Parallel()
	const rows, index = 20, "SELECT zoneproof.global_index('public.t', 'buyer')"
	const migration = "DROP TABLE public.t; CREATE TABLE public.t (k bigint PRIMARY KEY, buyer bigint); SELECT zoneproof.shard_table('public.t', 'k'); " + index
	c := startCluster(t, 2)
	c.await("ALTER TABLE t ADD IF NOT EXISTS buyer bigint")
	known := "zoneproof.global_indexes WHERE ready"
	if withTheIndex {
		known = "pg_attribute WHERE attname = 'buyer'"
	} else {
		c.await(index)
	}
	conn := c.Connect(0)
	var keys []int64
	require.NoError(t, conn.QueryRow(t.Context(), "SELECT array_agg(k ORDER BY k) FROM generate_series(1, 200) k WHERE zoneproof.shard_of(k) = 1").Scan(&keys))
	c.vouchPast(known, func(c *cluster) {
		if withTheIndex {
			c.await("BEGIN; " + migration + "; COMMIT")
		}
		for _, k := range keys[:rows] {
			c.await(fmt.Sprintf("INSERT INTO t VALUES (%d, %d) ON CONFLICT DO NOTHING", k, k+1000))
		}
	})
	if withTheIndex {
		c.mend(migration)
	}
	c.await("SELECT count(*) FROM t")
	requireAllFound := func() {
		var buyers []int64
		require.NoError(t, conn.QueryRow(t.Context(), "SELECT array_agg(buyer) FROM t").Scan(&buyers))
		require.Len(t, buyers, rows)
		for _, buyer := range buyers {
			var count int
			require.NoError(t, conn.QueryRow(t.Context(), "SELECT count(*) FROM t WHERE buyer = $1", buyer).Scan(&count))
			require.Equal(t, 1, count, buyer)
		}
	}
	requireAllFound()
	c.Steady()
	c.awaitAdvice(`global index on public\.t \(buyer\)`)
	c.await("SELECT zoneproof.sweep_global_indexes()")
	requireAllFound()

	c.await("SELECT zoneproof.drop_global_index('t', 'buyer')")
	c.await("SELECT zoneproof.global_index('t', 'buyer')")
	c.awaitAdvice("^$")
	requireAllFound()
}

// Shard 0 loses entries that shard 1's outbox has forgotten. It also gives its positions again, and a token must not take those for fed.
func TestAnAsynchronousIndexMissesNoRowAfterAVouch(t *testing.T) {
	t.Parallel()
	const rows = 20
	c := startCluster(t, 2)
	c.await("ALTER TABLE t ADD IF NOT EXISTS buyer bigint")
	c.await("SELECT zoneproof.global_index('t', 'buyer', async => true)")
	conn := c.Connect(0)
	var keys [2][]int64
	for shard := range keys {
		require.NoError(t, conn.QueryRow(t.Context(), "SELECT array_agg(k) FROM generate_series(1, 200) k WHERE zoneproof.shard_of(k) = $1", shard).Scan(&keys[shard]))
	}
	const store = "INSERT INTO t VALUES (%d, %[1]d + 1000) ON CONFLICT DO NOTHING"
	c.vouchPast("zoneproof.global_indexes WHERE filled", func(c *cluster) {
		for _, k := range keys[1][:rows] {
			c.await(fmt.Sprintf(store, k))
		}
		require.Eventually(t, func() bool {
			return c.beneath(c.Primary(1), "SELECT 1 / (count(*) = 0)::int FROM zoneproof.outbox") == nil
		}, patience, tick)
	})
	c.await("SELECT count(*) FROM t")
	c.Steady()
	time.Sleep(5 * time.Second) // which a replica may lack
	conn = c.Connect(0)
	_, err := conn.Exec(t.Context(), "SET zoneproof.read_from = 'replica'")
	require.NoError(t, err)
	for _, k := range slices.Concat(keys[1][:rows], keys[0][:rows]) {
		if slices.Contains(keys[0], k) {
			_, err := conn.Exec(t.Context(), fmt.Sprintf(store, k))
			require.NoError(t, err)
		}
		var found int64
		require.NoError(t, conn.QueryRow(t.Context(), "SELECT k FROM t WHERE buyer = $1", k+1000).Scan(&found), k)
	}
}

// Shard 0 loses the entries of ids that are safe on shard 1, and must not take them for free. It also gets back an id that shard 1 has since used, and loses a buyer.
func TestConstraintsAreKeptAndCheckedAfterAVouch(t *testing.T) {
	t.Parallel()
	const rows, check = 8, "SELECT zoneproof.check_constraints('orders')"
	c := startCluster(t, 2)
	c.await(`CREATE TABLE IF NOT EXISTS buyers (id int PRIMARY KEY); CREATE TABLE IF NOT EXISTS orders (id int PRIMARY KEY, k int, buyer int REFERENCES buyers);
		SELECT zoneproof.shard_table('orders', 'k')`)
	var keys []int64
	require.NoError(t, c.Connect(0).QueryRow(t.Context(),
		"SELECT ARRAY(SELECT min(k) FROM generate_series(1, 99) k GROUP BY zoneproof.shard_of(k) ORDER BY zoneproof.shard_of(k))").Scan(&keys))
	store := func(first, last, shard int, buyer string) {
		c.await(mending + fmt.Sprintf("INSERT INTO orders SELECT id, %d, %s FROM generate_series(%d, %d) id ON CONFLICT DO NOTHING", keys[shard], buyer, first, last))
	}
	checkGives := func(code string) {
		require.EventuallyWithT(t, func(t *assert.CollectT) { assert.Equal(t, code, pgsql.State(c.ask(check))) }, patience, tick)
	}
	store(0, 0, 0, "NULL")
	c.vouchPast("public.orders", func(c *cluster) {
		c.await("DELETE FROM orders")
		c.await("INSERT INTO buyers VALUES (1) ON CONFLICT DO NOTHING")
		store(0, rows, 1, "1")
	})
	store(1, rows, 0, "NULL")
	c.awaitAdvice(`check_constraints on each of these tables: public\.orders$`)
	const orphans = "SELECT FROM orders WHERE buyer = 1; SELECT FROM buyers WHERE id = 1"
	checkGives("23505")
	for _, sql := range []string{"SELECT FROM orders WHERE id = 0", "SET zoneproof.read_from = replica; COMMIT; TABLE orders", "TABLE buyers", "DELETE FROM orders",
		"BEGIN; SELECT zoneproof.check_constraints('t'); TABLE orders",
		fmt.Sprintf("BEGIN; SELECT 1; UPDATE orders SET buyer = NULL WHERE k = %d", keys[0])} {
		c.requireUnchecked(func() error { return c.ask(sql) })
	}
	c.await(fmt.Sprintf("INSERT INTO orders VALUES (99, %d) ON CONFLICT DO NOTHING", keys[1])) // the other shard goes on
	c.await(fmt.Sprintf("BEGIN; INSERT INTO t VALUES (%d); INSERT INTO orders VALUES (98, %d); COMMIT", keys[0], keys[1]))
	c.await(mending + "DELETE FROM orders WHERE id IN (0, 98, 99)")
	checkGives("23503")
	c.requireUnchecked(func() error { return c.ask(orphans) })
	c.await(mending + "INSERT INTO buyers VALUES (1) ON CONFLICT DO NOTHING")
	c.await("SELECT zoneproof.check_constraints('buyers')")
	c.requireUnchecked(func() error { return c.ask("TABLE buyers") })
	c.await(check)
	c.await(orphans)
	c.awaitAdvice("^$")
	for id := 1; id <= rows; id++ {
		store(id, id, 0, "NULL")
	}
	c.await(fmt.Sprintf("SELECT 1 / (count(*) = %d)::int FROM orders", rows))
}

const mending = "SET zoneproof.use_unchecked = on; "

func (c *cluster) requireUnchecked(try func() error) {
	c.t.Helper()
	var err error
	require.Eventually(c.t, func() bool { err = try(); return pgsql.State(err) != "40001" }, patience, tick)
	require.ErrorContains(c.t, err, "broken a constraint of public.")
}

// One replica's machine never comes back from a power cut, until the shard has been vouched for.
func TestAZonesTrueVouchKeepsItsGlobalIndexes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.await("ALTER TABLE t ADD IF NOT EXISTS buyer bigint")
	c.await("SELECT zoneproof.global_index('t', 'buyer')")
	replicas := c.Replicas(0)
	survivors, away := []dev.Process{c.Primary(0), replicas[0]}, replicas[1]
	c.Kill(away.Name)
	c.insert(1, 1)
	c.Reboot(survivors[0].Name, survivors[1].Name)
	vouch := func(order admin.VouchOrder) string {
		var out strings.Builder
		require.NoError(t, c.operator.VouchAll(t.Context(), order, &out))
		return out.String()
	}
	for _, p := range survivors {
		for deadline := time.Now().Add(patience); !strings.Contains(vouch(admin.VouchOrder{Zone: p.Zone, DryRun: true}), p.Name+"  rebooted, at "); time.Sleep(tick) {
			require.True(t, time.Now().Before(deadline), "%s should wait for a vouch", p.Name)
		}
	}
	for _, p := range survivors {
		require.Regexp(t, away.Zone+": down.*nothing known\nthe disk of "+p.Name, vouch(admin.VouchOrder{Zone: p.Zone}))
	}
	c.insert(2, 2)
	c.awaitAdvice(`global index on public\.t \(buyer\)`)
	require.Contains(t, vouch(admin.VouchOrder{Zone: survivors[0].Zone}), "no seat there")

	c.Reboot(away.Name)
	c.awaitAdvice("^$")
	require.Error(t, c.beneath(c.Primary(0), "SELECT 1 / count(*) FROM zoneproof.entries WHERE hash = ''"))
}

func (c *cluster) awaitAdvice(advice string) {
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		status, err := c.operator.Status(c.t.Context())
		require.NoError(t, err)
		seats := status.Shards[0].Seats
		require.Regexp(t, advice, seats[0].Why+seats[1].Why+seats[2].Why)
	}, patience, tick)
}
