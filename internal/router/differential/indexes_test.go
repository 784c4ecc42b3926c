package differential

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// route returns the lines of a statement's EXPLAIN that name shards.
func (c client) route(sql string) (lines []string) {
	c.t.Helper()
	for _, row := range c.must("EXPLAIN " + sql) {
		if strings.HasPrefix(row[0], "Route: ") || strings.HasPrefix(row[0], "Step ") {
			lines = append(lines, row[0])
		}
	}
	return lines
}

// Each way to write a row stores a buyer of its own, on shard 1. A lookup that finds no entry asks
// one shard, so it could find the row by luck. That is why every buyer gets a second row on shard 0.
func testWritesKeepIndexes(t *testing.T, s servers) {
	w := s.twins(t, "indexed_writes")
	keys := keysApart(w.cluster)
	w.create(`CREATE SCHEMA indexed_writes;
		CREATE TABLE people (k int, id int, PRIMARY KEY (k, id));
		CREATE TABLE sold (k int, id int, buyer int DEFAULT 4, PRIMARY KEY (k, id));
		CREATE TABLE wishes (k int, id int);
		CREATE FUNCTION rename() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF NEW.id = 5 THEN NEW.buyer := 5; END IF; RETURN NEW; END';
		CREATE TRIGGER rename BEFORE INSERT OR UPDATE ON sold FOR EACH ROW EXECUTE FUNCTION rename();
		CREATE FUNCTION grant_wish() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO sold VALUES (NEW.k, NEW.id, NEW.id); RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER late AFTER INSERT ON wishes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION grant_wish();
		CREATE FUNCTION sell(key int, n int) RETURNS int LANGUAGE sql AS 'INSERT INTO sold VALUES (key, n, n) RETURNING id'`, "people", "sold", "wishes")
	w.must(keys.Replace("INSERT INTO sold VALUES (KB, 1, 1), (KB, 100, 0), (KB, 101, 0), (KB, 102, 0), (KB, 103, NULL), (KB, 104, 0)"))
	w.cluster.must("SELECT zoneproof.global_index('sold', 'buyer')")
	w.must("SET client_min_messages = error")
	writes := []string{
		"SELECT 1", // the row that is older than the index
		"INSERT INTO sold VALUES (KB, 2, 2)",
		"INSERT INTO sold VALUES (KA, -3, 0), (KB, 3, 3)",
		"INSERT INTO sold (k, id) VALUES (KB, 4)",
		"INSERT INTO sold VALUES (KB, 5, 0)",
		"INSERT INTO wishes VALUES (KB, 6)",
		"SELECT sell(KB, 7)",
		"UPDATE sold SET buyer = 8 WHERE k = KB AND id = 100",
		"UPDATE sold SET buyer = id - 92 WHERE id = 101",
		"INSERT INTO sold VALUES (KB, 102, 0) ON CONFLICT (k, id) DO UPDATE SET buyer = sold.buyer + 10",
		"UPDATE sold SET buyer = 11 WHERE k = KB AND buyer IS NULL",
		"MERGE INTO sold USING (VALUES (KB)) AS v (k) ON sold.k = v.k AND id = 12 WHEN NOT MATCHED THEN INSERT VALUES (KB, 12, 6 * 2)",
		"BEGIN; INSERT INTO wishes VALUES (KB, 13), (KA, -13); COMMIT",
		"BEGIN; SAVEPOINT a; INSERT INTO sold VALUES (KB, 14, 14); ROLLBACK TO a; INSERT INTO sold VALUES (KB, 14, 7 + 7); COMMIT",
		"DO 'BEGIN INSERT INTO sold VALUES (KB, 15, 15); END'",
		"ALTER TABLE sold DISABLE TRIGGER USER; INSERT INTO sold VALUES (KB, 16, 8 + 8); ALTER TABLE sold ENABLE TRIGGER USER",
		"INSERT INTO sold SELECT KB, 1000 + n, 17 + (n - 1) * 1000 FROM generate_series(1, 20000) n",
		"WITH made AS (INSERT INTO sold VALUES (KB, 18, 9 + 9) RETURNING id) SELECT * FROM made",
		"ALTER TABLE sold RENAME buyer TO payer; INSERT INTO sold VALUES (KB, 19, 20 - 1); ALTER TABLE sold RENAME payer TO buyer",
	}
	for _, sql := range writes {
		w.must(keys.Replace(sql))
	}
	for _, c := range []client{w.cluster, w.stock} {
		_, err := c.conn.CopyFrom(t.Context(), strings.NewReader(keys.Replace("KB\t20\t20\nKA\t-20\t0\n")), "COPY sold FROM STDIN")
		require.NoError(t, err)
	}
	for _, buyer := range []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 1017, 19999017} {
		w.must(keys.Replace(fmt.Sprintf("INSERT INTO sold VALUES (KA, %d, %d)", -100-buyer, buyer)))
		lookup := fmt.Sprint("SELECT * FROM sold WHERE buyer = ", buyer)
		assert.Equal(t, []string{"Route: shards 0, 1"}, w.cluster.route(lookup), lookup)
		assert.Len(t, w.cluster.must(lookup), 2, lookup)
		w.same(lookup + " ORDER BY id")
	}
}

