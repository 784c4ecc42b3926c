package schema_test

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/builtin"
	"zoneproof/internal/postgres/pgtest"
)

// callableSQL gives each built-in that is not immutable and that SQL can call: its name, a call, and whether the planner can inline it.
const callableSQL = `SELECT proname, format('SELECT pg_catalog.%I(%s)', proname,
		(SELECT string_agg('NULL::' || type::regtype, ', ') FROM unnest(proargtypes) AS type)),
		NOT proretset AND prorettype <> 'record'::regtype AND NOT '"any"'::regtype = ANY (proargtypes)
	FROM pg_proc WHERE pronamespace = 'pg_catalog'::regnamespace AND provolatile <> 'i' AND NOT 'internal'::regtype = ANY (proargtypes)
		AND prorettype NOT IN ('trigger'::regtype, 'language_handler'::regtype) AND has_function_privilege('public', oid, 'EXECUTE')`

// A new release of PostgreSQL may bring a function that tells of one shard.
func TestEveryBuiltInHasAClass(t *testing.T) {
	t.Parallel()
	list, err := os.ReadFile("testdata/built_ins.txt")
	require.NoError(t, err)
	harmless := strings.Fields(regexp.MustCompile(`#.*`).ReplaceAllString(string(list), ""))

	b := withTables(t, 1)
	rows := pgtest.Query(t, b.node, callableSQL)
	require.Greater(t, len(rows), 700)
	for _, row := range rows {
		name, call, inlined := row[0], row[1], row[2] == "t"
		listed := builtin.ClassOf(name) != builtin.Other
		assert.NotEqual(t, listed, slices.Contains(harmless, name), "%s must be either in package builtin or in testdata/built_ins.txt", name)
		if !listed || !inlined {
			continue
		}
		call = strings.Replace(call, "pg_relation_size(NULL::regclass)", "pg_relation_size('seats')", 1) // that one is strict
		assert.ErrorContains(t, b.exec(call), unsupported, call)
	}
	for _, row := range pgtest.Query(t, b.node, "SELECT name FROM zoneproof.wrapped WHERE name NOT IN ('age', 'xid')") {
		assert.NotEqual(t, builtin.Other, builtin.ClassOf(row[0]), row[0])
	}
}

func TestTheCatalogKnowsTheRunningClocks(t *testing.T) {
	t.Parallel()
	sql, err := os.ReadFile("sql/05_catalog.sql")
	require.NoError(t, err)
	assert.Contains(t, string(sql), "'{"+strings.Join(builtin.RunningClocks, ",")+"}'")
}

func TestWrappersHoldWhereverABuiltInIsCalled(t *testing.T) {
	t.Parallel()
	b := withTables(t, 1)
	const lsn = "pg_current_wal_lsn()"
	b.commit(ddl("CREATE FUNCTION plain() RETURNS pg_lsn RETURN "+lsn),
		ddl("CREATE FUNCTION latest(regclass, regclass) RETURNS regclass RETURN $2"),
		ddl("CREATE FUNCTION defaulted(at pg_lsn DEFAULT "+lsn+") RETURNS pg_lsn RETURN at"),
		ddl("CREATE PROCEDURE take(at pg_lsn) LANGUAGE sql AS ''"),
		ddl("CREATE DOMAIN past AS pg_lsn CHECK (VALUE < "+lsn+")"),
		ddl("CREATE OPERATOR !! (RIGHTARG = regclass, FUNCTION = pg_table_size)"),
		ddl("ALTER TABLE seats ADD at pg_lsn"), ddl("ALTER TABLE seats ALTER at SET DEFAULT "+lsn))
	for _, sql := range []any{
		"SELECT plain()", "SELECT defaulted()", "CALL take(" + lsn + ")", "SELECT '0/1'::past", "SELECT !! 'seats'::regclass",
		"SELECT * FROM " + lsn, "SELECT age(xmin) FROM pg_class", "SELECT n_live_tup FROM pg_stat_user_tables", b.insertSeat(1),
		"SELECT query_to_xml('SELECT " + lsn + "', true, true, '')", "SELECT '72057594037927936'::xid8::xid",
	} {
		assert.ErrorContains(t, b.try(sql), "is not supported", sql)
	}
	caught := b.try("DO $$ BEGIN EXECUTE 'SELECT " + lsn + "'; EXCEPTION WHEN OTHERS THEN END $$")
	assert.ErrorContains(t, caught, "would describe one shard")
	requireRefusal(t, "part of an aggregate", b.try(ddl("CREATE AGGREGATE last_size(regclass) (STYPE = regclass, SFUNC = latest, FINALFUNC = pg_table_size)")))

	// The node's sessions pass.
	pgtest.Query(t, b.node, "SELECT "+lsn+", pg_current_snapshot(), current_query()")
}

func TestOnlyTheNodeGivesAContext(t *testing.T) {
	t.Parallel()
	b := withTables(t, 1)
	var contexts builtin.Contexts
	contexts.Need(builtin.AnyGiven)
	const id, query = 1 << 60, "a client's\n{statement}"
	give := b.key.GiveContext(contexts.Text(query, builtin.Connection{}, false, func() uint64 { return id }))

	b.must("BEGIN", give)
	assert.Equal(t, fmt.Sprintf("t t %d %[1]d %s", id, query), b.value(`SELECT concat_ws(' ', inet_client_addr() IS NULL,
		txid_current_if_assigned() IS NULL, txid_current(), pg_current_xact_id_if_assigned(), current_query())`))
	b.must("COMMIT")
	requireRefusal(t, "current_query", b.try("SELECT current_query()"))
	requireRefusal(t, "current_query", b.try(give, "RESET ALL", "SELECT current_query()"))
	requireState(t, denied, b.try(`SELECT zoneproof.give_context('guess', '{"own":["rest"]}')`))
	requireState(t, denied, b.try(`SET session_preload_libraries = '{"own":["rest"]}'`))
}

// This rests on PostgreSQL's planner, which inlines no call that has an argument too many.
func TestTheCommonestOriginalsAreCalledDirectly(t *testing.T) {
	t.Parallel()
	b := withTables(t, 1)
	const calls = `SELECT zoneproof.own_pg_current_xact_id_if_assigned() IS NULL AND zoneproof.own_pg_current_snapshot() IS NOT NULL
		AND zoneproof.own_current_setting('no.such', true) IS NULL AND zoneproof.own_current_setting('client_encoding', false) = 'UTF8'`
	assert.Equal(t, "t", b.value(calls))
	assert.NotContains(t, b.value("EXPLAIN (VERBOSE, FORMAT JSON) "+calls), "zoneproof")
}
