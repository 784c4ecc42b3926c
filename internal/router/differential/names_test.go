package differential

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func testRareNames(t *testing.T, s servers) {
	w := s.twins(t, "rare")
	w.create(`CREATE SCHEMA rare; CREATE TABLE t (k bigint PRIMARY KEY, owner int, tags text[] DEFAULT '{NULL}');
		CREATE TABLE owner (k bigint PRIMARY KEY); CREATE TABLE codes (k varchar(3) PRIMARY KEY, n int)`, "t", "owner", "codes")
	w.must(`INSERT INTO t VALUES (1, NULL), (4, 1), (6, 2); INSERT INTO owner VALUES (1), (2); INSERT INTO codes VALUES ('abc'), ('abd'), ('xyz');
		CREATE FUNCTION by_type(given text) RETURNS bool LANGUAGE plpgsql AS
			'DECLARE code codes.k%TYPE := given; BEGIN RETURN EXISTS (SELECT FROM codes WHERE k = code); END';
		CREATE FUNCTION by_field(given text) RETURNS bool LANGUAGE plpgsql AS
			'DECLARE r codes; BEGIN r.k := given; RETURN EXISTS (SELECT FROM codes WHERE k = r.k); END';
		CREATE FUNCTION by_row(given text) RETURNS bool LANGUAGE plpgsql AS
			'DECLARE r codes; code codes.k%TYPE; BEGIN SELECT * INTO r FROM codes WHERE k = given; code := r.k; RETURN EXISTS (SELECT FROM codes WHERE k = code); END';
		CREATE FUNCTION mode(n int) RETURNS int LANGUAGE sql IMMUTABLE RETURN n`)
	w.same(lines(`
		SELECT k FROM t WHERE k IN ('1.0', 4.0)
		SELECT k FROM t WHERE k = ANY (ARRAY['10e-1', 4.0])
		SELECT k FROM t WHERE k = '1.0'
		SELECT by_row('abd')
		SELECT k, mode(5) FROM t ORDER BY k
		SELECT (SELECT json_agg(owner ORDER BY k) FROM owner) AS owner
		SELECT k FROM owner WHERE k IN (SELECT owner FROM t)
		SELECT k FROM t WHERE EXISTS (SELECT FROM owner WHERE owner IS NULL)
		WITH c AS (SELECT 'A'::char(3) AS x) SELECT count(*) FROM (SELECT 'A ' FROM t UNION SELECT x FROM c) s
		WITH c AS (SELECT 'A'::char(3) AS x) SELECT count(*) FROM (SELECT DISTINCT 'A ' FROM t UNION SELECT x FROM c) s
		SELECT NULL AS n, 'x' AS kind, count(*) FROM t UNION ALL SELECT k, 'y', 0 FROM owner`)...)
	w.cluster.refused(lines(`
		SELECT by_type('abd ')
		SELECT by_field('abd ')
		WITH c AS (SELECT k, owner FROM t) SELECT k FROM c WHERE EXISTS (SELECT FROM owner WHERE owner IS NULL)
		BEGIN; SET LOCAL array_nulls = off; SELECT tags, count(*) FROM t GROUP BY tags`)...)
}

// PostgreSQL passes over a schema of the path that the role may not use.
func testUnusableSchemas(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must(`CREATE SCHEMA one; CREATE SCHEMA two;
		CREATE TABLE one.orders (k bigint PRIMARY KEY DEFAULT -1, buyer int, at timestamptz DEFAULT now()); SELECT zoneproof.shard_table('one.orders', 'k');
		CREATE TABLE two.orders (k bigserial PRIMARY KEY, buyer int, at timestamptz); SELECT zoneproof.shard_table('two.orders', 'k')`)
	c.must("SELECT zoneproof.global_index('one.orders', 'buyer')")
	c.must("REVOKE USAGE ON SCHEMA one FROM CURRENT_USER; SET search_path = one, two")
	c.must("INSERT INTO orders (buyer) SELECT 1 FROM generate_series(1, 9)")
	c.must("INSERT INTO orders (k) SELECT generate_series(21, 29)")
	assert.Len(t, c.must("SELECT FROM orders WHERE buyer = 1"), 9)
	assert.Equal(t, [][]string{{"18", "1", "0"}}, c.must("SELECT count(*), min(k), count(at) FROM two.orders"))

	c.must("ALTER TABLE two.orders ALTER at SET DEFAULT now()")
	_, err := c.conn.CopyFrom(t.Context(), strings.NewReader("2\n2\n"), "COPY orders (buyer) FROM STDIN")
	require.NoError(t, err)
	assert.Equal(t, [][]string{{"10"}, {"11"}}, c.must("SELECT k FROM two.orders WHERE buyer = 2 AND at IS NOT NULL ORDER BY k"))
}

