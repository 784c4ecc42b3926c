package differential

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/devtest"
)

// In each of these, one shard or one copy could take its part for the whole.
func TestPartsOfTheWhole(t *testing.T) {
	t.Parallel()
	s := startServers(t, 3)
	for name, test := range devtest.InOrder(map[string]func(*testing.T, servers){
		"servers' facts": testServersFacts, "statistics in code": testStatisticsInCode, "spent shares": testSpentShares,
		"catalogs' wording": testWordingOfCatalogs, "transactions' ids": testTransactionIDs, "system columns": testSystemColumns,
		"odd reference tables": testOddReferenceTables, "copies half changed": testCopiesHalfChanged, "locked copies": testLockedCopies,
		"hidden copies": testHiddenCopies, "added columns": testAddedColumns, "deferred triggers": testDeferredBesideAnIndex,
		"cascades from copies": testCascadesFromCopies, "handlers around copies": testHandlersAroundCopies,
		"copies keep up": testCopiesKeepUp, "truncations passed on": testTruncationsPassedOn,
		"order of copies": testOrderOfCopies, "lock after a reference": testLockAfterReference,
		"order of spellings": testOrderOfSpellings, "order of floats": testOrderOfFloats, "order in a policy": testOrderInPolicy,
		"copies that differ": testCopiesThatDiffer, "pids in code": testPIDsInCode, "whole triggers": testWholeTriggers,
	}) {
		t.Run(name, func(t *testing.T) { test(t, s) })
	}
}

// urlOf is that of a role whose password is 'secret'.
func (s servers) urlOf(t *testing.T, role string) string {
	other, err := url.Parse(s.URL(0))
	require.NoError(t, err)
	other.User = url.UserPassword(role, "secret")
	return other.String()
}

func testServersFacts(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	keys := keysApart(c)
	c.must(`CREATE TABLE drawn (k int, line serial); SELECT zoneproof.shard_table('drawn', 'k');
		CREATE FUNCTION drawn_so_far() RETURNS SETOF pg_sequences LANGUAGE sql AS 'SELECT * FROM pg_sequences';
		CREATE ROLE onlooker LOGIN PASSWORD 'secret'`)
	onlooker := connect(t, s.urlOf(t, "onlooker"))
	assert.Empty(t, c.must("SELECT FROM pg_sequences WHERE sequencename = 'drawn_line_seq' AND last_value IS NOT NULL"))
	c.must(keys.Replace("INSERT INTO drawn SELECT KB FROM generate_series(1, 500)"))
	furthest := c.must("SELECT max(line) FROM drawn")[0][0]
	for _, sql := range lines(`
		SELECT * FROM pg_sequences WHERE sequencename = 'drawn_line_seq'
		SELECT last_value FROM pg_catalog.pg_sequences s WHERE sequencename = 'drawn_line_seq'
		SELECT to_jsonb(s) -> 'last_value' FROM pg_sequences s WHERE sequencename = 'drawn_line_seq'
		SELECT is_called, last_value FROM pg_sequence, pg_catalog.pg_get_sequence_data(seqrelid) WHERE seqrelid = 'drawn_line_seq'::regclass`) {
		assert.Contains(t, c.must(sql)[0], furthest, sql)
		assert.NotContains(t, onlooker.must(sql)[0], furthest, sql)
	}
	assert.Equal(t, furthest, c.must("SELECT pg_sequence_last_value('drawn_line_seq')")[0][0])

	assert.Equal(t, [][]string{{c.conn.Conn().LocalAddr().String()}}, c.must("SELECT host(inet_client_addr()) || ':' || inet_client_port()"))
	started := c.must("SELECT pg_postmaster_start_time()")
	assert.Equal(t, started, c.must(keys.Replace("BEGIN; UPDATE drawn SET line = 0 WHERE k = KB AND false; SELECT pg_postmaster_start_time()")))
	c.must("COMMIT")
	c.refused(lines(keys.Replace(`
		SELECT * FROM drawn_so_far()
		SELECT pg_postmaster_start_time() FROM drawn
		SELECT pg_postmaster_start_time() FROM drawn WHERE k = KB`))...)
}

