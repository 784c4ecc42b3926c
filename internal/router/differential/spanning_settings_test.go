package differential

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
)

func testKeysUnderAnotherEncoding(t *testing.T, s servers) {
	w := s.twins(t, "encoded_keys")
	w.create(`CREATE SCHEMA encoded_keys; CREATE TABLE towns (k int, name text PRIMARY KEY); CREATE TABLE halls (k int, town text REFERENCES towns);
		CREATE FUNCTION found(int, text) RETURNS void LANGUAGE sql SET client_encoding = LATIN1 AS 'INSERT INTO towns VALUES ($1, $2)';
		CREATE FUNCTION raze(int) RETURNS void LANGUAGE sql SET client_encoding = LATIN1 AS 'DELETE FROM towns WHERE k = $1'`, "towns", "halls")
	keys := threeKeys(w.cluster)
	w.must(keys.Replace("INSERT INTO towns VALUES (KA, 'Köln'); INSERT INTO halls VALUES (KB, 'Köln')"))
	w.same(lines(keys.Replace("SELECT found(KB, 'Köln')\nSELECT found(KB, 'Łódź')\nSELECT raze(KA)\nTABLE towns"))...)
}

func testConditionsWithUnnamedOperators(t *testing.T, s servers) {
	w := s.twins(t, "unnamed_operators")
	w.must("CREATE SCHEMA unnamed_operators; CREATE EXTENSION citext")
	w.create("CREATE TABLE seats (k int, seat varchar(4), state citext)", "seats")
	for _, condition := range []string{"state IS NOT DISTINCT FROM 'sold'", "state IS DISTINCT FROM 'sold'", "NULLIF(state, 'sold') IS NULL", "CASE state WHEN 'sold' THEN true END"} {
		w.script("TRUNCATE seats", fmt.Sprintf(`
			INSERT INTO seats VALUES (KA, 'a', 'SOLD'), (KB, 'a', 'Sold')
			CREATE UNIQUE INDEX once ON seats (seat) WHERE %[1]s
			DELETE FROM seats WHERE k = KB
			CREATE UNIQUE INDEX once ON seats (seat) WHERE %[1]s
			INSERT INTO seats VALUES (KC, 'a', 'Sold')
			DROP INDEX once`, condition), "seats")
	}
}

func testNamesInSetConstraints(t *testing.T, s servers) {
	w := s.twins(t, "named_near")
	for _, schema := range []string{"named_near", "named_far"} {
		w.create(fmt.Sprintf(`CREATE SCHEMA %[1]s; CREATE TABLE %[1]s.orders (k int, id int PRIMARY KEY);
			CREATE TABLE %[1]s.tickets (k int, sale int CONSTRAINT paid REFERENCES %[1]s.orders DEFERRABLE)`, schema), schema+".orders", schema+".tickets")
	}
	w.script("TRUNCATE orders CASCADE", `
		SET CONSTRAINTS paid DEFERRED; INSERT INTO named_far.tickets VALUES (KA, 1); INSERT INTO named_far.orders VALUES (KB, 1)
		SET CONSTRAINTS named_far.paid DEFERRED; INSERT INTO named_far.tickets VALUES (KA, 2); SET CONSTRAINTS paid IMMEDIATE; INSERT INTO named_far.orders VALUES (KB, 2)
		SET CONSTRAINTS paid DEFERRED; SET LOCAL search_path = named_far; INSERT INTO tickets VALUES (KA, 3); INSERT INTO orders VALUES (KB, 3)
		BEGIN; SAVEPOINT s; SET CONSTRAINTS paid DEFERRED; ROLLBACK TO s; INSERT INTO tickets VALUES (KA, 4)
		ROLLBACK
		SET CONSTRAINTS paid DEFERRED; ALTER TABLE tickets RENAME CONSTRAINT paid TO due; INSERT INTO tickets VALUES (KA, 5); INSERT INTO orders VALUES (KB, 5)
		BEGIN; SET CONSTRAINTS due DEFERRED; ALTER TABLE tickets DROP CONSTRAINT due
		ALTER TABLE tickets ADD CONSTRAINT due FOREIGN KEY (sale) REFERENCES orders DEFERRABLE NOT VALID
		INSERT INTO tickets VALUES (KA, 6)
		ROLLBACK`, "tickets", "named_far.tickets")
}

