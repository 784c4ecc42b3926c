package differential

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (w twins) sameInOrder(sqls ...string) {
	w.cluster.t.Helper()
	for _, sql := range sqls {
		want := w.stock.do(request{sql: sql})
		require.Nil(w.cluster.t, want.err, sql)
		assert.Equal(w.cluster.t, want, w.cluster.do(request{sql: sql}), sql)
	}
}

func testTriggersClock(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create(`CREATE TABLE edited (k int, n int, created timestamptz DEFAULT now(), updated timestamptz, day date, rounded timestamp);
		CREATE FUNCTION set_updated() RETURNS trigger AS $body$ DECLARE r record; BEGIN
			SELECT now() INTO r; NEW.updated := r.now; NEW.day = CURRENT_DATE; NEW.rounded = CURRENT_TIMESTAMP(3); RETURN NEW;
		END $body$ LANGUAGE plpgsql;
		CREATE TRIGGER set_updated BEFORE INSERT OR UPDATE ON edited FOR EACH ROW EXECUTE FUNCTION set_updated()`, "edited")
	const check = "SELECT count(*) FROM edited WHERE updated = now() AND day = current_date AND rounded = current_timestamp(3)::timestamp"
	keys := keysApart(w.cluster)
	for _, sql := range []string{
		"INSERT INTO edited VALUES (KA), (KB), (100), (101); SELECT count(*) FROM edited WHERE created = updated",
		"UPDATE edited SET n = 1; " + check,
		"UPDATE edited SET n = 2 WHERE k = KA; UPDATE edited SET n = 2 WHERE k = KB; " + check,
		"UPDATE edited SET n = 2 WHERE k = KB RETURNING updated = now()",
	} {
		w.sameInOrder(keys.Replace(sql))
	}
	w.must(keys.Replace("BEGIN; SELECT now() FROM edited WHERE k = KA; SAVEPOINT a; UPDATE edited SET n = 3; ROLLBACK TO a"))
	w.sameRequests(bound("UPDATE edited SET n = $1", "4"))
	w.sameInOrder(check)
	for _, c := range []client{w.cluster, w.stock} {
		_, err := c.conn.CopyFrom(t.Context(), strings.NewReader("1\n2\n3\n4\n5\n"), "COPY edited (k) FROM STDIN")
		require.NoError(t, err)
	}
	w.sameInOrder(check, "COMMIT")

	stored := w.cluster.must("SELECT pg_get_functiondef('set_updated'::regproc)")[0][0]
	w.must(stored)
	assert.Equal(t, stored, w.cluster.must("SELECT pg_get_functiondef('set_updated'::regproc)")[0][0], "a dump and a load change it no further")
	w.sameInOrder("UPDATE edited SET n = 5; " + check)
}

func testTimesInDDL(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create("CREATE TABLE grown (k int, s text, at timestamptz)", "grown")
	w.must("INSERT INTO grown SELECT generate_series(1, 20), 'today'")
	w.sameInOrder(
		`ALTER TABLE grown ADD created timestamptz NOT NULL DEFAULT now(), ADD n int DEFAULT 1,
			ADD due timestamp(3) DEFAULT CURRENT_TIMESTAMP + '1 day', ADD day date DEFAULT now(), ALTER day SET DEFAULT NULL;
		SELECT count(*) FROM grown WHERE created = now() AND due = (now() + '1 day')::timestamp(3) AND day = current_date`,
		"ALTER TABLE grown ADD IF NOT EXISTS at timestamptz DEFAULT now()",
		"SELECT attname, pg_get_expr(adbin, adrelid) FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE adrelid = 'grown'::regclass ORDER BY 1",
		"INSERT INTO grown VALUES (21) RETURNING created = now(), day",
		"ALTER TABLE grown ADD CHECK (s IN ('now', 'today')), ALTER s SET DEFAULT 'now'")
	w.create("CREATE TABLE split (k int) PARTITION BY HASH (k); CREATE TABLE split_0 PARTITION OF split FOR VALUES WITH (MODULUS 1, REMAINDER 0)", "split")
	w.sameInOrder("INSERT INTO split SELECT generate_series(1, 20)",
		`BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER TABLE split ADD n int; ALTER TABLE split ADD "At" timestamptz DEFAULT now(); COMMIT`,
		`SELECT count(DISTINCT "At"), count("At") FROM split`, `INSERT INTO split_0 VALUES (21) RETURNING "At" = now()`,
		`SET timezone = 'Asia/Kolkata'; SET datestyle = 'SQL, DMY'; ALTER TABLE split ADD zoned timestamptz DEFAULT now();
		SELECT count(*) FROM split WHERE zoned = now(); RESET timezone; RESET datestyle`)
	w.sameRequests(bound("ALTER TABLE grown ADD seen timestamp DEFAULT now()"))
	w.sameInOrder("SELECT count(DISTINCT seen), count(seen) FROM grown")
	w.cluster.refused(lines(`
		ALTER TABLE grown ADD CHECK (at < 'now')
		CREATE VIEW past AS SELECT * FROM grown WHERE at <@ '(,now)'::tstzrange
		CREATE INDEX ON grown (k) WHERE at > 'now'
		CREATE POLICY fresh ON grown USING (at = ANY ('{now}'))
		ALTER TABLE grown ALTER at TYPE timestamptz USING coalesce(at, 'now')
		ALTER TABLE grown ADD soon timestamptz DEFAULT now() + random() * interval '1 h'`)...)
}

