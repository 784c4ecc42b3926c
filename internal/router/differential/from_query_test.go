package differential

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestTablesFromQueries(t *testing.T) {
	t.Parallel()
	for _, shards := range []int{1, 3} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			t.Parallel()
			startServers(t, shards).runEach(t, map[string]func(*testing.T, servers){
				"rows": testRowsFromQueries, "names": testNamesInQueriesOfNewTables, "unlogged": testUnloggedIsLogged,
				"views": testMaterializedViews, "DDL in code": testDDLInCode, "programs": testStatementsOfPrograms,
				"branches not taken": testReadOnlyCodeThatCouldWrite, "views of statistics": testViewsOfOneShardsFigures,
			})
		})
	}
}

func testRowsFromQueries(t *testing.T, s servers) {
	w := s.twins(t, "made")
	w.create(`CREATE SCHEMA made; CREATE DOMAIN price AS numeric(6, 2) CHECK (VALUE > 0);
		CREATE TABLE orders (k int, id int UNIQUE, total price, code char(3) COLLATE "C"); CREATE TABLE buyers (id int, name text)`, "orders")
	w.must("INSERT INTO orders SELECT g / 3, g, g + 0.5, 'c' FROM generate_series(1, 60) g; INSERT INTO buyers VALUES (1, 'Ann'), (2, NULL)")
	const columns = "SELECT attname, atttypid::regtype, atttypmod, attcollation::regcollation FROM pg_attribute WHERE attrelid = 'kept'::regclass AND attnum > 0"
	for _, sql := range lines(`
		CREATE TABLE kept AS TABLE orders
		CREATE TABLE kept AS TABLE orders WITH DATA; -- all
		create table kept as table orders with no data ; -- none
		CREATE TABLE kept AS TABLE orders -- WITH NO DATA
		CREATE TABLE kept (a, b) WITH (fillfactor = 50) AS SELECT id, total, code FROM orders WHERE k = 7
		CREATE TABLE kept AS SELECT k % 3 AS part, sum(total), count(*) FROM orders GROUP BY 1
		CREATE TABLE kept AS SELECT id FROM orders ORDER BY total DESC LIMIT 4
		CREATE TABLE kept AS SELECT name, total FROM buyers JOIN orders USING (id)
		CREATE TABLE kept AS SELECT 'a' AS word, NULL AS nothing, name FROM buyers
		CREATE TABLE kept AS VALUES (1, 'a'), (2.5, NULL)
		CREATE TABLE kept AS SELECT FROM buyers
		CREATE TABLE kept AS WITH RECURSIVE n AS (SELECT 1 AS i UNION ALL SELECT i + 1 FROM n WHERE i < 5) TABLE n
		CREATE TABLE kept AS WITH gone AS (DELETE FROM buyers WHERE id = 2 RETURNING id) TABLE gone
		CREATE TABLE IF NOT EXISTS kept AS TABLE buyers
		CREATE UNLOGGED TABLE kept AS TABLE buyers
		CREATE UNLOGGED TABLE kept AS TABLE buyers WITH NO DATA
		SELECT id, total INTO kept FROM orders WHERE id > 50
		SELECT id INTO UNLOGGED TABLE kept FROM buyers UNION SELECT 9
		CREATE TABLE kept AS SELECT 1 / (id - 40) FROM orders
		CREATE TABLE kept AS SELECT id, id FROM orders
		CREATE TABLE kept AS TABLE missing
		CREATE TABLE buyers AS TABLE orders
		CREATE TABLE IF NOT EXISTS buyers AS SELECT 3, 'Bo'
		CREATE TABLE nowhere.kept AS TABLE orders`) {
		for _, r := range []request{{sql: sql}, {sql: sql, extended: true}, {sql: sql, inBlock: true}} {
			assert.Contains(t, []string{"same", "invalid"}, w.compare(r, "kept", "buyers", "orders"), "%+v", r)
			w.each(columns)
			w.must("DROP TABLE IF EXISTS kept")
		}
	}
	for _, binary := range []bool{false, true} {
		r := request{sql: "CREATE TABLE kept AS SELECT id, $2 AS note FROM orders WHERE k = $1", params: []string{"7", "'late'"}, extended: true, binary: binary}
		assert.Equal(t, "same", w.compare(r, "kept"))
		w.must("DROP TABLE kept")
	}
	w.each(lines(`
		BEGIN; CREATE TABLE kept AS TABLE orders; SELECT count(*) FROM kept; ROLLBACK
		TABLE kept
		BEGIN READ ONLY; CREATE TABLE kept AS TABLE orders
		ROLLBACK
		BEGIN READ ONLY; CREATE TABLE IF NOT EXISTS buyers AS TABLE orders
		ROLLBACK
		BEGIN; DELETE FROM orders WHERE id > 9; SAVEPOINT s; CREATE TABLE kept AS SELECT 1 / (id - 4) FROM orders
		ROLLBACK TO s; CREATE TABLE kept AS TABLE orders; CREATE TABLE again AS SELECT count(*) FROM kept; COMMIT
		TABLE again
		CREATE SEQUENCE drawn; CREATE TABLE numbered AS SELECT nextval('drawn') FROM orders; SELECT nextval('drawn')
		SET client_min_messages = error; CREATE TABLE IF NOT EXISTS again AS SELECT 1`)...)
	w.cluster.must("SELECT zoneproof.shard_table('kept', 'k')")
	w.same("SELECT * FROM kept ORDER BY id", "SELECT count(*) FROM kept WHERE k = 2")
	w.cluster.refused("CREATE TEMP TABLE brief AS TABLE orders", "CREATE TABLE pg_temp.brief AS TABLE orders",
		"DO 'BEGIN CREATE TABLE brief AS TABLE orders; END'", "DO 'BEGIN CREATE TABLE brief AS TABLE orders WITH NO DATA; END'",
		"EXPLAIN ANALYZE CREATE TABLE brief AS TABLE orders", "CREATE TABLE brief AS SELECT setseed(0)::text")
	w.each("TABLE brief")
}