func testIndexedPartitions(t *testing.T, s servers) {
	w := s.twins(t, "indexed_partitions")
	keys := keysApart(w.cluster)
	w.create(`CREATE SCHEMA indexed_partitions; CREATE TABLE sold (k int, year int, buyer int) PARTITION BY LIST (year);
		CREATE TABLE first PARTITION OF sold FOR VALUES IN (1); CREATE TABLE second PARTITION OF sold FOR VALUES IN (2);
		CREATE TABLE outside (buyer int, year int, k int)`, "sold", "outside")
	w.must(keys.Replace("INSERT INTO sold VALUES (KA, 1, 1), (KB, 2, 1); INSERT INTO outside VALUES (9, 4, KB)"))
	w.cluster.must("SELECT zoneproof.global_index('sold', 'buyer')")
	w.cluster.refused("ALTER TABLE sold ATTACH PARTITION outside FOR VALUES IN (4)")
	w.must(keys.Replace(`TRUNCATE outside; ALTER TABLE sold ATTACH PARTITION outside FOR VALUES IN (4);
		CREATE TABLE third PARTITION OF sold FOR VALUES IN (3); ALTER TABLE second DISABLE TRIGGER USER`))
	w.must(keys.Replace(`INSERT INTO third VALUES (KA, 3, 2); INSERT INTO second VALUES (KB, 2, 2);
		INSERT INTO outside VALUES (3, 4, KA); INSERT INTO sold VALUES (KB, 1, 0); UPDATE sold SET year = 3, buyer = buyer + 3 WHERE buyer = 0`))
	for range 2 {
		for buyer := 1; buyer <= 3; buyer++ {
			lookup := fmt.Sprint("SELECT * FROM sold WHERE buyer = ", buyer)
			assert.Equal(t, []string{"Route: shards 0, 1"}, w.cluster.route(lookup), lookup)
			w.same(lookup + " ORDER BY k")
		}
		w.cluster.must("SELECT zoneproof.sweep_global_indexes()")
	}
	w.must("ALTER TABLE sold DETACH PARTITION first")
	w.cluster.refused("ALTER TABLE sold ATTACH PARTITION first FOR VALUES IN (1)")
}

