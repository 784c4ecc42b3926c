package differential

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
)

// shapeSQL describes a schema on each shard. It names nothing by its OID.
const shapeSQL = `SELECT shards, relname, relkind, attname, format_type(atttypid, atttypmod), pg_get_expr(adbin, adrelid)
	FROM zoneproof.shards(), pg_class c LEFT JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
	WHERE relnamespace::regnamespace::text LIKE '%s%%'`

func sameOnEachShard(t *testing.T, w twins, schema string) {
	t.Helper()
	shapes := map[string][]string{}
	for _, row := range w.cluster.must(fmt.Sprintf(shapeSQL, schema)) {
		shapes[row[0]] = append(shapes[row[0]], fmt.Sprint(row[1:]))
	}
	assert.Len(t, shapes, len(w.cluster.must("SELECT FROM zoneproof.shards()")))
	for _, shape := range shapes {
		assert.ElementsMatch(t, shapes["0"], shape)
	}
}

func testDDLInCode(t *testing.T, s servers) {
	w := s.twins(t, "coded")
	w.create(`CREATE SCHEMA coded; CREATE SCHEMA coded_far; CREATE TABLE scans (k int, day int) PARTITION BY LIST (day); CREATE TABLE log (n int);
		CREATE FUNCTION run(sql text) RETURNS text LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; RETURN sql; END';
		CREATE FUNCTION far() RETURNS void LANGUAGE plpgsql SET search_path = coded_far SET DateStyle = 'ISO, DMY' AS
			$$BEGIN CREATE TABLE dated (day date DEFAULT '01/02/2003'); INSERT INTO dated DEFAULT VALUES; END$$;
		CREATE FUNCTION grow() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN EXECUTE format('CREATE TABLE log_%s (id serial)', new.n); RETURN new; END$$`, "scans")
	w.each(lines(`
		SELECT run(format('CREATE TABLE scans_%s PARTITION OF scans FOR VALUES IN (%1$s)', n)) FROM generate_series(1, 2) n
		INSERT INTO scans SELECT g, g % 2 + 1 FROM generate_series(1, 30) g
		SELECT count(*) FROM scans_1
		SELECT run('CREATE INDEX ON scans (day); ALTER TABLE scans ADD note text DEFAULT ''none''; INSERT INTO log VALUES (0)')
		SELECT count(note) FROM scans
		SELECT run('ALTER TABLE scans ADD CHECK (k <> 2)')
		SELECT run('ALTER TABLE scans ADD CHECK (k <> 6)')
		BEGIN; SELECT run('CREATE TABLE scans_3 PARTITION OF scans FOR VALUES IN (3)'); INSERT INTO scans SELECT g, 3 FROM generate_series(1, 9) g; SELECT count(*) FROM scans_3; COMMIT
		SELECT run('DROP TABLE scans_2'); SELECT count(*) FROM scans
		SELECT far(); CREATE TABLE near (day date DEFAULT '01/02/2003'); TABLE coded_far.dated
		DO $$BEGIN IF EXISTS (TABLE log) THEN CREATE TABLE made (id serial PRIMARY KEY); INSERT INTO made SELECT FROM log; ALTER TABLE made ADD v int DEFAULT 7; END IF; END$$
		INSERT INTO made DEFAULT VALUES; TABLE made ORDER BY 1
		DO $$BEGIN INSERT INTO log VALUES (1); BEGIN CREATE TABLE undone (); CREATE TABLE made (); EXCEPTION WHEN duplicate_table THEN CREATE TABLE done (); END; END$$
		TABLE undone
		DO $$BEGIN CREATE TABLE failed (n int); INSERT INTO failed VALUES (1 / (SELECT min(n) FROM log)); END$$
		TABLE failed
		DO $$BEGIN CREATE FUNCTION two() RETURNS int LANGUAGE sql AS 'SELECT 2'; INSERT INTO log SELECT two(); CREATE MATERIALIZED VIEW kept AS TABLE log; END$$
		SELECT two() + n FROM kept ORDER BY 1
		SELECT run('CREATE TYPE mood AS ENUM (''calm'')'), run('CREATE TYPE pair AS (a int, b mood)'); SELECT (k, 'calm')::pair FROM scans_3 ORDER BY k
		CREATE TRIGGER grow BEFORE INSERT ON log FOR EACH ROW EXECUTE FUNCTION grow(); INSERT INTO log VALUES (5), (6); TABLE log_6
		BEGIN; SAVEPOINT s; SELECT run('CREATE TABLE saved (a int)'); ROLLBACK TO s; SELECT run('CREATE TABLE saved (b text)'); COMMIT; TABLE saved
		BEGIN; ALTER TABLE scans ADD late int; SELECT run('ALTER TABLE saved ADD late int'); COMMIT
		BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT run('ALTER TABLE saved RENAME TO renamed'); TABLE renamed; COMMIT
		BEGIN READ ONLY; SELECT run('DROP TABLE renamed')
		ROLLBACK
		SELECT pg_advisory_lock(9); SELECT run('CREATE VIEW days AS SELECT DISTINCT day FROM scans')
		SELECT pg_advisory_unlock(9); TABLE days ORDER BY 1
		DO $$BEGIN SET LOCAL search_path = coded_far; CREATE TABLE log (n int); INSERT INTO log VALUES (8); END$$; TABLE log
		SELECT count(*) FROM log
		BEGIN; DO $$BEGIN SET search_path = coded_far; END$$; TABLE log
		ROLLBACK
		DO $$BEGIN SET search_path = coded_far; END$$
		TABLE log
		SET search_path = coded
		DO $$BEGIN IF to_regclass('made') IS NOT NULL THEN CREATE TABLE pure (); END IF; END$$`)...)
	r := request{sql: "SELECT run($1)", params: []string{"'CREATE TABLE bound (n int)'"}, extended: true}
	assert.Equal(t, "same", w.compare(r))
	w.each("TABLE bound")

	w.cluster.refused("SELECT run('CREATE TABLE brief AS TABLE log')", "SELECT run('CREATE TEMP TABLE brief ()')", "SELECT run('CREATE ROLE brief'); COMMIT",
		"SELECT run('CREATE RULE brief AS ON INSERT TO log DO NOTHING')", "SELECT run('DROP ROLE IF EXISTS brief; CREATE TABLE brief ()')",
		"SELECT run('CREATE TABLE brief ()'), run('SET CONSTRAINTS ALL IMMEDIATE')", "SELECT run('CREATE TABLE brief ()'), run('SELECT zoneproof.take_code_ddl()')",
		"SELECT run('CREATE VIEW brief AS SELECT 1 \"\nPL/pgSQL function f()\"')")
	if len(w.cluster.must("SELECT FROM zoneproof.shards()")) > 1 {
		w.cluster.refused("SELECT run('CREATE TABLE brief PARTITION OF scans DEFAULT'), run('TABLE brief')",
			"SELECT run('TABLE scans_1'), run('DROP TABLE scans_1')", "SELECT run('CREATE TABLE brief ()'), run('LOCK scans')",
			"SELECT run('CREATE UNIQUE INDEX ON scans_3 (late)')", "SELECT run('ALTER TABLE scans ADD at timestamptz DEFAULT now()')",
			"SELECT run('ALTER TABLE scans ALTER late TYPE bigint')", "SELECT run('CREATE TABLE brief (at timestamptz DEFAULT ''now'')')",
			"SET search_path = coded_far; DO $$BEGIN SET LOCAL search_path = coded; PERFORM FROM scans; END$$",
			"DO $$BEGIN PERFORM FROM scans WHERE k = 6; CREATE TABLE brief (); END$$")
	}
	w.each("TABLE brief", "SELECT count(*) FROM scans")
	sameOnEachShard(t, w, "coded")

	var rivals sync.WaitGroup
	for i := range 3 {
		c := s.twins(t, "coded").cluster
		rivals.Go(func() {
			const create = "SELECT run('CREATE TABLE rival_%d ()')"
			got := c.do(request{sql: fmt.Sprintf(create, i)})
			for got.Code == "40001" { // as for any statement that other DDL keeps overtaking
				got = c.do(request{sql: fmt.Sprintf(create, i)})
			}
			assert.Nil(t, got.err)
		})
	}
	rivals.Wait()
	w.cluster.must("TABLE rival_0 UNION ALL TABLE rival_1 UNION ALL TABLE rival_2")
	sameOnEachShard(t, w, "coded")
}

func testReadOnlyCodeThatCouldWrite(t *testing.T, s servers) {
	if s.Shards() == 1 {
		t.Skip("one shard repeats nothing")
	}
	w := s.twins(t, "untaken")
	w.must("CREATE SCHEMA untaken; CREATE TABLE prices (k int PRIMARY KEY)")
	w.cluster.must("SELECT zoneproof.reference_table('prices')")
	for _, branch := range []string{"UPDATE prices SET k = 1", "CREATE INDEX ON prices (k)"} {
		t.Run(branch, func(t *testing.T) {
			defer w.must("ROLLBACK")
			w.expectDifference(t, "read-only-block-fails-for-a-branch", "BEGIN READ ONLY; DO $$BEGIN IF false THEN "+branch+"; END IF; END$$", `"25006" in place of ""`)
		})
	}
}
