package inert_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/serve/inert"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
)

func TestJudge(t *testing.T) {
	conn := pgtest.Start(t, pgtest.Options{}).Conn(t, postgres.Superuser)
	long := strings.Repeat("f", 63)
	pgtest.Query(t, conn, `
		CREATE SCHEMA zoneproof;
		CREATE TABLE public.t (k serial PRIMARY KEY, holds text CHECK (holds <> ''));
		CREATE TABLE public.guarded (k int); ALTER TABLE public.guarded ENABLE ROW LEVEL SECURITY;
		CREATE VIEW public."My View" AS SELECT 1;
		CREATE DOMAIN public.positive AS int CHECK (abs(VALUE) = VALUE);
		CREATE FUNCTION public.holds(public.t) RETURNS int IMMUTABLE PARALLEL SAFE RETURN 1;
		CREATE FUNCTION public.f(int) RETURNS int IMMUTABLE PARALLEL SAFE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
		CREATE FUNCTION public.a$b() RETURNS int RETURN 1;
		CREATE FUNCTION public.`+long+`() RETURNS int RETURN 1;
		CREATE AGGREGATE public.total(int) (SFUNC = int4pl, STYPE = int, PARALLEL = SAFE);
		CREATE FUNCTION public.audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
		CREATE TRIGGER audit BEFORE INSERT ON public.t FOR EACH ROW EXECUTE FUNCTION public.audit();
		ALTER TABLE public.t ADD c int DEFAULT public.f(1)`)
	judge, err := inert.Load(t.Context(), conn)
	require.NoError(t, err)

	for _, sql := range []string{
		"SELECT holds FROM t WHERE k = $1",
		"select count(*), max(k), now(), lower('X') from t",
		"-- name: Update\n/* delete */ WITH x AS (SELECT 1::positive) SELECT * FROM x",
	} {
		assert.True(t, judge.Inert(sql), sql)
	}
	for _, sql := range []string{
		"", "-- select", "/* select", "VACUUM", "/* select */ VACUUM", "/* /* */ select */ VACUUM", "/* /*/ select */ */ VACUUM",
		"-- x\rVACUUM\nselect", "EXPLAIN SELECT 1", "SELECT 1 INTO u", "SELECT 1 FROM t FOR KEY SHARE", "SELECT 1 FROM t FOR UPDATE",
		"WITH x AS (DELETE FROM t) SELECT 1",
		"SELECT NextVal('s')", "SELECT txid_current()", "SELECT set_config('a.b', '', false)", "SELECT setseed(0)",
		"SELECT table_to_xml('t', true, true, '')", "SELECT (1::bigint).pg_advisory_lock",
		"SELECT f(1)", `SELECT "f" (1)`, "SELECT f/**/(1)", "SELECT f -- x\n(1)", `SELECT U&"\0066"(1)`, "SELECT a$b()",
		"SELECT t.holds FROM t", `SELECT t . "holds" FROM t`, "SELECT t./**/holds FROM t", "SELECT " + long + "x()",
		"SELECT total(1)", "SELECT * FROM guarded", `SELECT * FROM "My View"`,
	} {
		assert.False(t, judge.Inert(sql), sql)
	}

	pgtest.Query(t, conn, `
		CREATE TABLE public.plain (k int PRIMARY KEY CHECK (abs(k) = k), at timestamptz DEFAULT now());
		CREATE TABLE public.numbered (k int GENERATED ALWAYS AS IDENTITY);
		CREATE TABLE public.counted (k serial);
		CREATE TABLE public.checked (k int CHECK (set_config('a.b', '', false) = ''));
		CREATE FUNCTION zoneproof.refuse_oversized() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE TABLE public.bounded (k text); CREATE TABLE public.mimic (k text);
		CREATE TRIGGER size AFTER INSERT ON public.bounded FOR EACH ROW WHEN (pg_column_size(new.*) > 1) EXECUTE FUNCTION zoneproof.refuse_oversized();
		CREATE TRIGGER size AFTER INSERT ON public.mimic FOR EACH ROW WHEN (set_config('a.b', '', false) = '') EXECUTE FUNCTION zoneproof.refuse_oversized();
		CREATE TABLE public.parent (k int PRIMARY KEY);
		ALTER TABLE public.t ADD FOREIGN KEY (k) REFERENCES public.parent ON DELETE CASCADE`)
	judge, err = inert.Load(t.Context(), conn)
	require.NoError(t, err)
	for sql, tame := range map[string]bool{
		"SELECT k FROM t": true, "INSERT INTO plain VALUES (1)": true, "WITH x AS (DELETE FROM plain) SELECT 1": true,
		"UPDATE plain SET k = f(k)": false, "INSERT INTO t DEFAULT VALUES": false, "INSERT INTO numbered DEFAULT VALUES": true,
		"INSERT INTO counted DEFAULT VALUES": true, "INSERT INTO checked VALUES (1)": false, "DELETE FROM parent": false,
		"INSERT INTO bounded VALUES ('')": true, "INSERT INTO mimic VALUES ('')": false,
		"DELETE FROM guarded": false, "SET a.b = 1": false, "DECLARE c CURSOR FOR SELECT 1": false, "": false,
	} {
		assert.Equal(t, tame, judge.Tame(sql), sql)
	}

	for _, ddl := range []string{
		"CREATE OPERATOR public.! (RIGHTARG = bigint, FUNCTION = pg_advisory_lock)",
		"CREATE OPERATOR public.! (RIGHTARG = int, FUNCTION = public.f)",
		"CREATE CAST (public.t AS int) WITH FUNCTION public.holds AS IMPLICIT",
		"ALTER DOMAIN public.positive ADD CHECK (set_config('a.b', '', false) = '')",
		"CREATE INDEX ON public.t (k) WHERE k > public.f(1)",
		"ALTER TABLE public.t ADD CHECK (k > public.f(1))",
		"CREATE STATISTICS public.s ON (k + public.f(1)) FROM public.t",
		"CREATE TABLE public.p (k int) PARTITION BY RANGE (public.f(k))",
		`CREATE VIEW public."?" AS SELECT 1`,
	} {
		pgtest.Query(t, conn, "BEGIN; "+ddl)
		judge, err := inert.Load(t.Context(), conn)
		require.NoError(t, err)
		assert.False(t, judge.Inert("SELECT 1"), ddl)
		pgtest.Query(t, conn, "ROLLBACK")
	}
}