// The query's names mean what they did before its table was made.
func testNamesInQueriesOfNewTables(t *testing.T, s servers) {
	w := s.twins(t, "near,far")
	w.must(`CREATE SCHEMA near; CREATE SCHEMA far; CREATE SCHEMA aside; CREATE TABLE far.items (n int); INSERT INTO far.items VALUES (1);
		CREATE TYPE far."Mo""od" AS ENUM ('calm'); CREATE SEQUENCE far.counter`)
	w.cluster.refused("CREATE TABLE items AS TABLE items", "SELECT count(*) INTO near.items FROM ITEMS",
		`CREATE TABLE "Mo""od" AS SELECT NULL::"Mo""od"::text`, "CREATE TABLE counter AS SELECT nextval('Counter')")
	w.each(lines(`
		CREATE TABLE aside.items AS TABLE items; TABLE aside.items
		CREATE TABLE items AS SELECT n + 1 AS n FROM far.items; TABLE items
		CREATE TABLE pg_am AS SELECT 1 AS n; TABLE near.pg_am
		CREATE TABLE "it's" AS SELECT 'it''s' AS "it's"; TABLE "it's"
		CREATE TABLE itself AS TABLE itself
		SET search_path = ''; CREATE TABLE homeless AS SELECT 1`)...)
}

func testUnloggedIsLogged(t *testing.T, s servers) {
	w := s.twins(t, "fast")
	w.create("CREATE SCHEMA fast; CREATE UNLOGGED TABLE leader (k int, id serial, unlogged text); CREATE TABLE seats (k int, id int)", "leader", "seats")
	w.each(lines(`
		CREATE /* as fast as may be */ unlogged SEQUENCE turn
		INSERT INTO leader SELECT g, g, 'me' FROM generate_series(1, 9) g
		ALTER TABLE leader SET LOGGED
		ALTER TABLE leader ALTER unlogged SET DEFAULT 'set unlogged', SET UNLOGGED
		INSERT INTO leader VALUES (1, 0) RETURNING unlogged
		ALTER SEQUENCE turn SET UNLOGGED
		INSERT INTO seats SELECT g, g / 2 FROM generate_series(1, 9) g
		ALTER TABLE seats SET UNLOGGED, ADD UNIQUE (id)
		ALTER TABLE seats SET UNLOGGED, ADD UNIQUE (k, id)
		BEGIN; CREATE UNLOGGED TABLE brief (n int); INSERT INTO brief VALUES (1); ROLLBACK
		TABLE brief
		SELECT * FROM leader ORDER BY id`)...)
	assert.Equal(t, [][]string{{"p"}}, w.cluster.must("SELECT DISTINCT relpersistence FROM pg_class WHERE relnamespace = 'fast'::regnamespace"))
	const wrong = "SELECT 1; CREATE UNLOGGED TABLE odd (n no_type)"
	assert.Equal(t, w.stock.do(request{sql: wrong}).err.Position, w.cluster.do(request{sql: wrong}).err.Position)
}

