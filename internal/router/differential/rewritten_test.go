package differential

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/devtest"
)

// These statements reach the shards in words that the router has written.
func TestRewrittenStatements(t *testing.T) {
	t.Parallel()
	s := startServers(t, 3)
	for name, test := range devtest.InOrder(map[string]func(*testing.T, servers){
		"brackets":                testBrackets,
		"deep views":              testDeepViews,
		"batches under policies":  testBatchesUnderPolicies,
		"batches' locks":          testBatchesLocks,
		"batches beside commits":  testBatchesBesideCommits,
		"batch of a busy row":     testBatchOfABusyRow,
		"joined batches":          testJoinedBatches,
		"names of added outputs":  testNamesOfAddedOutputs,
		"sourced writes":          testSourcedWrites,
		"sourced under policies":  testSourcedUnderPolicies,
		"sourced races":           testSourcedRaces,
		"sourced and transfers":   testSourcedBesideTransfers,
		"batches' spare locks":    testBatchesSpareLocks,
		"an earlier search":       testLocksOfAnEarlierSearch,
		"many earlier searches":   testLocksOfManySearches,
		"spared rows in order":    testSparedRowsKeepTheOrder,
		"batches in order":        testBatchesLockInOrder,
		"a crowd in order":        testACrowdThatLocksInOrder,
		"sorted subqueries":       testSortedSubqueries,
		"upserts in order":        testUpsertsLockInOrder,
		"Bind with no Execute":    testBindWithoutExecute,
		"filled inserts":          testFilledInserts,
		"rare names":              testRareNames,
		"overloading extensions":  testOverloadingExtensions,
		"unusable schemas":        testUnusableSchemas,
		"users' types in a block": testUsersTypesInBlock,
		"long joins":              testLongJoins,
		"shards' own objects":     testShardsOwnObjects,
		"WITH in views":           testWithInViews,
	}) {
		t.Run(name, func(t *testing.T) { test(t, s) })
	}
}

func testBrackets(t *testing.T, s servers) {
	w := s.twins(t, "brackets")
	w.create("CREATE SCHEMA brackets; CREATE TABLE jobs (k bigint PRIMARY KEY, a bool, b bool, at timestamp, prefs jsonb)", "jobs")
	w.must(`INSERT INTO jobs SELECT g, (ARRAY[true, false, NULL])[g % 3 + 1], (ARRAY[true, false, NULL])[g / 3 % 3 + 1], '2030-01-01', '{"tz": "Asia/Tokyo"}'
		FROM generate_series(1, 36) g;
		CREATE VIEW undecided AS SELECT count(*) FROM jobs WHERE (a OR b) IS NULL`)
	w.sameInOrder(lines(`
		TABLE undecided
		SELECT k, count(*) OVER "All", k::int::bit(4)::bit varying AS bits FROM jobs WHERE a = 't'::boolean WINDOW "All" AS () ORDER BY k
		SELECT count(*) FROM jobs WHERE (a AND b) IS NOT DISTINCT FROM (a OR b)
		SELECT k FROM jobs WHERE (a AND b) = ANY ('{false}') ORDER BY k LIMIT 4 FOR UPDATE
		SELECT k FROM jobs WHERE at AT TIME ZONE (prefs ->> 'tz') > '2020-01-01' ORDER BY k LIMIT 2 FOR UPDATE SKIP LOCKED
		DELETE FROM jobs WHERE k IN (SELECT k FROM jobs WHERE (a OR b) IS NULL ORDER BY k LIMIT 4) RETURNING k
		ALTER TABLE jobs ADD made date DEFAULT current_date, ADD CONSTRAINT known CHECK ((k > 0 OR b) IS NOT NULL)
		SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'known'`)...)
}

// Each view is shallow enough, but together they would overflow the deparser's stack.
func testDeepViews(t *testing.T, s servers) {
	c, source := connect(t, s.URL(0)), "bottom"
	c.must("CREATE SCHEMA deep; SET search_path = deep; CREATE TABLE bottom (k int); SELECT zoneproof.shard_table('bottom', 'k')")
	var views strings.Builder
	for i := range 14 {
		fmt.Fprintf(&views, "CREATE VIEW v%d AS SELECT (SELECT max(k) FROM %s)%s AS k;", i, source, strings.Repeat(" + 1", 450))
		source = fmt.Sprint("v", i)
	}
	c.must(views.String())
	assert.Equal(t, "54001", c.do(request{sql: "TABLE " + source}).Code)
	c.must("DROP SCHEMA deep CASCADE")
}