func testUsersTypesInBlock(t *testing.T, s servers) {
	w := s.twins(t, "typed")
	w.create(`CREATE SCHEMA typed; CREATE TYPE state AS ENUM ('free', 'sold');
		CREATE TABLE orders (k bigint PRIMARY KEY, seat bigint, state state); CREATE TABLE seats (k bigint PRIMARY KEY, state state)`, "orders", "seats")
	w.must("INSERT INTO orders SELECT g, 10 - g, 'sold' FROM generate_series(1, 9) g; INSERT INTO seats SELECT g, 'sold' FROM generate_series(1, 9) g")
	w.same("SELECT count(*) FROM seats WHERE state IN (SELECT state FROM orders)",
		"SELECT s.k, o.state FROM seats s JOIN (SELECT * FROM orders ORDER BY k LIMIT 5) o ON o.seat = s.k")
	w.must("BEGIN")
	w.sameRequests(bound("SELECT o.k FROM orders o JOIN seats s ON s.k = o.seat WHERE s.state = $1", "'sold'"))
	w.must("COMMIT")
}

// Ordering these tables once took hours, in which the statement could not be canceled.
func testLongJoins(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must("CREATE TABLE linked (k int, v int); SELECT zoneproof.shard_table('linked', 'k')")
	var sql strings.Builder
	sql.WriteString("SELECT count(*) FROM linked t0")
	for i := 1; i < 300; i++ {
		fmt.Fprintf(&sql, " JOIN linked t%d ON t%[1]d.v = t%d.v", i, i-1)
	}
	assert.Equal(t, "54001", c.do(request{sql: sql.String()}).Code)
}

// Extensions bring operators and functions with the names of PostgreSQL's own, but none that could take a key's place.
func testOverloadingExtensions(t *testing.T, s servers) {
	w := s.twins(t, "overloads")
	w.create("CREATE SCHEMA overloads; CREATE TABLE t (k int PRIMARY KEY, v text, a int[])", "t")
	defer w.must("DROP SCHEMA overloads CASCADE")
	w.must("CREATE VIEW older AS SELECT k, (a || NULL::int) @> '{1}' AS has, a::int2[] && '{1}' AS meets FROM t ORDER BY k LIMIT 3")
	w.must("CREATE VIEW older_any AS SELECT k, (a || NULL::int) @> ANY (SELECT ARRAY[1]) AS has FROM t ORDER BY k LIMIT 3")
	for _, name := range []string{"intarray", "citext", "btree_gist", "hstore", "ltree", "pgcrypto"} {
		w.must("CREATE EXTENSION IF NOT EXISTS " + name)
	}
	w.each(lines(`
		INSERT INTO t SELECT g, 'a' || g, ARRAY[g, 1] FROM generate_series(-3, 6) g
		UPDATE t SET a = a - 1 + 7, v = replace(v, 'a', 'b') WHERE k = -2 OR k = 5 - 1
		SELECT a - 7, sort(a) FROM t WHERE k = -'2'::int
		SELECT max(k), min(v), max(v::citext) FROM t WHERE a @> '{1}'
		TABLE older
		TABLE older_any
		SELECT k, v, a FROM t ORDER BY k <-> 3, k`)...)

	w.must(`CREATE FUNCTION same(bigint) RETURNS bigint IMMUTABLE RETURN $1; CREATE OPERATOR - (RIGHTARG = bigint, FUNCTION = same)`)
	w.cluster.refused("SELECT v FROM t WHERE k = -'2'::bigint")
}