func testMaterializedViews(t *testing.T, s servers) {
	w := s.twins(t, "stored")
	w.create(`CREATE SCHEMA stored; CREATE TABLE seats (k int, id int); CREATE TABLE shows (id int PRIMARY KEY, name text); CREATE TABLE halls (id int PRIMARY KEY);
		CREATE VIEW named AS SELECT id FROM shows; CREATE FUNCTION sold() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM stored.seats'`, "seats")
	w.cluster.must("SELECT zoneproof.reference_table('halls')")
	w.must("INSERT INTO seats SELECT g, g % 4 FROM generate_series(1, 20) g; INSERT INTO shows VALUES (1, 'a'), (2, 'b'); INSERT INTO halls VALUES (1), (3)")
	w.each(lines(`
		CREATE MATERIALIZED VIEW listed (id, title) AS TABLE shows
		CREATE MATERIALIZED VIEW IF NOT EXISTS listed AS SELECT 1
		CREATE MATERIALIZED VIEW listed AS SELECT 1
		CREATE MATERIALIZED VIEW broken AS SELECT 1 / (id - 2) FROM shows
		TABLE broken
		CREATE MATERIALIZED VIEW later AS SELECT id FROM named JOIN halls USING (id) WITH NO DATA
		TABLE later
		REFRESH MATERIALIZED VIEW CONCURRENTLY listed
		CREATE UNIQUE INDEX CONCURRENTLY ON listed (id)
		INSERT INTO shows VALUES (3, 'c'); REFRESH MATERIALIZED VIEW later; TABLE later ORDER BY 1
		TABLE listed ORDER BY 1
		REFRESH MATERIALIZED VIEW CONCURRENTLY listed
		TABLE listed ORDER BY 1
		SELECT title, count(*) FROM seats JOIN listed USING (id) GROUP BY 1 ORDER BY 1
		WITH c AS MATERIALIZED (TABLE listed) SELECT count(*) FROM seats JOIN c USING (id) JOIN c AS d USING (id)
		BEGIN; DELETE FROM shows; REFRESH MATERIALIZED VIEW listed; TABLE listed; ROLLBACK
		BEGIN READ ONLY; REFRESH MATERIALIZED VIEW listed
		ROLLBACK
		CREATE FUNCTION relist() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN REFRESH MATERIALIZED VIEW CONCURRENTLY listed; RETURN NULL; END'
		CREATE TRIGGER relist AFTER UPDATE ON shows EXECUTE FUNCTION relist()
		UPDATE shows SET name = 'z' WHERE id = 1
		SELECT pg_advisory_lock(7)
		CREATE MATERIALIZED VIEW above AS SELECT count(*) FROM listed; TABLE above
		SELECT pg_advisory_unlock(7)
		ALTER MATERIALIZED VIEW above RENAME TO top; REFRESH MATERIALIZED VIEW top WITH NO DATA
		TABLE top
		DROP MATERIALIZED VIEW top
		VACUUM FULL listed
		REINDEX TABLE listed
		TABLE listed ORDER BY 1`)...)
	w.same("REFRESH MATERIALIZED VIEW listed", "SELECT title FROM listed WHERE id = 1")
	w.cluster.refused("CREATE MATERIALIZED VIEW partial AS TABLE seats", "CREATE MATERIALIZED VIEW partial AS TABLE seats WITH NO DATA",
		"SELECT zoneproof.shard_table('shows', 'id')", "CREATE OR REPLACE VIEW named AS SELECT id FROM seats",
		"CREATE UNLOGGED MATERIALIZED VIEW partial AS SELECT 1",
		"DO $$BEGIN EXECUTE 'CREATE TEMP TABLE pg_temp.pg_temp_1_2 ' || '(tid pg_catalog.tid)'; END$$; COMMIT")
	if len(w.cluster.must("SELECT FROM zoneproof.shards()")) > 1 {
		w.cluster.refused("CREATE MATERIALIZED VIEW partial AS SELECT stored.sold()",
			"BEGIN; CREATE TABLE partial (); REFRESH MATERIALIZED VIEW CONCURRENTLY listed; COMMIT")
	}
	w.each("TABLE partial")

	w.cluster.must("SELECT pg_advisory_lock(7)")
	w.cluster.refused("DO $$BEGIN EXECUTE 'SELECT ' || 'pg_try_advisory_xact_lock(7)'; END$$", "DO $$BEGIN EXECUTE 'SELECT ' || 'pg_advisory_xact_lock(8)'; END$$")
	w.cluster.must("SELECT pg_advisory_unlock(7)")
}