func testKeysPassedUnderPartialIndexes(t *testing.T, s servers) {
	w := s.twins(t, "passed_keys")
	w.create(`CREATE SCHEMA passed_keys; CREATE TABLE seats (k int, seat int, state varchar(8));
		CREATE UNIQUE INDEX ON seats (seat) WHERE state = 'sold'; CREATE UNIQUE INDEX ON seats (seat) WHERE state = 'held'`, "seats")
	w.script("INSERT INTO seats VALUES (KA, 1, 'bid'), (KB, 1, 'bid'), (KC, 1, 'bid')",
		"UPDATE seats SET state = CASE k WHEN KA THEN 'sold' WHEN KB THEN 'held' ELSE 'lost' END", "seats")
	w.refusedLines("UPDATE seats SET state = CASE state WHEN 'sold' THEN 'held' WHEN 'held' THEN 'sold' END", "seats")
	w.same("UPDATE seats SET state = 'over'", "TABLE seats")

	keys := threeKeys(w.cluster)
	w.create(`CREATE TABLE orders (k int, note text, tags text[], seat int, doc jsonb);
		CREATE UNIQUE INDEX ON orders (seat) WHERE doc->>'state' = 'a "b", (\c)' AND note = '' AND tags IS NULL;
		CREATE TABLE letters (k int, seat int, body json); CREATE UNIQUE INDEX ON letters (seat) WHERE body IS NOT NULL;
		CREATE TABLE essays (k int, seat int, body text);
		CREATE UNIQUE INDEX ON essays (seat) WHERE body LIKE 'a%'; CREATE UNIQUE INDEX ON essays (seat) WHERE body LIKE 'b%'`, "orders", "letters", "essays")
	w.must(keys.Replace(`INSERT INTO orders VALUES (KA, '', NULL, 1, jsonb_build_object('state', 'a "b", (\c)')), (KB, '', NULL, 1, jsonb_build_object('next', 'a "b", (\c)'))`))
	w.must(`UPDATE orders SET doc = doc || '{"seen": true}'`)
	w.refusedLines("UPDATE orders SET doc = jsonb_build_object('state', doc->'next')", "orders")

	w.must(`INSERT INTO letters VALUES (0, 0, '"\u0000"')`)
	w.must("UPDATE letters SET body = '2'")

	w.must(keys.Replace("INSERT INTO essays VALUES (KA, 1, repeat('a', 9000)), (KB, 1, repeat('b', 9000))"))
	const swap = "UPDATE essays SET body = translate(body, 'ab', 'ba')"
	w.refusedLines(swap, "essays")
	w.must(keys.Replace("TRUNCATE essays; INSERT INTO essays SELECT k, -n * (k + 1000), repeat('a', 1500) FROM unnest(ARRAY[KA, KB]) k, generate_series(1, 200) n"))
	w.must(keys.Replace("INSERT INTO essays VALUES (KA, 1, repeat('a', 1500)), (KB, 1, repeat('b', 1500))"))
	w.refusedLines(swap, "essays")
	w.must(swap + " WHERE seat < 0")

	w.create(`CREATE TYPE grade AS (rank int); CREATE DOMAIN shown AS varchar(4); CREATE TABLE posts (k int, seat int, g grade, s shown DEFAULT 'yes');
		CREATE UNIQUE INDEX ON posts (seat) WHERE (g).rank = 1 AND s = 'yes'; CREATE UNIQUE INDEX ON posts (seat) WHERE (g).rank = 2`, "posts")
	w.must(keys.Replace("INSERT INTO posts VALUES (KA, 1, ROW(3)), (KB, 1, ROW(4)), (KC, 1, ROW(5))"))
	w.must("UPDATE posts SET g.rank = (g).rank - 2")
	w.refusedLines("UPDATE posts SET g.rank = 3 - (g).rank", "posts")

	w.create(`CREATE FUNCTION rank_of(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN (ROW(n)::grade).rank; END';
		CREATE TABLE desks (k int, seat int, n int);
		CREATE UNIQUE INDEX ON desks (seat) WHERE rank_of(n) = 1; CREATE UNIQUE INDEX ON desks (seat) WHERE rank_of(n) = 2`, "desks")
	w.must(keys.Replace("INSERT INTO desks VALUES (KA, 1, 3)"))
	w.must(keys.Replace("INSERT INTO desks VALUES (KB, 1, 4)"))
	w.must("UPDATE desks SET n = n - 2")
	w.refusedLines("UPDATE desks SET n = 3 - n", "desks")
}