func testStatisticsInCode(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create(`CREATE TABLE measured (k int, line serial); CREATE SEQUENCE unshared;
		CREATE VIEW held AS SELECT count(*) FROM pg_locks;
		CREATE FUNCTION estimate(regclass) RETURNS real LANGUAGE sql AS 'SELECT reltuples FROM pg_class WHERE oid = $1';
		CREATE FUNCTION kind(regclass) RETURNS text LANGUAGE sql AS 'SELECT relkind::text FROM pg_class WHERE oid = $1';
		CREATE FUNCTION answer(sql text) RETURNS text LANGUAGE plpgsql AS 'DECLARE r text; BEGIN EXECUTE sql INTO r; RETURN r; END';
		CREATE FUNCTION size(name text) RETURNS text LANGUAGE sql AS $$ SELECT answer(format('SELECT pg_table_size(%L)', name)) $$`, "measured")
	w.must("INSERT INTO measured SELECT generate_series(1, 30); SELECT nextval('unshared')")
	w.cluster.refused(lines(keysApart(w.cluster).Replace(`
		TABLE held
		CREATE TABLE blocked (pids int[] DEFAULT pg_blocking_pids(1))
		SELECT estimate('measured')
		SELECT size('measured')
		SELECT answer('SELECT count(*) FROM pg_stat_activity')
		SELECT relname, reltuples FROM pg_class c GROUP BY c.oid
		SELECT answer('SELECT last_value FROM pg_sequences')
		SELECT s.* FROM pg_sequences s, measured WHERE k = KB`))...)
	assert.Equal(t, "0A000", w.cluster.do(bound("SELECT answer($1)", "'SELECT pg_blocking_pids(1)'")).Code)
	w.sameInOrder("SELECT kind('measured'), answer('SELECT 1'), pg_backend_pid() > 0", "SELECT pg_sequence_last_value('unshared')",
		"SELECT max_value FROM pg_sequences WHERE sequencename = 'unshared'")

	w.must("CREATE TABLE reports (sql text); CREATE TABLE probes (n int, sql text)")
	w.must("INSERT INTO probes VALUES (1, 'SELECT count(*) FROM pg_stat_activity'), (2, 'SELECT count(*) FROM pg_stats')")
	w.must("INSERT INTO probes VALUES (3, 'SELECT pg_stat_get_numscans(1)'), (4, 'SELECT pg_database_size(1)'), (5, 'SELECT pg_current_wal_lsn()')")
	for _, n := range []string{"3", "4", "5"} {
		w.cluster.refused("SELECT answer(sql) FROM probes, pg_stat_user_tables WHERE relname = 'probes' AND n = " + n)
	}
	w.cluster.refused("SELECT answer(sql) FROM probes WHERE n = 1", "SELECT answer(sql) FROM probes WHERE n = 2")
	w.sameInOrder("SELECT answer('SELECT 1') FROM pg_stat_user_tables WHERE relname = 'probes'",
		"SELECT count(*) > 0 FROM pg_stat_activity; SELECT answer('SELECT 1')")

	w.must("ANALYZE measured")
	w.must("INSERT INTO reports VALUES ('SELECT reltuples FROM pg_class WHERE relname = ''measured'' ')")
	w.cluster.refused("SELECT answer(sql) FROM reports")
}

