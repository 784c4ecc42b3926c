package plan

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"zoneproof/internal/catalog"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/sql/parser"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/topology"
)

func TestSplit(t *testing.T) {
	const function = "CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT 1; SELECT CASE WHEN true THEN 2 END; END"
	for sql, want := range map[string][]string{
		" ;; /* ; */ ":                      nil,
		"SELECT 'é;'; ;SELECT $a$;$a$ -- ;": {"0 SELECT 'é;'", "14 SELECT $a$;$a$ -- ;"},
		function + ";;BEGIN;":               {"0 " + function, "94 BEGIN"},
		function:                            {"0 " + function},
	} {
		statements, err := New(1<<20).Split(nil, sql)
		require.NoError(t, err)
		var got []string
		for _, s := range statements {
			got = append(got, fmt.Sprint(s.Offset, " ", s.SQL))
		}
		assert.Equal(t, want, got)
	}
}

func planOf(t *testing.T, p *Planner, scope Scope, sql string) *Plan {
	t.Helper()
	statements, err := p.Split(nil, sql)
	require.NoError(t, err)
	plan, err := p.Plan(scope, &statements[0])
	require.NoError(t, err)
	return plan
}

func TestOnlyQueriesShareTheirShape(t *testing.T) {
	p := New(1 << 20)
	first := planOf(t, p, testScope, "UPDATE t SET v = 'a' WHERE k = 1")
	assert.Same(t, first, planOf(t, p, testScope, "UPDATE t SET v = 'b''c' WHERE k = 22"))
	assert.Same(t, first, planOf(t, p, testScope, "UPDATE t SET v = '"+strings.Repeat("b", 1<<20)+"' WHERE k = 3"))
	assert.NotSame(t, first, planOf(t, p, Scope{Catalog: &catalog.Catalog{}}, "UPDATE t SET v = 'a' WHERE k = 1"))
	for _, value := range []string{"x", "y"} {
		assert.Equal(t, value, planOf(t, p, testScope, "SET a.b = '"+value+"'").Value)
		assert.Equal(t, value, planOf(t, p, testScope, "SELECT set_config('a.b', '"+value+"', false)").Value)
	}
	mixed := withKeys("SELECT count(*) FROM t WHERE k IN (K1, E'L1')")
	planOf(t, p, testScope, mixed)
	assert.Equal(t, "1", describe(routeExtended(p, mixed, Params{})))
}

func TestCacheStaysBoundedUnderConcurrentUse(t *testing.T) {
	const limit = 32 << 10
	p := New(limit)
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for i := range int64(300) {
				route, err := routeSimple(p, testScope, four, fmt.Sprintf("SELECT c%d FROM t WHERE k = %d; SELECT 1", i%100, i))
				assert.NoError(t, err)
				assert.Equal(t, topology.HashInteger(i), route.Hash)
			}
		})
	}
	group.Wait()
	assert.InDelta(t, limit-entryBytes, p.cache.bytes, entryBytes)
}

// nestings make a statement that is n repetitions deep.
var nestings = [][4]string{
	{"SELECT ", "(", "1", ")"},
	{"SELECT ", "(SELECT ", "1", ")"},
	{"SELECT ", "(SELECT ORDER BY a OR b AND c = ", "1", ")"},
	{"SELECT ", "f() OVER (ORDER BY a OR b AND c = ", "1", ")"},
	{"SELECT ", "f(1, ", "1", ")"},
	{"SELECT ", "ARRAY[", "1", "]"},
	{"SELECT ", "NOT a = ", "1", ""},
	{"SELECT ", "+-", "a", ""},
	{"SELECT ", "CASE WHEN a OR b AND c = ", "1", " THEN 1 END"},
	{"SELECT ", "(a OR b AND c = ", "1", ")"},
	{"SELECT ", "", "1", " + 1"},
	{"SELECT ", "", "1", "::int"},
	{"SELECT ", "", "1", " IS NULL = 1"},
	{"SELECT ", "", "1", " = ANY (a)"},
	{"SELECT ", "", "1", " IN (1)"},
	{"SELECT ", "", "1", " COLLATE c"},
	{"SELECT ", "", "1", " AT LOCAL"},
	{"SELECT ", "", "1", " UNION SELECT 1, 2"},
	{"SELECT FROM ", "", "x", " CROSS JOIN x"},
	{"SELECT FROM ", "x JOIN ", "x", " ON true"},
	{"", "WITH c AS (", "SELECT", ") SELECT"},
	{"", "CREATE FUNCTION f() BEGIN ATOMIC SELECT 1, 2; ", "SELECT", "; END"},
}

func TestDeepStatementsAreRefusedBeforeTheParserSeesThem(t *testing.T) {
	for _, parts := range nestings {
		nested := func(n int) error {
			_, err := New(0).Prepare(testScope, parts[0]+strings.Repeat(parts[1], n)+parts[2]+strings.Repeat(parts[3], n))
			return err
		}
		assert.NoError(t, nested(parser.MaxDepth/3), parts)
		if err := nested(parser.MaxDepth - 2); err != nil {
			assert.Equal(t, parser.ErrTooDeep, err, parts)
		}
		assert.Equal(t, parser.ErrTooDeep, nested(50_000), parts)
	}
}