// expectDifference runs a line on both servers, whose outcomes an open bug has differ.
func (w twins) expectDifference(t *testing.T, entry, sql, difference string) {
	r := request{sql: threeKeys(w.cluster).Replace(sql)}
	var err error
	if got, want := w.cluster.do(r).Code, w.stock.do(r).Code; got != want {
		err = fmt.Errorf("%q in place of %q", got, want)
	}
	knownbug.Expect(t, entry, err, difference)
}

func testLateChecksOfOtherRows(t *testing.T, s servers) {
	w := s.twins(t, "other_rows")
	w.create(`CREATE SCHEMA other_rows; CREATE TABLE orders (k int, id int PRIMARY KEY); CREATE TABLE tickets (k int, sale int);
		CREATE FUNCTION counts(int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN false; END';
		CREATE TABLE seats (k int, seat int); CREATE UNIQUE INDEX once ON seats (seat) WHERE counts(seat)`, "orders", "tickets", "seats")
	w.must(threeKeys(w.cluster).Replace("INSERT INTO tickets VALUES (KA, 1); INSERT INTO seats VALUES (KA, 1), (KB, 1)"))
	w.must("ALTER TABLE tickets ADD FOREIGN KEY (sale) REFERENCES orders DEFERRABLE INITIALLY DEFERRED NOT VALID")
	w.must("CREATE OR REPLACE FUNCTION counts(int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN true; END'")
	t.Run("index rebuilt above read committed", func(t *testing.T) {
		w := s.twins(t, "other_rows")
		w.must("SET default_transaction_isolation = 'repeatable read'")
		w.cluster.refused("REINDEX INDEX once", "REINDEX TABLE seats", "REINDEX SCHEMA other_rows", "REINDEX INDEX CONCURRENTLY once")
		w.same("REINDEX TABLE orders")
		w.sameInOrder("REINDEX TABLE CONCURRENTLY orders", "CREATE SCHEMA no_rows", "REINDEX SCHEMA no_rows", "DROP SCHEMA no_rows")
	})
	t.Run("index rebuilt by a role that may not read", func(t *testing.T) {
		w := s.twins(t, "other_rows")
		w.must("CREATE ROLE rebuilder LOGIN PASSWORD 'pw'; GRANT USAGE ON SCHEMA other_rows TO rebuilder; GRANT MAINTAIN ON seats TO rebuilder")
		defer w.must("REVOKE ALL ON seats FROM rebuilder; REVOKE ALL ON SCHEMA other_rows FROM rebuilder; DROP ROLE rebuilder")
		rebuilder := s.as(t, "rebuilder")
		rebuilder.cluster.refused("REINDEX INDEX other_rows.once")
		rebuilder.same("REINDEX TABLE other_rows.orders")
	})
	t.Run("rebuilt index", func(t *testing.T) {
		rebuild := func(want string) {
			for _, what := range []string{"INDEX once", "TABLE seats", "SCHEMA other_rows", "INDEX CONCURRENTLY once"} {
				require.Equal(t, want, w.cluster.do(request{sql: "REINDEX " + what}).Code, what)
			}
		}
		require.Equal(t, "23505", w.stock.do(request{sql: "REINDEX INDEX once"}).Code)
		rebuild("23505")
		w.cluster.must("REINDEX TABLE orders")
		w.cluster.must(threeKeys(w.cluster).Replace("DELETE FROM seats WHERE k = KB"))
		rebuild("")
	})
}
