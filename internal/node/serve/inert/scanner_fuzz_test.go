package inert_test

import (
	"regexp"
	"strings"
	"testing"

	pgquery "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/serve/inert"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
)

// What a parse tree shows of a statement that has effects.
var (
	callsOut    = regexp.MustCompile(`"funcname":\[[^]]*"sval":"(f|nextval)"\}\}\]|"relname":"v"`)
	touchesRows = regexp.MustCompile(`"(InsertStmt|UpdateStmt|DeleteStmt|MergeStmt|intoClause|LockingClause)":`)
	selects     = regexp.MustCompile(`^\{"version":\d+,"stmts":\[\{"stmt":\{"SelectStmt":`)
)

// FuzzJudge holds the scanner, which ignores the grammar, to PostgreSQL's parser.
func FuzzJudge(f *testing.F) {
	conn := pgtest.Start(f, pgtest.Options{}).Conn(f, postgres.Superuser)
	pgtest.Query(f, conn, `
		CREATE SCHEMA zoneproof;
		CREATE FUNCTION public.f(int) RETURNS int RETURN 1;
		CREATE VIEW public.v AS SELECT 1`)
	judge, err := inert.Load(f.Context(), conn)
	require.NoError(f, err)
	require.True(f, judge.Inert("SELECT f FROM t"))

	for _, sql := range []string{
		"SELECT f FROM t WHERE k = $1", "SELECT public.F (1)", `SELECT U&"\0066"(1)`, "SELECT $a$ $a$, f/**/(1)", `SELECT * FROM "v"`,
		"/* /* */ select */ VACUUM", "-- x\rSELECT 1 FROM t FOR SHARE", "SELECT'x'INTO u", "WITH x AS (DELETE FROM t) SELECT 1",
		"UPDATE t SET k = nextval('s')",
	} {
		f.Add(sql)
	}
	f.Fuzz(func(t *testing.T, sql string) {
		isInert, isTame := judge.Inert(sql), judge.Tame(sql)
		tree, err := pgquery.ParseToJSON(sql)
		if err != nil || strings.Contains(sql, "\x00") || strings.Count(tree, `{"stmt":`) != 1 {
			return // no backend would run it as one statement
		}
		if isInert || isTame {
			require.NotRegexp(t, callsOut, tree)
		}
		if isInert {
			require.True(t, isTame)
			require.Regexp(t, selects, tree)
			require.NotRegexp(t, touchesRows, tree)
		}
	})
}