func testPIDsInCode(t *testing.T, s servers) {
	w := s.twins(t, "public")
	keys := keysApart(w.cluster)
	w.create(`CREATE TABLE signed (k int, pid int); CREATE VIEW self AS SELECT pg_backend_pid() AS pid;
		CREATE FUNCTION own_pid() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN pg_backend_pid(); END';
		CREATE FUNCTION inlined_pid() RETURNS int STABLE RETURN (SELECT pid FROM pg_backend_pid() AS pid);
		CREATE FUNCTION computed_pid() RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN EXECUTE 'SELECT pg_backend' || '_pid()' INTO n; RETURN n; END $$;
		CREATE FUNCTION sign_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.pid = pg_backend_pid(); RETURN NEW; END';
		CREATE TRIGGER sign BEFORE INSERT ON signed FOR EACH ROW EXECUTE FUNCTION sign_row()`, "signed")
	signs := func() {
		_, err := w.cluster.conn.CopyFrom(t.Context(), strings.NewReader(keys.Replace("KA\nKB\n")), "COPY signed (k) FROM STDIN")
		require.NoError(t, err)
		w.cluster.must(keys.Replace("INSERT INTO signed VALUES (KA), (KB)"))
		pid := []string{fmt.Sprint(w.cluster.conn.PID())}
		assert.Equal(t, [][]string{pid, pid, pid, pid}, w.cluster.must("DELETE FROM signed RETURNING pid"))
	}
	signs()
	w.same(lines(keys.Replace(`
		SELECT own_pid() = pg_backend_pid(), inlined_pid() = pg_backend_pid()
		SELECT pid = pg_backend_pid() FROM self
		SELECT computed_pid() = pg_backend_pid()
		INSERT INTO signed VALUES (KB) RETURNING pid = pg_backend_pid(), pid = own_pid()`))...)
	// A router knows no count of commits after DDL, so each shard takes its snapshot twice.
	w.must(keys.Replace("INSERT INTO signed VALUES (KA), (KB)"))
	w.must("CREATE VIEW mine AS SELECT k FROM signed WHERE pid = pg_backend_pid()")
	w.same("SELECT count(*) FROM mine")
	w.must("DROP VIEW mine")
	w.sameInOrder("BEGIN; SAVEPOINT a; SELECT own_pid() > 0; ROLLBACK TO a", "SELECT own_pid() = pg_backend_pid()", "TRUNCATE signed; COMMIT")
	// Our own checks must still find the process's locks.
	w.cluster.refused("DO $$ BEGIN EXECUTE 'SELECT pg_advisory' || '_lock(' || own_pid() || ')'; END $$")

	w.must("DROP FUNCTION sign_row CASCADE; ALTER TABLE signed ALTER pid SET DEFAULT pg_backend_pid()")
	signs()
	w.must("DROP TABLE signed")
}

func testSpentShares(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create("CREATE TABLE spent (k int, line smallserial)", "spent")
	inserts := lines(keysApart(w.cluster).Replace(`
		INSERT INTO spent SELECT KA FROM generate_series(1, 9)
		INSERT INTO spent SELECT KB FROM generate_series(1, 9)`))
	w.cluster.must("ALTER SEQUENCE spent_line_seq RESTART WITH 32749")
	for _, sql := range inserts {
		got := w.cluster.do(request{sql: sql})
		require.Equal(t, "0A000", got.Code)
		assert.Contains(t, got.err.Hint, "bigint")
	}
	w.cluster.must("ALTER TABLE spent ALTER line TYPE bigint; ALTER SEQUENCE spent_line_seq AS bigint NO MAXVALUE")
	w.cluster.must(inserts[0] + ";" + inserts[1])
	assert.Equal(t, [][]string{{"18"}}, w.cluster.must("SELECT count(DISTINCT line) FROM spent"))
}