func TestSizeLimits(t *testing.T) {
	const n = 20_000
	for sql, want := range map[string]string{
		"SELECT '" + strings.Repeat("x", parser.MaxBytes) + "'":                                               sqlerr.CodeTooLarge,
		"SELECT 1" + strings.Repeat(",1", parser.MaxTokens/2):                                                 sqlerr.CodeTooLarge,
		strings.Repeat("UPDATE x SET (a, b) = (WITH c AS (", 40) + "SELECT" + strings.Repeat(") SELECT)", 40): sqlerr.CodeTooLarge,
		strings.Repeat("SELECT *, * FROM (", 40) + "TABLE t" + strings.Repeat(") s", 40):                      sqlerr.CodeTooComplex,
		"SELECT 1" + strings.Repeat("/**/", n):                                                                sqlerr.CodeTooComplex,
		"SELECT 1" + strings.Repeat("/**/ --\n", parser.MaxTokens):                                            "any",
		"INSERT INTO t VALUES (K1, -1, 'a'::text)" + strings.Repeat(", (K1, -1, 'a'::text)", n):               "1",
		"SELECT count(*) FROM t WHERE k = K1" + strings.Repeat(" OR k = L1 AND id = 2", n):                    "1",
	} {
		assert.Equal(t, want, describe(routeSimple(New(0), testScope, four, withKeys(sql))), sql[:40])
	}
}

// commentInString matches a comment between the pieces of a string. PostgreSQL
// joins them; pg_query's scanner doesn't, so its parser stops there.
var commentInString = regexp.MustCompile(`'[\s\v]*--.*[\r\n]`)

// checkLexer compares the literals and semicolons with those of PostgreSQL's scanner.
func checkLexer(t require.TestingT, sql string) {
	var got, want []string
	mine := map[int32]bool{}
	if _, err := parser.CheckLimits(sql, func(tok lexer.Token, _ int) {
		if tok.Kind == lexer.Integer || tok.Kind == lexer.Decimal || tok.Kind == lexer.String || sql[tok.Start] == ';' {
			got, mine[int32(tok.Start)] = append(got, fmt.Sprint(tok.Start, tok.End)), true
		}
	}); err != nil {
		return
	}
	scanned, err := pg.Scan(sql)
	if err != nil || commentInString.MatchString(sql) {
		return
	}
	for _, tok := range scanned.GetTokens() {
		literal := tok.GetToken() == pg.Token_ICONST || tok.GetToken() == pg.Token_FCONST || tok.GetToken() == pg.Token_SCONST
		if tok.GetToken() == pg.Token_ASCII_59 || (literal && mine[tok.GetStart()]) {
			want = append(want, fmt.Sprint(tok.GetStart(), tok.GetEnd()))
		}
	}
	require.Equal(t, want, got, "%q", sql)
}

func TestLexerAgreesWithPostgreSQL(t *testing.T) {
	pieces := []string{
		"'", "''", "'a'", `"`, `"a"`, `\`, "$", "$$", "$a$", "$1", "e", "E", "b", "x", "n", "u&", "é", "_", "0", "1", "0x",
		".", "+", "-", "--", "/*", "*/", "*", "/", ":", "=", ";", ";", " ", " ", "\n", "\r", "\v",
	}
	rapid.Check(t, func(t *rapid.T) {
		for range 300 {
			checkLexer(t, strings.Join(rapid.SliceOfN(rapid.SampledFrom(pieces), 3, 12).Draw(t, "pieces"), ""))
		}
	})
}

func FuzzPlanner(f *testing.F) {
	for _, statements := range routes {
		for _, sql := range lines(withKeys(statements)) {
			f.Add(sql)
		}
	}
	p := New(1 << 20)
	f.Fuzz(func(t *testing.T, sql string) {
		checkLexer(t, sql)
		if statements, _ := p.Split(nil, sql); len(statements) == 1 {
			want := describe(routeExtended(New(0), sql, Params{}))
			require.Equal(t, want, describe(routeSimple(p, testScope, four, sql)))
		}
	})
}

func FuzzParameters(f *testing.F) {
	f.Add([]byte(`{1,"2"}`), int16(0))
	f.Add([]byte("\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x14\x00\x00\x00\x01\x00\x00\x00\x01\x00\x00\x00\x09"), int16(1))
	p := New(1 << 20)
	f.Fuzz(func(t *testing.T, value []byte, format int16) {
		params := Params{Values: [][]byte{value}, Formats: []int16{format}, OIDs: []uint32{pgtype.Int8ArrayOID}}
		_, err := routeExtended(p, "SELECT * FROM t WHERE k = ANY ($1)", params)
		require.NoError(t, err)
	})
}

const benchmarkSQL = "UPDATE t SET v = v + 1 WHERE k = %s AND id = 12 RETURNING v"

func BenchmarkBind(b *testing.B) {
	p, sql := New(1<<20), fmt.Sprintf(benchmarkSQL, "$1")
	params := Params{Values: [][]byte{make([]byte, 8)}, Formats: []int16{1}, OIDs: []uint32{pgtype.Int8OID}}
	for b.Loop() {
		if _, err := routeExtended(p, sql, params); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkSimple(b *testing.B) {
	for name, cacheBytes := range map[string]int{"cached": 1 << 20, "uncached": 0} {
		b.Run(name, func(b *testing.B) {
			p, sql := New(cacheBytes), fmt.Sprintf(benchmarkSQL, "123456")
			for b.Loop() {
				if _, err := routeSimple(p, testScope, four, sql); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