func testWithInViews(t *testing.T, s servers) {
	w := s.twins(t, "withs")
	w.create("CREATE SCHEMA withs; CREATE TABLE sales (k bigint PRIMARY KEY, shop int, price int)", "sales")
	w.must(`INSERT INTO sales SELECT g, g % 3, g FROM generate_series(1, 12) g;
		CREATE VIEW totals AS SELECT shop, sum(price) FROM sales GROUP BY shop;
		CREATE VIEW large AS WITH totals AS (SELECT shop, sum(price) FROM sales WHERE price > 6 GROUP BY shop) SELECT * FROM totals;
		CREATE VIEW both_totals AS WITH totals AS (SELECT shop, sum * 2 AS sum FROM totals) TABLE totals UNION ALL TABLE withs.totals;
		CREATE VIEW stacked AS TABLE totals;
		CREATE RECURSIVE VIEW steps (n) AS SELECT min(k) FROM sales UNION ALL SELECT n + 1 FROM steps WHERE n < 3`)
	w.same("TABLE large", "TABLE both_totals", "TABLE steps", "WITH totals AS (SELECT 1), sales AS (SELECT 2) TABLE stacked")

	// A function or operator that comes later, and fits better, is not the view's.
	w.must(`CREATE VIEW rounded AS SELECT abs(sum(price)), count(*) * 2 AS twice FROM sales;
		CREATE FUNCTION abs(bigint) RETURNS bigint IMMUTABLE RETURN 0; CREATE FUNCTION never(bigint, int) RETURNS bigint IMMUTABLE RETURN 0;
		CREATE OPERATOR * (LEFTARG = bigint, RIGHTARG = int, FUNCTION = never); SET search_path = withs, pg_catalog`)
	w.same("TABLE rounded")
}

// The router binds a statement on several shards itself, so no shard has seen it by then.
func testBindWithoutExecute(t *testing.T, s servers) {
	w := s.twins(t, "unbound")
	w.create("CREATE SCHEMA unbound; CREATE TABLE seats (k int)", "seats")
	for _, sql := range []string{"SELECT missing FROM seats", "SELECT sum(missing) FROM seats", "UPDATE seats SET missing = 1", "SELECT missing FROM seats WHERE k = 1"} {
		for _, c := range []client{w.stock, w.cluster} {
			for _, m := range []pgproto3.FrontendMessage{&pgproto3.Parse{Query: sql}, &pgproto3.Bind{}, &pgproto3.Sync{}} {
				c.conn.Frontend().Send(m)
			}
			require.NoError(t, c.conn.Frontend().Flush())
			assert.Equal(t, "42703", c.receive().Code, sql)
		}
	}
}

func testShardsOwnObjects(t *testing.T, s servers) {
	w := s.twins(t, "owned")
	w.create(`CREATE SCHEMA owned; CREATE TABLE visits (k bigint NOT NULL, day int) PARTITION BY RANGE (day);
		CREATE TABLE orders (k bigint PRIMARY KEY, buyer int, seller int); CREATE VIEW sellers AS SELECT seller FROM orders;
		CREATE TABLE early (LIKE visits); CREATE TABLE loose (LIKE orders); CREATE TABLE stamped (at date)`, "visits", "orders")
	w.cluster.must("SELECT zoneproof.global_index('orders', 'buyer'); SELECT zoneproof.global_index('orders', 'seller')")
	w.cluster.refused(lines(`
		ALTER TABLE visits ATTACH PARTITION early FOR VALUES FROM (0) TO (10)
		ALTER TABLE loose INHERIT orders
		CREATE TABLE both_kinds () INHERITS (orders, stamped)
		ALTER TABLE orders DROP COLUMN buyer
		ALTER TABLE orders ALTER buyer TYPE bigint`)...)
	w.same("ALTER TABLE orders DROP COLUMN seller")
}
