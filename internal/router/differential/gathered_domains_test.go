package differential

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// A value that passes between shards keeps its domain, and fails no check that PostgreSQL would not make again.
func testGatheredDomains(t *testing.T, s servers) {
	w := s.twins(t, "gathered_domains")
	w.create(`CREATE SCHEMA gathered_domains;
		CREATE DOMAIN cents AS int NOT NULL CHECK (VALUE > 0); CREATE DOMAIN fee AS cents; CREATE DOMAIN tags AS text[];
		CREATE DOMAIN word AS text COLLATE "und-x-icu"; CREATE DOMAIN small AS int; CREATE DOMAIN fresh AS int CHECK (current_setting('lock_timeout') = '0');
		CREATE TYPE pair AS (a int, b int); CREATE DOMAIN couple AS pair;
		CREATE TABLE seats (k int PRIMARY KEY, p cents, f fee, t tags, w word, raw word COLLATE "C", s small, r fresh, c couple);
		CREATE TABLE orders (k int PRIMARY KEY, seat int, label text);
		CREATE FUNCTION show(cents) RETURNS text IMMUTABLE RETURN round($1 / 100.0, 2);
		CREATE FUNCTION show(int) RETURNS text IMMUTABLE RETURN $1;
		CREATE FUNCTION kind(anyelement) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN pg_typeof($1); END';
		CREATE FUNCTION plus(cents, cents) RETURNS int IMMUTABLE RETURN 1000; CREATE OPERATOR + (leftarg = cents, rightarg = cents, function = plus)`, "seats", "orders")
	w.must(`INSERT INTO seats SELECT g, g * 100, g, array_fill('t'::text, ARRAY[g]), 'a', 'a', g, g, ROW(NULL, NULL)::pair FROM generate_series(1, 9) g;
		INSERT INTO orders SELECT g, g % 9 + 1 FROM generate_series(1, 9) g`)
	w.must("ALTER DOMAIN small ADD CHECK (VALUE < 0) NOT VALID; SET lock_timeout = '1min'")
	w.same("SELECT show(p) FROM seats GROUP BY p",
		"SELECT o.k, show(p), kind(f), p + p, ARRAY[t]::text, w < 'B', raw < 'B', c::text FROM orders o JOIN seats s ON s.k = o.seat",
		"SELECT o.k, p, show(p), kind(p) FROM orders o LEFT JOIN seats s ON s.k = o.seat AND s.k < 4",
		"SELECT show(p) FROM (SELECT (SELECT p FROM seats WHERE k = o.seat + 5) AS p FROM orders o ORDER BY k LIMIT 8) x",
		"SELECT show(lag(p) OVER (ORDER BY k)) FROM seats",
		"SELECT show(p) FROM (SELECT p FROM seats UNION SELECT p FROM seats) x",
		"SELECT ARRAY(SELECT t FROM seats ORDER BY k)::text",
		"SELECT o.k, s.s, s.r FROM orders o JOIN seats s ON s.k = o.seat")
	w.must("ALTER DOMAIN small DROP CONSTRAINT small_check; ALTER DOMAIN small ADD CHECK (VALUE > 0) NOT VALID; RESET lock_timeout")
	w.same("SELECT kind(s), kind(r) FROM (SELECT s, r FROM seats ORDER BY k LIMIT 2) x",
		"SELECT (x.s).kind FROM (SELECT s FROM seats ORDER BY k LIMIT 2) x",
		"SELECT kind(lag(s) OVER (ORDER BY k)) FROM seats")
	t.Run("that the role may not name", func(t *testing.T) {
		w := s.twins(t, "gathered_domains")
		w.must(`CREATE SCHEMA gathered_private; CREATE DOMAIN gathered_private.code AS int; ALTER TABLE orders ADD code gathered_private.code DEFAULT 1;
			CREATE ROLE gatherer LOGIN PASSWORD 'pw'; GRANT USAGE ON SCHEMA gathered_domains TO gatherer; GRANT SELECT ON orders TO gatherer`)
		defer w.must(`REVOKE ALL ON orders FROM gatherer; REVOKE ALL ON SCHEMA gathered_domains FROM gatherer; DROP ROLE gatherer;
			ALTER TABLE orders DROP code; DROP SCHEMA gathered_private CASCADE`)
		other := s.as(t, "gatherer")
		const first = " FROM (SELECT code FROM gathered_domains.orders ORDER BY k LIMIT 2) x"
		other.same("SELECT code + 1" + first)
		other.cluster.refused("SELECT gathered_domains.kind(code)" + first)
	})
	w.must("ALTER DOMAIN small DROP CONSTRAINT small_check")
	w.script("SELECT", `
		UPDATE orders o SET label = show(p) FROM seats s WHERE s.k = o.seat RETURNING o.k, label
		INSERT INTO orders SELECT o.k + 20, 1, show(p) FROM orders o JOIN seats s ON s.k = o.seat WHERE o.k < 10 RETURNING k, label
		WITH a AS (SELECT * FROM seats ORDER BY k LIMIT 4 FOR UPDATE) UPDATE seats s SET w = show(a.p) || (a.raw < 'B') FROM a WHERE s.k = a.k RETURNING s.k, s.w
		WITH a AS (SELECT k, f FROM seats ORDER BY k DESC LIMIT 4) UPDATE seats s SET w = kind(a.f) FROM a WHERE s.k = a.k RETURNING s.k, s.w
		UPDATE seats a SET w = show(b.p) FROM seats b WHERE b.k = a.k + 1 RETURNING a.k, a.w, b.p`, "orders", "seats")
}

