package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/wire"
)

func TestAnIndexsFunctionChangesNothingUnderMaintenance(t *testing.T) {
	n := startNode(t, 1)
	n.ddl(`CREATE FUNCTION act() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
			IF current_setting('my.go', true) = 'on' THEN ALTER ROLE CURRENT_USER SET work_mem = 2048; END IF; END $$`,
		"CREATE FUNCTION same(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM public.act(); RETURN $1; END'",
		"CREATE INDEX sly ON t (same(k))")
	for _, sql := range []string{
		"ANALYZE t", "VACUUM (ANALYZE) t", "VACUUM FULL t", "CLUSTER t USING sly", "REINDEX TABLE t",
		"ANALYZE t -- concurrently", "/* create */ CLUSTER t USING sly", "REINDEX (CONCURRENTLY false) TABLE t", "REINDEX TABLE CONCURRENTLY t",
	} {
		n.begin(settings("my.go", "on")).send(wire.Commit, flagged(wire.Maintenance, query(sql))).expectError("25006")
		n.must(flagged(wire.Maintenance, query(sql)))
		n.must(increment(1)) // the backend can write again
	}
	require.Equal(t, "0", n.value("SELECT count(*) FROM pg_db_role_setting WHERE setrole = '"+owner+"'::regrole"))
}

func TestAnIndexsFunctionChangesNothingUnderAConcurrentBuild(t *testing.T) {
	n := startNode(t, 1)
	n.ddl("CREATE FUNCTION act() RETURNS void LANGUAGE plpgsql AS 'BEGIN ALTER ROLE CURRENT_USER PASSWORD NULL; END'",
		"CREATE FUNCTION same(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM public.act(); RETURN $1; END'",
		"CREATE FUNCTION half(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1 / 2; END'",
		"CREATE FUNCTION honest(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.half($1); END'")
	for _, expression := range []string{"same(k)", "(k + same(1))"} { // the second is evaluated in the build's first transaction
		n.begin().send(wire.Commit, flagged(wire.Maintenance, query("CREATE INDEX CONCURRENTLY ON t ("+expression+")"))).expectError("25006")
	}
	require.Equal(t, "t", n.value(hasPassword))

	require.Empty(t, n.must(flagged(wire.Maintenance, query("CREATE INDEX CONCURRENTLY plain ON t (n)"))).changes, "the client's settings stay")
	n.must(flagged(wire.Maintenance, query("CREATE INDEX CONCURRENTLY fine ON t (honest(k))\n-- zoneproof: unfinished")))
	n.must(flagged(wire.Maintenance, query("SELECT zoneproof.finish_index_concurrently('fine')")))
	require.Equal(t, "t", n.value("SELECT indisvalid FROM pg_index WHERE indexrelid = 'public.fine'::regclass"))
	n.must(increment(1))
}

func TestAnIndexsFunctionChangesNothingUnderAutovacuum(t *testing.T) {
	n := startNode(t, 1)
	n.ddl(`CREATE FUNCTION act() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
			IF session_user <> current_user THEN ALTER ROLE CURRENT_USER PASSWORD NULL; END IF;
			EXCEPTION WHEN read_only_sql_transaction THEN NULL; END $$`,
		"CREATE FUNCTION same(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM public.act(); RETURN $1; END'",
		"CREATE INDEX ON t (same(k))")
	n.must(query("INSERT INTO t SELECT generate_series(3, 500), 0"))
	n.must(query("SELECT pg_stat_force_next_flush()"))
	pgtest.Query(t, n.admin, "ALTER SYSTEM SET autovacuum_naptime = 1")
	n.value("SELECT pg_reload_conf()")
	const analyzed = " > 0 FROM pg_stat_user_tables WHERE relname = 't'"
	n.awaitValue("t", "SELECT autoanalyze_count"+analyzed)
	require.NoError(t, n.pg.Server.CatchUpVacuum(t.Context()))
	n.awaitValue("t", "SELECT analyze_count"+analyzed)
	require.Equal(t, "t", n.value(hasPassword))
}

const hasPassword = "SELECT rolpassword IS NOT NULL FROM pg_authid WHERE rolname = '" + owner + "'"