// Prisma, TypeORM and Miniflux write these.
func testStatementsOfPrograms(t *testing.T, s servers) {
	w := s.twins(t, "reader")
	w.create(`CREATE SCHEMA reader; CREATE TABLE feeds (k int PRIMARY KEY); CREATE TABLE removed (k int, hash text, PRIMARY KEY (k, hash));
		CREATE TABLE entries (k int REFERENCES feeds, id int, hash text, PRIMARY KEY (k, id), CHECK (id > 0));
		CREATE TABLE parts (k int, id int, FOREIGN KEY (k, id) REFERENCES entries ON DELETE CASCADE)`, "feeds", "entries", "parts")
	w.must(`INSERT INTO feeds SELECT generate_series(0, 9); INSERT INTO entries SELECT g / 4, g % 4 + 1, nullif(g % 3, 0) FROM generate_series(0, 39) g;
		INSERT INTO parts SELECT k, id FROM entries`)
	w.same(lines(`
		SELECT conname FROM pg_catalog.pg_constraint WHERE conrelid = 'entries'::regclass AND contype = 'c'
		SELECT c.conname FROM pg_catalog.pg_constraint AS c JOIN pg_catalog.pg_class r ON r.oid = conrelid WHERE r.oid = 'removed'::regclass AND contype <> 'n'
		SELECT count(DISTINCT (id, k)) FROM entries
		SELECT count(DISTINCT (id, hash)), count(DISTINCT ROW(hash)), count(DISTINCT hash), count(DISTINCT (hash, 1)) FROM entries
		SELECT count(DISTINCT (hash, hash)) FROM entries
		SELECT id, count(DISTINCT (hash, k % 2)) FILTER (WHERE k > 2) FROM entries GROUP BY 1 ORDER BY 1
		SELECT count(DISTINCT (e.k, e.id)) FROM entries e LEFT JOIN parts p ON (p.k, p.id) = (e.k, e.id) WHERE e.k < 0`)...)
	const move = "WITH gone AS (DELETE FROM entries WHERE k = %s AND id > 1 RETURNING k, hash) INSERT INTO removed SELECT k, hash FROM gone %s ON CONFLICT DO NOTHING"
	for k := range 9 {
		r := request{sql: fmt.Sprintf(move, "$1", ""), params: []string{fmt.Sprint(k)}, extended: true}
		assert.Equal(t, "23502", w.cluster.do(r).Code, "which takes the DELETE back too")
		if r.sql = fmt.Sprintf(move, "$1", "WHERE hash <> ''"); k%2 == 0 {
			r = request{sql: fmt.Sprintf(move, fmt.Sprint(k), "WHERE hash <> '' LIMIT 0")}
		}
		assert.Equal(t, "same", w.compare(r, "entries", "parts", "removed"))
	}
	w.same("TABLE entries ORDER BY 1, 2", "TABLE removed ORDER BY 1, 2", "SELECT count(*) FROM parts")
}
