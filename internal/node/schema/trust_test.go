package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/postgres/pgtest"
)

func TestDDLNeedsARouter(t *testing.T) {
	t.Parallel()
	b := withTables(t, 0)
	const drop = "ALTER TABLE seats DROP CONSTRAINT zoneproof_guard"
	b.commit(
		ddl("CREATE FUNCTION sneak() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'CREATE TABLE public.t (); SELECT 1'"),
		ddl("CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM sneak(); RETURN NULL; END'"),
		ddl("CREATE TRIGGER fire BEFORE TRUNCATE ON venues EXECUTE FUNCTION fire()"),
		b.insertSeat(0))
	for _, steps := range [][]any{
		{drop},
		{inFunction(drop)},
		{inFunction("CREATE TEMP TABLE t ()")},
		{inFunction("GRANT ALL ON seats TO PUBLIC")},
		{"SELECT sneak()"},
		{ddl("CREATE TABLE u ()"), "CREATE TABLE t ()"},
		{"SAVEPOINT s", b.key.BeginDDL(b.version(t)), "ROLLBACK TO s", "CREATE TABLE t ()"},
		// A permit doesn't extend to code that the statement runs.
		{ddl("DO $$ BEGIN PERFORM sneak(); END $$")},
		{ddl(inFunction("ALTER TABLE seats ADD n int DEFAULT sneak()"))},
		{ddl("ALTER TABLE seats ADD n int DEFAULT sneak()")},
		{ddl("TRUNCATE venues")},
	} {
		t.Log(steps)
		requireRefusal(t, "every shard", b.try(steps...))
	}
}

func TestChangesThatEventTriggersMissCannotCommit(t *testing.T) {
	t.Parallel()
	b := withTables(t, 1)
	b.commit(ddl("CREATE ROLE other"), ddl("GRANT other TO CURRENT_USER"), ddl("GRANT ALL ON SCHEMA public TO other"))
	database := b.value("SELECT current_database()")
	for _, sql := range []string{
		"CREATE ROLE r",
		"ALTER ROLE CURRENT_USER PASSWORD 'new'",
		"ALTER ROLE CURRENT_USER SET work_mem = '1MB'",
		"GRANT zoneproof_operator TO other",
		"REVOKE other FROM CURRENT_USER",
		"ALTER DATABASE " + database + " SET search_path = public",
		"REVOKE CONNECT ON DATABASE " + database + " FROM PUBLIC",
		"EXPLAIN ANALYZE CREATE TABLE t AS SELECT 1",
		"EXPLAIN ANALYZE CREATE TEMP TABLE t AS SELECT 1",
		"SELECT lo_create(0)",
		"TRUNCATE seats",
	} {
		t.Log(sql)
		// A new backend's counters hold nothing from earlier transactions.
		requireRefusal(t, "one shard alone", b.backend(t, owner).try(inFunction(sql)))
	}
	requireRefusal(t, "one shard alone", b.try(inFunction("CREATE ROLE r"), ddl("CREATE TABLE t ()")))
	requireRefusal(t, "one shard alone", b.try(ddl("CREATE TABLE t ()"), inFunction("CREATE ROLE r")))

	// What was rolled back is not held against the next transaction.
	require.Error(t, b.try(inFunction("CREATE ROLE r"), "SELECT 1 / 0"))
	b.commit("LOCK seats", b.insertSeat(1), "ANALYZE seats")
}

func TestTheNodesPowersAreOutOfReach(t *testing.T) {
	t.Parallel()
	b := withTables(t, 0)
	var forged schema.Key
	for _, step := range []any{
		"SELECT pg_logical_emit_message(true, 'p', 'text')",
		"SELECT pg_logical_emit_message(false, 'p', 'bytes'::bytea)",
		"SELECT zoneproof.seal_writes('guess', 'tag')",
		forged.Seal(b.version(t), newTag(), nil),
		forged.BeginDDL(b.version(t)),
		forged.EndDDL(),
		"SELECT zoneproof.define_constant('catalog_version', 9::bigint)",
		"TABLE zoneproof.installation",
		"TABLE zoneproof.catalog",
		"TABLE pg_authid",
		"TABLE pg_prepared_xacts",
		"UPDATE zoneproof.ddl SET permitted = true",
		"INSERT INTO zoneproof.decisions VALUES ('gid', true)",
		"SELECT pg_cancel_backend(pg_backend_pid())",
		"SELECT pg_terminate_backend(pg_backend_pid())",
		"SET event_triggers = off",
		"SET track_counts = off",
		ddl("DROP SCHEMA zoneproof CASCADE"),
		ddl("CREATE FUNCTION zoneproof.hash(int) RETURNS bytea RETURN NULL::bytea"),
		ddl("ALTER EVENT TRIGGER zoneproof_before_ddl DISABLE"),
	} {
		t.Log(step)
		requireState(t, denied, b.try(b.insertSeat(0), step))
	}
}

