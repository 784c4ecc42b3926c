package vouch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/pgsql"
)

// Shard 1 loses a write to one reference table, the making of another, and the build of a global index.
func TestAShardServesNoCopyThatAVouchLeftBehind(t *testing.T) {
	t.Parallel()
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
	// With these, all DDL locks two of the doubted tables.
	c.await("CREATE OR REPLACE VIEW every_intact AS TABLE intact")
	c.await("CREATE TABLE IF NOT EXISTS bids (k bigint, n int)")
	c.await("SELECT zoneproof.shard_table('bids', 'k')")
	c.await(`ALTER TABLE bids ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		DROP POLICY IF EXISTS priced ON bids; CREATE POLICY priced ON bids USING (n IN (SELECT n FROM prices))`)
	const index, conversion = "SELECT zoneproof.global_index('public.t', 'buyer')", "SELECT zoneproof.reference_table('public.later')"
	c.vouchPast("public.prices", func(c *cluster) {
		c.await("UPDATE prices SET n = 2")
		c.await(conversion)
		c.await(index)
	})
	c.mend(conversion)
	c.mend(index)
	c.mend(index)
	c.Steady()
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
		"BEGIN; ALTER TABLE t ADD note text; SELECT n FROM t, prices WHERE k = %d; ROLLBACK", "ALTER TABLE t ADD CHECK (price() <> %d + 9)",
	} {
		refused(fmt.Sprintf(sql, key), "a vouch may have lost writes")
	}
	// DDL that has locked the copy may not carry its rows to another table. Only that copy has the price 1.
	c.await(fmt.Sprintf("ALTER TABLE t ADD IF NOT EXISTS item int; UPDATE t SET item = 1 WHERE k = %d", key))
	for _, sql := range []string{
		"ALTER TABLE t ADD FOREIGN KEY (item) REFERENCES prices",
		"ALTER TABLE prices ADD note text; ALTER TABLE t ALTER item TYPE bigint USING price()",
	} {
		refused("BEGIN; "+sql+"; ROLLBACK", "a vouch may have lost writes to shard 1's copy")
	}
	// Each of these fails only because the copy lacks the price 2.
	c.await(`CREATE OR REPLACE FUNCTION priced(code text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
		IF EXISTS (SELECT FROM prices WHERE n = 2) THEN RETURN 2; ELSIF code <> '' THEN RAISE USING ERRCODE = code; END IF; END $$`)
	for _, sql := range []string{
		"SELECT priced('TK001') FROM t WHERE k = %d", "SELECT priced('42501') FROM t WHERE k = %d", "SELECT priced('53400') FROM t WHERE k = %d",
		"SELECT priced('') FROM t WHERE k = %d", "INSERT INTO bids VALUES (%d, 2)",
		"SELECT current_setting((ARRAY['none', 'work_mem'])[n]) FROM t, prices WHERE k = %d",
	} {
		refused(fmt.Sprintf(sql, key), "a vouch may have lost writes")
	}
	for sql, code := range devtest.InOrder(map[string]string{
		"SELECT priced('40001') FROM t WHERE k = %d": "40001", "SELECT missing FROM t, prices WHERE k = %d": "42703",
	}) {
		require.EventuallyWithT(t, func(t *assert.CollectT) { assert.Equal(t, code, pgsql.State(c.ask(fmt.Sprintf(sql, key)))) }, patience, tick)
	}
	c.await("ALTER TABLE intact ADD CHECK (n > 0)")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Equal(t, "23505", pgsql.State(c.ask(fmt.Sprintf("INSERT INTO t VALUES (%d)", key))))
	}, patience, tick)
	// An earlier release's router sends this and compares nothing.
	assert.NoError(t, c.beneath(c.Primary(1), `BEGIN;
		SELECT zoneproof.begin_ddl(version, convert_to(secret, 'UTF8')) FROM zoneproof.ddl, zoneproof.installation;
		SET SESSION AUTHORIZATION `+c.Connect(0).Config().User+`; SELECT zoneproof.reference_table('public.prices'); RESET SESSION AUTHORIZATION;
		SELECT 1 / zoneproof.is_doubted('public.prices'::regclass)::int; ROLLBACK`))
	// This needs no retry: the cluster is steady, and no backend that has read a doubted copy goes back to the pool.
	conn := c.Connect(0)
	_, err := conn.Exec(t.Context(), fmt.Sprint("BEGIN; UPDATE t SET buyer = buyer WHERE k = ", key))
	require.NoError(t, err)
	_, err = conn.Exec(t.Context(), fmt.Sprint("UPDATE t SET buyer = n FROM prices WHERE k = ", key))
	require.ErrorContains(t, err, "a vouch may have lost writes")
	require.NoError(t, conn.Close(t.Context()))

	c.await("DROP TABLE IF EXISTS dropped")
	c.await("ALTER TABLE intact ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY")
	refused("SELECT zoneproof.reference_table('intact')", "could miss rows")
	c.await(`BEGIN; ALTER TABLE t ADD IF NOT EXISTS note text; ALTER TABLE intact NO FORCE ROW LEVEL SECURITY; SELECT zoneproof.reference_table('intact');
		ALTER TABLE intact FORCE ROW LEVEL SECURITY; COMMIT`)
	c.await(read("intact"))
	for table, n := range devtest.InOrder(map[string]int{"later": 1, "prices": 2}) {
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

// Shard 1 loses the delete of a hall, with its cascades. The operator then mends its copy, as the manual says.
func TestALostCascadeIsFoundBeforeTheCopyIsServed(t *testing.T) {
	t.Parallel()
	const compare = "SELECT zoneproof.reference_table('halls')"
	c := startCluster(t, 2)
	c.shard = 1
	conn := c.Connect(0)
	for _, sql := range []string{
		"CREATE TABLE halls (n numeric PRIMARY KEY)", "INSERT INTO halls VALUES (1.0), (2.0)", compare,
		"CREATE TABLE stages (n numeric PRIMARY KEY REFERENCES halls ON DELETE CASCADE)", "INSERT INTO stages VALUES (2)", "SELECT zoneproof.reference_table('stages')",
		"CREATE TABLE seats (k bigint, code int UNIQUE, hall int REFERENCES halls ON DELETE CASCADE)", "SELECT zoneproof.shard_table('seats', 'k')",
		"CREATE TABLE shows (k bigint, hall int REFERENCES halls ON DELETE SET NULL) PARTITION BY RANGE (k)", "CREATE TABLE all_shows PARTITION OF shows DEFAULT",
		"SELECT zoneproof.shard_table('shows', 'k')",
		"INSERT INTO seats SELECT k, k, 1 + k % 2 FROM generate_series(1, 40) k", "INSERT INTO shows SELECT k, 1 + k % 2 FROM generate_series(1, 40) k",
		"CREATE TABLE doors (k bigint, hall int)", "SELECT zoneproof.shard_table('doors', 'k')", "INSERT INTO doors SELECT k, 1 FROM generate_series(1, 40) k",
		"ALTER TABLE doors ADD CONSTRAINT unvalidated FOREIGN KEY (hall) REFERENCES halls ON DELETE CASCADE NOT VALID",
		"ALTER TABLE all_shows ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
	} {
		_, err := conn.Exec(t.Context(), sql)
		require.NoError(t, err, sql)
	}
	c.vouchPast("pg_class WHERE relname = 'all_shows' AND relforcerowsecurity", func(c *cluster) { c.await("DELETE FROM halls WHERE n = 1") })
	c.await("TABLE t")
	c.Steady()
	require.NoError(t, c.beneath(c.Primary(1), "SET session_replication_role = replica; DELETE FROM public.halls WHERE n = 1"))
	refused := func(sql, why string) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			err := c.ask(sql)
			require.NotEqual(t, "40001", pgsql.State(err))
			assert.ErrorContains(c.t, err, why, sql)
		}, patience, tick)
	}
	refused(compare, "shard 1 has rows of public.")
	c.await("SET zoneproof.use_unchecked = on; DELETE FROM seats WHERE hall = 1")
	refused("SET zoneproof.use_unchecked = on; "+compare, "shard 1 has rows of public.all_shows")
	refused("SELECT FROM t, halls", "a vouch may have lost writes")
	c.await("UPDATE shows SET hall = NULL WHERE hall = 1")
	refused(compare, "shard 1 has rows of public.doors")
	c.await("SET zoneproof.use_unchecked = on; " + compare)
	c.await("SELECT FROM t, halls")
	c.await("SELECT 1 / (count(*) = 0)::int FROM all_shows") // its row security still holds
	refused("TABLE seats", "broken a constraint of public.seats")
	c.await("ALTER TABLE t ADD IF NOT EXISTS note text")
	require.NoError(t, c.beneath(c.Primary(1), "SELECT 1 / bool_and(convalidated)::int FROM pg_constraint WHERE contype = 'f' AND conname <> 'unvalidated'"))
}