func testTimesInCopy(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create("CREATE TABLE dealt (s text, k int, at timestamptz, span tstzrange); CREATE TABLE dealt_once (s text, at timestamp)", "dealt")
	keys := keysApart(w.cluster)
	copyIn := func(sql, data string) error {
		_, err := w.cluster.conn.CopyFrom(t.Context(), strings.NewReader(keys.Replace(data)), sql)
		return err
	}
	const csv = "COPY dealt FROM STDIN (FORMAT csv)"
	require.NoError(t, copyIn(csv, "now,KA,,\ntoday,KB,2027-01-01,\n"))
	require.NoError(t, copyIn(csv, "x,KA,,\nx,KB,now,\n"))
	require.ErrorContains(t, copyIn(csv, "x,KA,now,\nx,KB,\"NOW\",\n"), "0A000")
	require.ErrorContains(t, copyIn("COPY dealt (span, k) FROM STDIN", "[now,)\tKA\n[now,)\tKB\n"), "0A000")
	w.cluster.must(keys.Replace("BEGIN; SELECT now() FROM dealt WHERE k = KB"))
	require.NoError(t, copyIn("COPY dealt_once FROM STDIN", "now\t2027-01-01\n"))
	require.ErrorContains(t, copyIn("COPY dealt_once FROM STDIN", "x\tnow\n"), "0A000")
	w.cluster.must("ROLLBACK")
}

func testUnreadDynamicSQL(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.must(`CREATE TABLE scripts (id int, sql text);
		INSERT INTO scripts VALUES (1, 'SET work_mem = 999'), (2, 'SET app.reader = 1'), (3, 'SELECT pg_try_advisory_lock(5)'), (4, 'RESET timezone'),
			(5, 'SET app.known = 2'), (6, 'SELECT pg_advisory_xact_lock(5)'), (7, 'SET app.unheard = 1');
		CREATE FUNCTION reader() RETURNS text LANGUAGE sql AS $$ SELECT current_setting('app.reader', true) $$;
		CREATE FUNCTION run_script(n int) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE (SELECT sql FROM scripts WHERE id = n); END';
		CREATE FUNCTION maybe_set(yes bool) RETURNS void LANGUAGE plpgsql AS $$ BEGIN IF yes THEN SET LOCAL app.maybe = 1; END IF; END $$;
		SET timezone = 'asia/tokyo'; SET app.known = 1; SET statement_timeout = 60000`)
	w.cluster.refused("SELECT run_script(1)", "SELECT run_script(2)", "SELECT run_script(3)", "SELECT run_script(4)", "SELECT run_script(5)",
		"SELECT pg_advisory_lock(5); SELECT run_script(6)")
	w.cluster.must("SELECT pg_advisory_unlock_all()")
	assert.Equal(t, "0A000", w.cluster.do(bound("SELECT run_script($1)", "1")).Code)
	w.sameInOrder("SELECT run_script(6)", "BEGIN ISOLATION LEVEL SERIALIZABLE; SET LOCAL work_mem = 999; SELECT run_script(1); COMMIT")

	other := s.twins(t, "public")
	s.twins(t, "public").cluster.refused("SELECT run_script(7)")
	other.sameInOrder("SELECT current_setting('app.unheard', true), count(*) FROM scripts")

	const maybe = "SELECT current_setting('app.maybe', true), count(*) FROM scripts"
	other.sameInOrder("SELECT maybe_set(false)", maybe)
	const backend = "SELECT zoneproof.backend_pid(), maybe_set(false) FROM scripts WHERE id = 1"
	backends := map[string]bool{}
	for range 100 {
		backends[other.cluster.must(backend)[0][0]] = true
	}
	assert.Less(t, len(backends), 65, "a branch that is not taken costs no backend")
	other.sameInOrder("SELECT maybe_set(true)", maybe)
}

