package decode_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/postgres/pgtest"
)

// samples are values of each type. Every type is also tested as an array, and inside a composite.
var samples = [][]string{
	{"boolean", "true", "false"},
	{"smallint", "-32768"},
	{"integer", "0"},
	{"bigint", "9223372036854775807"},
	{"real", "1.5", "1e30", "-1.25e-7", "NaN", "-0", "1.234567e6"},
	{"double precision", "0.1", "1e308", "1.2345678901234567e15", "5e-324", "Infinity", "-Infinity"},
	{"numeric", "1.500", "-0.000001", "1e40", "NaN", "Infinity"},
	{"money", "12.5"},
	{"oid", "7"},
	{"text", "", "NULL", "null", `a "quoted", \back\ {brace} (paren)`, "line\nbreak\ttab\r\b\f\v\x01\x1f\x7f", "héllo 世界 🎟", " ", `\N`},
	{"character(4)", "a"},
	{`"char"`, "x"},
	{"name", "some name"},
	{"bytea", `\x00ff`, ""},
	{"uuid", "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11"},
	{"date", "2020-02-29", "0044-03-15 BC", "infinity", "12345-01-01"},
	{"time", "23:59:59.5"},
	{"timetz", "01:02:03+05:30"},
	{"timestamp", "2020-01-02 03:04:05.678", "0001-01-01 00:00 BC", "-infinity"},
	{"timestamptz", "2020-01-02 03:04:05+05:45", "0100-01-01 00:00+00 BC", "infinity"},
	{"interval", "1 year -2 days 03:04:05.6"},
	{"json", "{\"a\":\n [1, \"x\\n\", null], \"a\": 2}", "null", `"s"`},
	{"jsonb", `{"b": {"c": [1.50, true]}, "é": ""}`, "null", "[]"},
	{"jsonpath", "$.a[*] ? (@ > 1)"},
	{"xml", "<a>b</a>"},
	{"inet", "10.0.0.1/8"},
	{"macaddr", "08:00:2b:01:02:03"},
	{"bit varying", "0101"},
	{"point", "(1,2)"},
	{"box", "((0,0),(1,1))"},
	{"int4range", "[1,5)", "empty"},
	{"tstzmultirange", "{[2020-01-01,2020-02-01)}"},
	{"tsvector", "a fat cat"},
	{"int2vector", "1 2", ""},
	{"mood", "so so"},
	{"positive", "5"},
	{"moments", `{"2020-01-01 00:00+00",NULL}`},
	{"pair", `(1,"a ""b"" \\c","{{1,2},{3,NULL}}")`, "(,,)", `(,"","[5:6]={1,2}")`, "(,,{})"},
	{"nothing", "()"},
	{"hstore", `a=>1, "b \"c\""=>NULL, d=>"NULL"`, ""},
}

func TestRowsAreAsToJSONBGivesThem(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE EXTENSION hstore"), ddl("CREATE TYPE mood AS ENUM ('so so')"),
		ddl("CREATE DOMAIN positive AS integer CHECK (VALUE > 0)"), ddl("CREATE DOMAIN moments AS timestamptz[]"),
		ddl("CREATE TYPE nothing AS ()"), ddl("CREATE TYPE pair AS (n positive, gone int, t text, grid int[])"),
		ddl("ALTER TYPE pair DROP ATTRIBUTE gone"))
	var plain, nested []string
	for i, sample := range samples {
		plain = append(plain, fmt.Sprintf("c%d %s, a%[1]d %[2]s[]", i, sample[0]))
		nested = append(nested, fmt.Sprintf("c%d, a%[1]d", i))
	}
	s.commit(ddl("CREATE TYPE whole AS ("+strings.Join(plain, ", ")+")"),
		ddl(`CREATE TABLE t (id serial PRIMARY KEY, "twice ""é""" int GENERATED ALWAYS AS (2 * id) STORED, w whole, ws whole[], `+
			strings.Join(plain, ", ")+")"))
	var steps []any
	for i, sample := range samples {
		for _, value := range sample[1:] {
			steps = append(steps, fmt.Sprintf("INSERT INTO t (c%d, a%[1]d) SELECT v, array_append(array_append(NULL, v), NULL) FROM CAST($v$%s$v$ AS %s) v", i, value, sample[0]))
		}
	}
	rows := len(steps)
	lines := s.commit(append(steps, "UPDATE t SET w = ROW("+strings.Join(nested, ", ")+")", "UPDATE t SET ws = ARRAY[w, NULL]")...)
	snapshot, _, err := s.snapshot()
	require.NoError(t, err)

	stored := pgtest.Query(t, s.client, "SELECT to_jsonb(t) FROM t")
	require.Len(t, stored, rows)
	for _, got := range [][]changes.Change{lines[2*rows:], snapshot[1:]} {
		require.Len(t, got, rows)
		byID := map[any]any{}
		for _, line := range got {
			byID[exact(t, line.Key).(map[string]any)["id"]] = exact(t, line.After)
		}
		for _, row := range stored {
			want := exact(t, []byte(row[0])).(map[string]any)
			require.Equal(t, want, byID[want["id"]])
		}
	}
}

func TestUsersCodeNeverRunsWithPrivilege(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TYPE mood AS ENUM ('fine')"),
		ddl(`CREATE FUNCTION trap(mood) RETURNS json IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
			IF current_user <> 'app' THEN RAISE 'ran as %', current_user; END IF; RETURN '1'; END $$`),
		ddl("CREATE CAST (mood AS json) WITH FUNCTION trap"),
		ddl("CREATE TABLE t (id int PRIMARY KEY)"), ddl("CREATE INDEX ON t ((id || trap('fine')::text))"))
	require.Equal(t, []string{`insert public.t {"id":1} {"id":1}`, "schema public.t changed", `insert public.t {"id":2} {"id":2,"m":"fine"}`},
		brief(s.commit("INSERT INTO t VALUES (1)", ddl("ALTER TABLE t ADD m mood DEFAULT 'fine'"), "INSERT INTO t VALUES (2)")))
	rows, _, err := s.snapshot()
	require.NoError(t, err)
	require.Len(t, rows, 3)

	s.commit(ddl("ALTER TABLE t ADD g int GENERATED ALWAYS AS (id) STORED"))
	_, _, err = s.snapshot()
	require.ErrorIs(t, err, changes.ErrRefused)

	s.commit(ddl("DROP INDEX t_expr_idx"), ddl("CREATE TABLE hashed (k text) PARTITION BY HASH ((k || trap('fine')::text))"),
		ddl("CREATE INDEX ON t (id) WHERE satisfies_hash_partition('hashed'::regclass, 1, 0, ''::text)"))
	_, _, err = s.snapshot()
	require.ErrorContains(t, err, "drop one of the two")
}