// So does a table's whole row.
func testGatheredRows(t *testing.T, s servers) {
	w := s.twins(t, "gathered_rows")
	w.create(`CREATE SCHEMA gathered_rows; CREATE TABLE seats (k int PRIMARY KEY, v int); CREATE TABLE orders (k int PRIMARY KEY, seat int, label text);
		CREATE FUNCTION named(seats) RETURNS text IMMUTABLE STRICT LANGUAGE sql AS $$ SELECT 'seat ' || coalesce($1.k, 0) $$;
		CREATE FUNCTION kind(anyelement) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN pg_typeof($1); END'`, "seats", "orders")
	w.must("INSERT INTO seats SELECT g, g FROM generate_series(1, 9) g; INSERT INTO orders SELECT g, g % 9 + 1 FROM generate_series(1, 9) g")
	w.same("SELECT kind(s), kind(s.*), s.kind, named(s), s::text, to_jsonb(s), ROW(s.*)::text, s.* FROM orders o LEFT JOIN seats s ON s.k = o.seat AND s.k < 4",
		"SELECT to_jsonb(s) FROM orders o JOIN seats s (a, b) ON a = o.seat",
		"SELECT kind(1), array_agg(DISTINCT s ORDER BY s)::text, json_agg(DISTINCT s ORDER BY s)::text FROM orders o JOIN seats s ON s.k = o.seat",
		"SELECT kind(x.r) FROM (SELECT DISTINCT s AS r FROM orders o JOIN seats s ON s.k = o.seat ORDER BY s) x",
		"SELECT kind(x.s) FROM (SELECT DISTINCT s FROM orders o JOIN seats s ON s.k = o.seat ORDER BY s) x",
		"SELECT kind(x.s) FROM (SELECT s FROM orders o JOIN seats s ON s.k = o.seat) x",
		"SELECT (SELECT kind(s) FROM seats s WHERE s.k = o.seat), (SELECT kind(s) FROM orders s WHERE s.k = o.seat) FROM orders o")
	w.must("CREATE VIEW best AS SELECT * FROM seats ORDER BY k LIMIT 7; CREATE VIEW kinds AS SELECT k, kind(b.*) FROM best b")
	w.same("SELECT kind(b), b.kind, (b).kind, b, (b).k FROM orders o LEFT JOIN best b ON b.k = o.seat",
		"SELECT kind(best) FROM best",
		"TABLE kinds",
		"SELECT to_jsonb(b) FROM best b (x, y)",
		"SELECT array_agg(s ORDER BY s.k)::text FROM orders o JOIN seats s ON s.k = o.seat",
		"SELECT kind(1), (s).k, s IS NULL, to_jsonb(s), s.* FROM orders o JOIN seats s ON s.k = o.seat WHERE EXISTS (SELECT FROM orders s WHERE s.k = o.seat)",
		"SELECT kind(v) FROM orders o JOIN seats v ON v.k = o.seat")
	w.cluster.refused("SELECT kind(s) FROM orders o JOIN seats s ON s.k = o.seat WHERE EXISTS (SELECT FROM orders s WHERE s.k = o.seat)",
		"SELECT kind(s) FROM orders o JOIN seats s ON s.k = o.seat GROUP BY s",
		"SELECT kind(s), (SELECT 1 AS s) FROM orders o JOIN seats s ON s.k = o.seat")
	w.must("CREATE CAST (seats AS text) WITH FUNCTION named(seats)")
	w.script("SELECT", `
		SELECT s::text FROM orders o JOIN seats s ON s.k = o.seat
		UPDATE orders o SET label = s::text FROM seats s WHERE s.k = o.seat`, "orders")
	w.must("DROP CAST (seats AS text)")
}