func testSpooledThroughViews(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.must("CREATE TABLE renamed (); CREATE VIEW whoever AS SELECT current_setting('app.who'); SET app.who = 'a'")
	const declare = "BEGIN; DECLARE c CURSOR WITH HOLD FOR "
	w.cluster.refused(declare+"TABLE whoever; SET app.who = 'b'; FETCH c",
		declare+"SELECT setting FROM pg_settings WHERE name = 'work_mem'; SET work_mem = 999; FETCH c",
		declare+"SELECT 'renamed'::regclass::text; ALTER TABLE renamed RENAME TO other; FETCH c")
}

func testOwnViews(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create("CREATE TABLE scanned (k int)", "scanned")
	const cursors, locks = "SELECT name FROM pg_cursors WHERE name = 'c'", "SELECT objid FROM pg_locks WHERE locktype = 'advisory' AND objid = 9"
	keys := keysApart(w.cluster)
	w.sameInOrder(keys.Replace("BEGIN; DECLARE c CURSOR FOR SELECT FROM scanned WHERE k = KA; " + cursors + "; COMMIT"))
	w.cluster.refused("BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT 1; "+cursors,
		keys.Replace("BEGIN; DECLARE c CURSOR FOR SELECT FROM scanned WHERE k = KB; "+cursors))
	w.sameInOrder("SELECT pg_advisory_lock(9)", locks)
	w.sameInOrder(locks + " AND pid = pg_backend_pid()")
	w.must("SELECT pg_advisory_unlock(9)")
}

func testWordsThatReachCasts(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create(`CREATE TABLE spoken (k int, s text, at timestamptz);
		CREATE FUNCTION say(key int, word text) RETURNS void LANGUAGE sql AS 'UPDATE spoken SET at = word::timestamptz WHERE k = key'`, "spoken")
	keys := keysApart(w.cluster)
	w.must(keys.Replace("INSERT INTO spoken VALUES (KA, '2027-01-01'), (KB, NULL)"))
	w.cluster.refused("UPDATE spoken SET at = coalesce(s, 'now')::timestamptz", keys.Replace("BEGIN; SELECT say(KA, 'now'); SELECT say(KB, 'now')"))
	assert.Equal(t, "0A000", w.cluster.do(bound("UPDATE spoken SET at = coalesce(s, $1)::timestamptz", "'today'")).Code)
	w.sameInOrder("UPDATE spoken SET at = s::timestamptz WHERE s <> 'see you tomorrow'", keys.Replace("SELECT say(KB, 'now'); SELECT at = now() FROM spoken WHERE k = KB"))
}

func testExtensionsSettings(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create("CREATE EXTENSION IF NOT EXISTS pg_trgm; CREATE TABLE bands (k int, name text)", "bands")
	w.must("INSERT INTO bands SELECT g, 'the long winters' FROM generate_series(1, 9) g")
	const search = "SELECT count(*) FROM bands WHERE name % 'long' AND k > 0"
	w.sameInOrder(search, "SELECT set_limit(0.1)", search, "SELECT show_limit()")
	s.twins(t, "public").sameInOrder(search)
}
