package vouch

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/pgsql"
)

// Shard 1 loses a write to one reference table, the making of another, and the build of a global index.
func TestAShardServesNoCopyThatAVouchLeftBehind(t *testing.T) {
	c := startCluster(t, 2)
	c.shard = 1
	var key int64
	require.NoError(t, c.Connect(0).QueryRow(t.Context(), "SELECT min(k) FROM generate_series(1::bigint, 99) k WHERE zoneproof.shard_of(k) = 1").Scan(&key))
	c.await("ALTER TABLE t ADD IF NOT EXISTS buyer bigint; INSERT INTO t SELECT n, n + 1000 FROM generate_series(1, 40) n ON CONFLICT DO NOTHING")
	for _, table := range []string{"later", "dropped", "intact", "prices"} {
		c.await(fmt.Sprintf("CREATE TABLE IF NOT EXISTS %s (n int PRIMARY KEY); INSERT INTO %[1]s VALUES (1) ON CONFLICT DO NOTHING", table))
		if table != "later" {
			c.await("SELECT zoneproof.reference_table('" + table + "')")
		}
	}
	c.await("CREATE TABLE IF NOT EXISTS sales (k bigint, n int REFERENCES prices)")
	c.await("SELECT zoneproof.shard_table('sales', 'k')")
	c.await("CREATE TABLE IF NOT EXISTS late_sales (k bigint, n int REFERENCES prices INITIALLY DEFERRED)")
	c.await("SELECT zoneproof.shard_table('late_sales', 'k')")
	const index, conversion = "SELECT zoneproof.global_index('public.t', 'buyer')", "SELECT zoneproof.reference_table('public.later')"
	c.vouchPast("public.prices", func(c *cluster) {
		c.await("UPDATE prices SET n = 2")
		c.await(conversion)
		c.await(index)
	})
	c.mend(conversion)
	c.mend(index)
	c.mend(index)
	for buyer := 1001; buyer <= 1040; buyer++ {
		c.await(fmt.Sprint("SELECT 1 / count(*) FROM t WHERE buyer = ", buyer))
	}

	read := func(table string) string { return fmt.Sprintf("SELECT FROM t, %s WHERE k = %d", table, key) }
	refused := func(sql, why string) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			err := c.ask(sql)
			require.NotEqual(t, "40001", pgsql.State(err))
			assert.ErrorContains(c.t, err, why, sql)
		}, patience, tick)
	}
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		status, err := c.operator.Status(c.t.Context())
		require.NoError(t, err)
		assert.Contains(t, fmt.Sprint(status), "public.dropped, public.intact, public.later, public.prices")
	}, patience, tick)
	for _, table := range []string{"later", "intact", "prices"} {
		refused(read(table), "a vouch may have lost writes")
	}
	// In each of these, no lock shows the read. The first ones come before the database has a function.
	const handled = "DECLARE price int; BEGIN BEGIN price := (SELECT n FROM prices WHERE n < 3); RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END;"
	refused(fmt.Sprintf("INSERT INTO late_sales VALUES (%d, 1)", key), "a vouch may have lost writes")
	refused(fmt.Sprintf("DO $$ %s UPDATE t SET buyer = price WHERE k = %d; END $$", handled, key), "a vouch may have lost writes")
	c.await("DELETE FROM late_sales")
	c.await("CREATE OR REPLACE FUNCTION price() RETURNS int LANGUAGE plpgsql AS $$ " + handled + " RETURN price; END $$")
	for _, sql := range []string{
		"SELECT price() FROM t WHERE k = %d", "INSERT INTO sales VALUES (%d, 2)", "SELECT 1 / (n - 1) FROM t, prices WHERE k = %d",
		"BEGIN; ALTER TABLE prices ADD note text; SELECT n FROM t, prices WHERE k = %d; ROLLBACK",
	} {
		refused(fmt.Sprintf(sql, key), "a vouch may have lost writes")
	}
	c.await(`CREATE OR REPLACE FUNCTION priced() RETURNS void LANGUAGE plpgsql AS $$
		BEGIN IF NOT EXISTS (SELECT FROM prices WHERE n = 2) THEN RAISE SQLSTATE 'TK001'; END IF; END $$`)
	t.Run("an application's own error", func(t *testing.T) {
		var err error
		require.Eventually(t, func() bool {
			err = c.ask(fmt.Sprint("SELECT priced() FROM t WHERE k = ", key))
			return slices.Contains([]string{"TK001", "0A000"}, pgsql.State(err))
		}, patience, tick)
		if pgsql.State(err) == "0A000" {
			err = nil
		}
		knownbug.Expect(t, "bug-vouch-splits-reference-table", err)
	})
	c.await("ALTER TABLE intact ADD CHECK (n > 0)")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Equal(t, "23505", pgsql.State(c.ask(fmt.Sprintf("INSERT INTO t VALUES (%d)", key))))
	}, patience, tick)
	// An earlier release's router sends this and compares nothing.
	assert.NoError(t, c.beneath(c.Primary(1), `BEGIN;
		SELECT zoneproof.begin_ddl(version, convert_to(secret, 'UTF8')) FROM zoneproof.ddl, zoneproof.installation;
		SET SESSION AUTHORIZATION `+c.Connect(0).Config().User+`; SELECT zoneproof.reference_table('public.prices'); RESET SESSION AUTHORIZATION;
		SELECT 1 / zoneproof.is_doubted('public.prices'::regclass)::int; ROLLBACK`))
	conn := c.Connect(0)
	_, err := conn.Exec(t.Context(), fmt.Sprint("BEGIN; UPDATE t SET buyer = buyer WHERE k = ", key))
	require.NoError(t, err)
	_, err = conn.Exec(t.Context(), fmt.Sprint("UPDATE t SET buyer = n FROM prices WHERE k = ", key))
	require.ErrorContains(t, err, "a vouch may have lost writes")
	require.NoError(t, conn.Close(t.Context()))

	c.await("DROP TABLE IF EXISTS dropped")
	c.await("ALTER TABLE intact ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY")
	refused("SELECT zoneproof.reference_table('intact')", "could miss rows")
	c.await(`BEGIN; ALTER TABLE intact NO FORCE ROW LEVEL SECURITY; SELECT zoneproof.reference_table('intact');
		ALTER TABLE intact FORCE ROW LEVEL SECURITY; COMMIT`)
	c.await(read("intact"))
	for table, n := range map[string]int{"later": 1, "prices": 2} {
		compare := "SELECT zoneproof.reference_table('" + table + "')"
		refused(compare, "differ between shards")
		refused(read(table), "a vouch may have lost writes")
		require.NoError(t, c.beneath(c.Primary(1),
			fmt.Sprintf("SET session_replication_role = replica; DELETE FROM public.%s; INSERT INTO public.%[1]s VALUES (%d)", table, n)))
		c.await(compare)
		c.await(read(table))
	}
	require.NoError(t, c.beneath(c.Primary(1), "SELECT 1 / (NOT zoneproof.doubts_copies())::int"))
}