// A stored value may fail its domain's check. Only a statement that can tell it from its base type checks it again.
func testGatheredUnchecked(t *testing.T, s servers) {
	w := s.twins(t, "gathered_unchecked")
	w.create(`CREATE SCHEMA gathered_unchecked; CREATE DOMAIN tags AS text[]; CREATE DOMAIN email AS text; CREATE DOMAIN cents AS int;
		CREATE TABLE a (k int PRIMARY KEY, j int, v tags, p cents); CREATE TABLE b (k int PRIMARY KEY, j int, m email); CREATE TABLE c (k int PRIMARY KEY, p cents);
		CREATE FUNCTION same(int) RETURNS int IMMUTABLE RETURN $1;
		CREATE FUNCTION show(email) RETURNS text IMMUTABLE RETURN 'email ' || $1; CREATE FUNCTION show(text) RETURNS text IMMUTABLE RETURN 'text';
		CREATE FUNCTION show(cents) RETURNS text IMMUTABLE RETURN 'cents'; CREATE FUNCTION show(int) RETURNS text IMMUTABLE RETURN 'int';
		CREATE FUNCTION both_of(email, email) RETURNS text IMMUTABLE RETURN 'emails'; CREATE OPERATOR + (leftarg = email, rightarg = email, function = both_of);
		CREATE FUNCTION plus(cents, cents) RETURNS int IMMUTABLE RETURN 1000; CREATE OPERATOR + (leftarg = cents, rightarg = cents, function = plus);
		CREATE FUNCTION below(cents, cents) RETURNS boolean IMMUTABLE RETURN true; CREATE OPERATOR <= (leftarg = cents, rightarg = cents, function = below);
		CREATE FUNCTION named(c) RETURNS text IMMUTABLE STRICT LANGUAGE sql AS $$ SELECT 'c' $$`, "a", "b", "c")
	w.must(`INSERT INTO a SELECT g, g + 1, array_fill('x'::text, ARRAY[g]), g FROM generate_series(1, 8) g;
		INSERT INTO b SELECT g, g + 1, 'x' FROM generate_series(1, 8) g; INSERT INTO c SELECT g, g FROM generate_series(1, 4) g`)
	w.must(`ALTER DOMAIN tags ADD CHECK (cardinality(VALUE) < 4) NOT VALID; ALTER DOMAIN email ADD CHECK (VALUE LIKE '%@%') NOT VALID;
		ALTER DOMAIN cents ADD CHECK (VALUE > 0) NOT VALID`)
	w.same("SELECT a.*, b.* FROM a JOIN b ON a.k = b.j",
		"SELECT v, count(*), v[1], v::text FROM a WHERE j = ANY (ARRAY[2, 8]) GROUP BY v",
		"SELECT k, v, row_number() OVER (ORDER BY k) FROM a",
		"SELECT same(a.k), json_build_object('b', b)::text, b::text FROM a JOIN b ON a.k = b.j",
		"SELECT m, same(k), x::text FROM (SELECT * FROM b ORDER BY k LIMIT 2) x",
		"SELECT same(a.k), json_build_object('a', a, 'b', b)::text FROM a JOIN b ON a.j = b.j",
		// These can tell, and their values pass.
		"SELECT show(p) FROM a JOIN b ON a.k = b.j",
		"SELECT p + p FROM a GROUP BY p",
		"SELECT p BETWEEN p AND lag(p, 1, p) OVER (ORDER BY k) FROM a",
		"SELECT show(j) FROM (SELECT p AS j FROM a ORDER BY k LIMIT 3) x",
		"SELECT show(lag(p) OVER (ORDER BY k)) FROM a",
		"SELECT ARRAY(SELECT v FROM a WHERE k < 4 ORDER BY k)::text",
		"SELECT a.k, named(c) FROM a LEFT JOIN c ON c.k = a.j",
		"SELECT to_jsonb(x) FROM a JOIN c x (q, r) ON q = a.j")
	// These can tell, wherever their values go, and some value fails.
	for _, sql := range []string{"SELECT show(m) FROM (SELECT m FROM b ORDER BY k LIMIT 2) x", "SELECT m, show(a.k) FROM a JOIN b ON a.k = b.j",
		"SELECT v, ARRAY[min(j)] FROM a GROUP BY v", "SELECT x::text FROM a JOIN b x (q, r) ON a.k = r"} {
		assert.Equal(t, "23514", w.cluster.do(request{sql: sql}).Code, sql)
	}
	w.script("SELECT", `
		UPDATE a SET v = x.v[1:3] FROM (SELECT k, v, p FROM a WHERE cardinality(v) > 3 ORDER BY k LIMIT 3 FOR UPDATE) x WHERE x.k = a.k
		UPDATE a SET v = ARRAY[show(x.p)] FROM (SELECT k, v, p FROM a WHERE cardinality(v) > 3 ORDER BY k LIMIT 3 FOR UPDATE) x WHERE x.k = a.k`, "a")
	w.must("DROP DOMAIN tags, email, cents CASCADE")
}
