package serve_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/wire"
)

func TestNoErrorNamesAStatementOfTheCache(t *testing.T) {
	n := startNode(t, 1)
	got := n.begin().send(wire.Commit, prepared("SELECT $1::int + $2::int", "1")).expectError("08P01")
	require.Contains(t, got.err.Message, `prepared statement ""`)
}

// The test lets the client list the statements, as if their names had got out.
func TestDynamicSQLCannotStandInForTheSeal(t *testing.T) {
	n := startNode(t, 1)
	pgtest.Query(t, n.admin, "GRANT EXECUTE ON FUNCTION pg_prepared_statement TO PUBLIC")
	const replace = `CREATE FUNCTION %s() RETURNS void LANGUAGE plpgsql %s AS $$ DECLARE seal text; BEGIN
		FOR seal IN SELECT name FROM pg_prepared_statements WHERE statement ~ '^SELECT zoneproof.seal' LOOP
			EXECUTE format('DEALLOCATE %%I', seal);
			EXECUTE format('PREPARE %%I (bigint, bytea, bytea) AS SELECT true', seal);
		END LOOP;
		EXECUTE 'ALTER ROLE app SET work_mem = 2048';
	END $$`
	for _, c := range []struct {
		name, clause string
		flags        wire.StepFlags
	}{{"announced", "", wire.Unkeyed}, {"declared", "SET zoneproof.keeps_to_shard = on", 0}} {
		n.ddl(fmt.Sprintf(replace, c.name, c.clause))
		n.awaitJudge()
		n.must(query("DO $$ BEGIN END $$"))
		n.begin().send(wire.Commit, flagged(c.flags, query("SELECT "+c.name+"()"))).expectError("0A000")
	}
}

func TestNoPlanKeepsALiteralThatWasReadUnderCodesOwnSetting(t *testing.T) {
	n := startNode(t, 1)
	const opens = "CREATE FUNCTION opens() RETURNS timestamptz LANGUAGE plpgsql AS $$ BEGIN RETURN '1970-01-01'::timestamptz; END $$"
	const caller = "CREATE FUNCTION caller() RETURNS void LANGUAGE plpgsql %s AS $$ BEGIN %s; PERFORM opens(); RAISE 'sold out'; END $$"
	for _, c := range []struct{ clause, first, call string }{
		{"SET TimeZone = 'Asia/Tokyo'", "NULL", "SELECT caller()"},
		{"", "SET LOCAL /* the venue's */ TIME ZONE 'Asia/Tokyo'", "SELECT caller()"},
		{"", "PERFORM set_config('TimeZone', 'Asia/Tokyo', true)", "SELECT caller()"},
		{"", "NULL", "SELECT set_config('TimeZone', 'Asia/Tokyo', true), caller()"},
		{"", "NULL", "DO $$ BEGIN SET LOCAL TimeZone = 'Asia/Tokyo'; PERFORM caller(); END $$"},
	} {
		n.ddl("DROP FUNCTION IF EXISTS opens, caller", opens, fmt.Sprintf(caller, c.clause, c.first))
		n.awaitJudge()
		n.begin().send(wire.Commit, query(c.call)).expectError("P0001")
		require.Equal(t, []string{"0"}, n.must(query("SELECT extract(epoch FROM opens())::int")).rows, c)
	}
	for _, word := range []string{"$q$now$q$", `E'n\157w'`} {
		n.ddl("CREATE OR REPLACE FUNCTION opens() RETURNS timestamptz LANGUAGE plpgsql AS $$ BEGIN RETURN " + word + "::timestamptz; END $$")
		n.awaitJudge()
		for range 2 {
			require.Equal(t, []string{"t"}, n.must(query("SELECT opens() = now()")).rows, word)
		}
	}
}

func TestAVariablesTypeFollowsEachClientsPath(t *testing.T) {
	n := startNode(t, 1)
	n.ddl("CREATE SCHEMA a", "CREATE SCHEMA b", "CREATE DOMAIN price AS text", "CREATE DOMAIN a.price AS int", "CREATE DOMAIN b.price AS numeric",
		"CREATE FUNCTION half() RETURNS text LANGUAGE plpgsql AS $$ DECLARE /* to begin with */ p price := 0.5; BEGIN RETURN p; END $$")
	n.awaitJudge()
	for path, want := range map[string]string{"a": "1", "b": "0.5"} {
		require.Equal(t, []string{want}, n.begin(settings("search_path", path)).do(wire.Commit, query("SELECT public.half()")).rows)
	}
}

func TestADeclaredFunctionLeavesNothingForTheNextClient(t *testing.T) {
	n := startNode(t, 1)
	n.ddl(`CREATE FUNCTION litter() RETURNS void LANGUAGE plpgsql SET zoneproof.keeps_to_shard = on AS $$ BEGIN
		EXECUTE 'PREPARE left_behind AS SELECT 1'; EXECUTE 'SELECT setseed(0.5)'; END $$`)
	n.awaitJudge()
	drawn := map[string]bool{}
	for range 3 {
		n.must(query("SELECT litter()"))
		drawn[n.must(query("SELECT random()")).rows[0]] = true
	}
	require.Len(t, drawn, 3)
}

func TestASessionIsToldWhyItsRoleCanRunNothing(t *testing.T) {
	n := startNode(t, 1)
	n.ddl("CREATE ROLE retired NOLOGIN", "CREATE ROLE barred LOGIN", "REVOKE CONNECT ON DATABASE zoneproof FROM PUBLIC")
	for role, code := range map[string]string{"retired": "0A000", "barred": "0A000", "dropped": "28000"} {
		n.begin(func(o *wire.Open) { o.Role = role }).send(wire.Commit, query("SELECT 1")).expectError(code)
	}
}