func testLookups(t *testing.T, s servers) {
	w := s.twins(t, "lookups")
	keys := keysApart(w.cluster)
	w.create(`CREATE SCHEMA lookups; CREATE TABLE sold (k int, id int, buyer smallint, mail varchar(9), code uuid, PRIMARY KEY (k, id));
		CREATE TABLE seats (k int, id int, name text, PRIMARY KEY (k, id)); CREATE VIEW mine AS SELECT id, buyer AS who FROM sold`, "sold", "seats")
	w.cluster.must("BEGIN; SELECT zoneproof.global_index('sold', 'code'); COMMIT")
	w.must(keys.Replace(`INSERT INTO sold VALUES (KB, 1, -1, 'é@x', md5('1')::uuid), (KA, 2, 2, 'b@x', NULL), (KB, 3, 2, 'B@x', NULL), (KA, 4, 4, '', NULL);
		INSERT INTO seats VALUES (KB, 1, 'one'), (KA, 2, 'two'), (KB, 3, 'three')`))
	w.cluster.refused("BEGIN; SELECT zoneproof.global_index('sold', 'buyer')",
		"SELECT zoneproof.open_global_index(1)", "CREATE TABLE child () INHERITS (sold)", "SELECT zoneproof.global_index('sold', 'buyer'), 1")
	assert.Equal(t, "0A000", w.cluster.do(request{sql: "ALTER TABLE sold ALTER code TYPE text"}).Code)
	w.cluster.must("SELECT zoneproof.global_index('sold', 'buyer')")
	w.cluster.must("SELECT zoneproof.global_index('sold', 'buyer')")
	w.cluster.must("SELECT zoneproof.global_index('sold', 'k')")
	require.Empty(t, w.cluster.do(request{sql: "SELECT zoneproof.global_index($1, $2)", params: []string{"sold", "mail"}, extended: true, binary: true}).Code)

	for sql, want := range map[string]string{
		"SELECT id FROM sold WHERE buyer = -1":                                                       "Route: shard 1",
		"SELECT id FROM sold WHERE mail = 'é@x'":                                                     "Route: shard 1",
		"SELECT id FROM sold WHERE mail = ''":                                                        "Route: shard 0",
		"SELECT id FROM sold WHERE code = 'c4ca4238a0b923820dcc509a6f75849b'":                        "Route: shard 1",
		"SELECT id FROM sold WHERE buyer IN (-1, 77)":                                                "Route: shard 1",
		"SELECT id FROM mine WHERE who = 4":                                                          "Route: shard 0",
		"SELECT id FROM sold WHERE buyer = ANY ('{-1,4}') ORDER BY id DESC":                          "Step 1: shards 0, 1, merged in order",
		"SELECT count(*) FROM sold WHERE buyer = 2":                                                  "Step 1: shards 0, 1",
		"SELECT name FROM sold JOIN seats USING (k, id) WHERE buyer = -1":                            "Route: shard 1",
		"SELECT name FROM seats JOIN sold USING (k, id) WHERE buyer = 2 ORDER BY name LIMIT 5":       "Step 1: shards 0, 1, merged in order",
		"SELECT name FROM seats LEFT JOIN sold o ON o.k = seats.k AND buyer = -1 WHERE seats.id = 2": "Route: all 3 shards",
		"SELECT id FROM sold WHERE buyer = -1 OR id = 1":                                             "Route: all 3 shards",
		"SELECT id FROM sold WHERE mail = 'b@x' COLLATE \"und-x-icu\"":                               "Route: all 3 shards",
		"UPDATE sold SET mail = 'c@x' WHERE buyer = 4 RETURNING id":                                  "Route: shard 0",
		"DELETE FROM seats USING sold WHERE sold.k = seats.k AND sold.id = seats.id AND buyer = -1":  "Route: shard 1",
	} {
		assert.Contains(t, w.cluster.route(sql), want, sql)
		if !strings.HasPrefix(sql, "DELETE") {
			w.same(sql)
		}
	}
	w.same("SELECT o.id, s.name FROM sold o JOIN seats s ON s.k = o.id AND s.id = o.k WHERE buyer = 2 ORDER BY 1",
		keys.Replace("SELECT o.id, s.name FROM sold o JOIN seats s ON s.k = o.buyer - 2 + KB AND s.id = o.id WHERE buyer = 2 ORDER BY 1"))
	w.sameRequests(bound("SELECT id FROM sold WHERE buyer = $1", "-1"), bound("SELECT count(*) FROM sold WHERE buyer = $1", "99"),
		bound("SELECT id FROM sold WHERE mail = ANY ($1) ORDER BY 1", "{b@x,B@x}"), bound("UPDATE sold SET buyer = $1 WHERE buyer = $2", "5", "2"),
		bound("SELECT id FROM sold WHERE buyer = $1 ORDER BY 1", "5"), bound("DELETE FROM sold WHERE buyer = $1", "5"))
	w.same("SELECT id FROM sold WHERE buyer = NULL", "SELECT id FROM sold WHERE buyer = 'x'", "SELECT id FROM sold WHERE buyer = 4 FOR UPDATE")

	// A transaction finds what it has written itself, and a replica read what the token covers.
	w.must(keys.Replace("INSERT INTO sold VALUES (KA, 10, 10); BEGIN; INSERT INTO sold SELECT KB, n, 10 FROM generate_series(11, 12) n"))
	assert.Len(t, w.cluster.must("SELECT * FROM sold WHERE buyer = 10"), len(w.stock.must("SELECT * FROM sold WHERE buyer = 10")))
	w.must("COMMIT")
	w.cluster.must("SET zoneproof.read_from = 'replica'")
	for n := 20; n < 40; n++ {
		w.must(keys.Replace(fmt.Sprintf("INSERT INTO sold VALUES (KB, %d, %[1]d)", n)))
		w.same(fmt.Sprint("SELECT id FROM sold WHERE buyer = ", n))
	}
	w.cluster.must("RESET zoneproof.read_from")

	// A sweep removes the entries that no row needs, and no others.
	w.must(keys.Replace("INSERT INTO sold VALUES (KA, 50, -1); DELETE FROM sold WHERE id = 50"))
	assert.Equal(t, []string{"Route: shards 0, 1"}, w.cluster.route("SELECT * FROM sold WHERE buyer = -1"))
	w.cluster.must("SELECT zoneproof.sweep_global_indexes()")
	assert.Equal(t, []string{"Route: shard 1"}, w.cluster.route("SELECT * FROM sold WHERE buyer = -1"))
	assert.Equal(t, []string{"Route: shards 0, 1"}, w.cluster.route("SELECT * FROM sold WHERE buyer = 10"))

	w.cluster.must("SELECT zoneproof.drop_global_index('sold', 'buyer')")
	assert.Equal(t, []string{"Route: all 3 shards"}, w.cluster.route("SELECT * FROM sold WHERE buyer = -1"))
	w.must("ALTER TABLE sold DROP mail CASCADE")
	assert.Equal(t, [][]string{{"code", "t"}}, w.cluster.must(`SELECT "column", ready FROM zoneproof.indexes WHERE "table" = 'sold'::regclass`))
}
