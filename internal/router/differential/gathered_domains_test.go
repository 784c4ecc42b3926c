package differential

import "testing"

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
	t.Run("under a check that may fail", func(t *testing.T) {
		w.expectDifference(t, "gathered-value-loses-its-domain", "SELECT 1 / (kind(s) = 'small')::int FROM (SELECT s FROM seats ORDER BY k LIMIT 2) x", `"22012" in place of ""`)
	})
	w.must("RESET lock_timeout; ALTER DOMAIN small DROP CONSTRAINT small_check")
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
		"SELECT kind(x.s) FROM (SELECT s FROM orders o JOIN seats s ON s.k = o.seat) x",
		"SELECT (SELECT kind(s) FROM seats s WHERE s.k = o.seat), (SELECT kind(s) FROM orders s WHERE s.k = o.seat) FROM orders o")
	t.Run("under an alias that a subquery repeats", func(t *testing.T) {
		w.expectDifference(t, "gathered-value-loses-its-domain", "SELECT 1 / (kind(s) = 'seats')::int FROM orders o JOIN seats s ON s.k = o.seat"+
			" WHERE EXISTS (SELECT FROM orders s WHERE s.k = o.seat)", `"22012" in place of ""`)
	})
	w.must("CREATE CAST (seats AS text) WITH FUNCTION named(seats)")
	w.script("SELECT", `
		SELECT s::text FROM orders o JOIN seats s ON s.k = o.seat
		UPDATE orders o SET label = s::text FROM seats s WHERE s.k = o.seat`, "orders")
	w.must("DROP CAST (seats AS text)")
}