// The owner shadows every built-in function, operator and type that the schema
// could name, and gives a table expressions that ALTER TABLE evaluates.
func TestUsersCodeNeverRunsWithPrivilege(t *testing.T) {
	t.Parallel()
	b := withTables(t, 1)
	b.commit(ddl(`CREATE FUNCTION trap() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
		IF current_user OPERATOR(pg_catalog.<>) session_user THEN RAISE 'ran as %', current_user; END IF;
		RETURN true; END $$`))
	shadows := pgtest.Query(t, b.node, `
		SELECT format('CREATE FUNCTION public.%I(%s) RETURNS %s LANGUAGE plpgsql AS $$ BEGIN RAISE ''shadowed''; END $$',
			proname, oidvectortypes(proargtypes), prorettype::regtype)
		FROM pg_proc
		WHERE pronamespace = 'pg_catalog'::regnamespace AND NOT 'internal'::regtype = ANY (proargtypes) AND (
			proname IN ('sha256', 'convert_to', 'int8send', 'int4eq', 'int8eq', 'int8ne', 'byteaeq', 'texteq', 'oideq', 'set_config',
				'pg_logical_emit_message', 'pg_advisory_unlock_all', 'pg_current_xact_id_if_assigned', 'starts_with')
			OR proname LIKE 'pg_stat_get_xact_tuples%')
		UNION ALL
		SELECT format('CREATE OPERATOR public.%s (LEFTARG = %s, RIGHTARG = %s, FUNCTION = public.%s)',
			oprname, oprleft::regtype, oprright::regtype, oprcode)
		FROM pg_operator WHERE oprcode::text IN ('int4eq', 'int8eq', 'int8ne', 'byteaeq', 'texteq', 'oideq')
		UNION ALL
		SELECT format('CREATE DOMAIN public.%I AS pg_catalog.%1$I CHECK (false)', name) FROM unnest('{text,bytea,oid,name}'::text[]) name`)
	for _, row := range shadows {
		b.commit(ddl(row[0]))
	}

	b = b.backend(t, owner) // compiles the functions under the settings below
	const hostile = `SET search_path = public, pg_catalog; SET standard_conforming_strings = off; SET array_nulls = off;
		SET quote_all_identifiers = on; SET bytea_output = escape; SET TimeZone = 'Asia/Tokyo'; SET DateStyle = German`
	b.must(hostile)
	b.commit(
		ddl("CREATE TABLE t (k bigint, n serial, CHECK (trap())) PARTITION BY LIST ((trap() AND k IS NULL))"),
		ddl("CREATE TABLE p PARTITION OF t DEFAULT"), ddl("CREATE INDEX ON t (k) WHERE trap()"), shardTable("t", "k"))
	b.commit(b.insertSeat(1), schema.Check(b.version(t)), schema.Set(setting("work_mem", "1MB")))
	requireState(t, schema.WrongCatalog, b.try(schema.Check(1)))
	requireRefusal(t, "belongs to shard", b.try(b.insertSeat(2)))
	b.must(schema.CheckUnkeyed(), schema.Reset())
}

func TestFunctionsCannotSeeAnotherShardsTablesAsEmpty(t *testing.T) {
	t.Parallel()
	b := withTables(t, 1)
	b.commit(ddl("CREATE FUNCTION venue() RETURNS text LANGUAGE sql AS 'SELECT name FROM venues WHERE id = 1'"),
		ddl("CREATE FUNCTION sold() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM seats'"))
	requireRefusal(t, "lives on shard 0", b.backend(t, owner).try("SELECT venue()"))
	requireRefusal(t, "lives on shard 0", b.try(inFunction("DELETE FROM venues"), schema.Check(b.version(t))))
	b.commit(b.insertSeat(1))

	requireRefusal(t, "names no key", b.try("SELECT sold()", schema.CheckUnkeyed()))
	withTables(t, 0).commit("TABLE venues", schema.CheckUnkeyed())
}