func testWordingOfCatalogs(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create("CREATE TABLE worded (k int PRIMARY KEY, n int CHECK (n > 0))", "worded")
	w.must("INSERT INTO worded SELECT generate_series(1, 100); ANALYZE worded")
	w.same(lines(`
		SELECT relname, sum(reltuples) FROM pg_class WHERE relname = 'worded' GROUP BY relname
		SELECT sum(reltuples) FROM pg_class WHERE oid = 'worded'::regclass GROUP BY relnamespace
		SELECT relname, sum(reltuples), bool_and(pg_table_is_visible(oid)) FROM pg_class WHERE oid IN ('worded'::regclass) GROUP BY 1
		SELECT n.nspname, sum(reltuples) FROM pg_class c JOIN pg_namespace n ON relnamespace = n.oid WHERE relname = 'worded' GROUP BY n.oid
		SELECT conname FROM (SELECT oid AS id, conname FROM pg_constraint WHERE conrelid = 'worded'::regclass AND contype = 'p' GROUP BY id) s
		SELECT conname FROM (SELECT * FROM pg_constraint WHERE conrelid = 'worded'::regclass AND contype = 'p' GROUP BY 1) s
		SELECT conname FROM pg_constraint WHERE conrelid = 'worded'::regclass AND contype = 'p' GROUP BY (contype, oid)
		SELECT pg_catalog.pg_class.reltuples FROM pg_catalog.pg_class WHERE pg_catalog.pg_class.relname = 'worded'
		SELECT to_jsonb(c) -> 'reltuples' FROM pg_class c WHERE relname = 'worded'
		SELECT to_jsonb(s) -> 'reltuples' FROM (SELECT * FROM pg_class) s WHERE relname = 'worded'
		SELECT contype, count(*) FROM pg_constraint WHERE conrelid = 'worded'::regclass GROUP BY 1
		SELECT conname FROM pg_constraint c WHERE conrelid = 'worded'::regclass AND contype = 'p' GROUP BY c.oid
		SELECT constraint_name FROM information_schema.table_constraints WHERE information_schema.table_constraints.table_name = 'worded'
		SELECT constraint_name, check_clause FROM information_schema.constraint_column_usage u JOIN information_schema.check_constraints USING (constraint_name) WHERE u.table_name = 'worded'`)...)
	w.cluster.refused("SELECT oid, relname, reltuples FROM pg_class GROUP BY 1")
	assert.Len(t, w.cluster.must("SELECT FROM pg_catalog.pg_constraint WHERE conrelid = 'worded'::regclass AND conname = 'zoneproof_guard'"), 1)
}

func testSystemColumns(t *testing.T, s servers) {
	w := s.twins(t, "public")
	keys := keysApart(w.cluster)
	w.create("CREATE EXTENSION tsm_system_rows; CREATE TABLE versions (id int PRIMARY KEY, n int); CREATE TABLE stored (k int, id int)", "stored")
	w.cluster.must("SELECT zoneproof.reference_table('versions'); CREATE TABLE ahead (); CREATE VIEW versioned AS SELECT xmin AS version FROM versions")
	for range 30 { // so that shard 0's transactions have other ids
		w.cluster.must("INSERT INTO ahead DEFAULT VALUES")
	}
	w.must("INSERT INTO versions VALUES (1, 0); INSERT INTO stored SELECT n, 1 FROM generate_series(1, 30) n")
	onOther := keys.Replace("BEGIN; SELECT FROM stored WHERE k = KB")
	for _, read := range []string{"SELECT xmin FROM versions", "TABLE versioned", "SELECT xmin(v) FROM versions v"} {
		w.cluster.must(onOther)
		version := w.cluster.must(read)[0][0]
		assert.Len(t, w.cluster.must("UPDATE versions SET n = 1 WHERE xmin = '"+version+"' RETURNING 1"), 1, read)
		w.cluster.must("ROLLBACK")
	}
	w.sameInOrder(onOther, "DECLARE c CURSOR FOR TABLE versions", "FETCH c", "UPDATE versions SET n = 2 WHERE CURRENT OF c", "COMMIT")
	assert.Equal(t, "Route: shard 1", w.cluster.route(keys.Replace("SELECT s.xmin FROM stored s JOIN versions USING (id) WHERE k = KB"))[0])

	w.same(lines(keys.Replace(`
		SELECT tableoid::regclass::text, k FROM stored
		SELECT count(*) FROM stored WHERE tableoid = 'stored'::regclass
		SELECT relname FROM stored s JOIN pg_class c ON c.oid = s.tableoid WHERE k = KB
		SELECT count(*) FROM stored TABLESAMPLE bernoulli (100)`))...)
	w.cluster.refused(lines(keys.Replace(`
		SELECT v.xmin FROM stored JOIN versions v USING (id) WHERE k = KB
		SELECT count(DISTINCT tableoid) FROM stored
		SELECT tableoid::regclass::text, count(*) FROM stored GROUP BY tableoid
		SELECT tableoid FROM stored WHERE k = KB
		SELECT tableoid::regclass::oid FROM stored
		SELECT (stored).tableoid FROM stored
		SELECT count(*) FROM stored TABLESAMPLE system_rows (10)
		SELECT * FROM stored TABLESAMPLE system_rows (10)`))...)
}