// A step would not wait for a tame write, which would leave the row on a shard that has lost its new key.
func TestAForeignKeyThatSetsADefaultIsNotTame(t *testing.T) {
	conn := pgtest.Start(t, pgtest.Options{}).Conn(t, postgres.Superuser)
	pgtest.Query(t, conn, `CREATE SCHEMA zoneproof;
		CREATE TABLE public.sections (event int, id int, PRIMARY KEY (event, id));
		CREATE TABLE public.seats (event int DEFAULT 0, section int, FOREIGN KEY (event, section) REFERENCES public.sections ON DELETE SET DEFAULT)`)
	judge, err := inert.Load(t.Context(), conn)
	require.NoError(t, err)
	require.False(t, judge.Tame("DELETE FROM sections WHERE event = 7"))
}

func TestAConnectionsNextReadingSeesEachChangeOfAFunction(t *testing.T) {
	conn := pgtest.Start(t, pgtest.Options{}).Conn(t, postgres.Superuser)
	pgtest.Query(t, conn, "CREATE SCHEMA zoneproof")
	for _, step := range []struct {
		ddl   string
		inert bool
	}{
		{"CREATE FUNCTION public.other() RETURNS int RETURN 1", true},
		{"ALTER FUNCTION public.other RENAME TO mine", false},
		{"DROP FUNCTION public.mine", true},
		{"CREATE FUNCTION public.mine() RETURNS int RETURN 1", false},
	} {
		pgtest.Query(t, conn, step.ddl)
		judge, err := inert.Load(t.Context(), conn)
		require.NoError(t, err)
		assert.Equal(t, step.inert, judge.Inert("SELECT mine()"), step.ddl)
	}
}
