package decode_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const longValue = "(SELECT string_agg(md5(g::text), '') FROM generate_series(1, 500) g)"

// tangle has the index of table notes run a statement.
func (s *shard) tangle(statement string) {
	s.commit(ddl("CREATE TABLE bare (k int)"), ddl("CREATE TABLE wide (k int, v text)"), ddl("CREATE TABLE notes (k int PRIMARY KEY, v text)"),
		ddl("CREATE FUNCTION write() RETURNS int LANGUAGE plpgsql AS $$ BEGIN "+statement+"; RETURN 1; END $$"),
		ddl("CREATE FUNCTION rank(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN public.write(); END $$"),
		ddl("CREATE INDEX ON notes (rank(k))"), "INSERT INTO wide VALUES (0)")
}

func TestAWriteInsideAnUpsertHoldsUpNothing(t *testing.T) {
	for _, statement := range []string{"INSERT INTO public.bare VALUES (1)", "INSERT INTO public.wide VALUES (1)", "DELETE FROM public.wide"} {
		t.Run(statement, func(t *testing.T) {
			s := startShard(t)
			s.tangle(statement)
			require.NoError(t, s.try("INSERT INTO bare VALUES (2)"))
			s.flushed()
			require.NoError(t, s.try("INSERT INTO notes VALUES (1, "+longValue+") ON CONFLICT DO NOTHING", ddl("CREATE TABLE later (k int)")))
			lines := brief(s.commit("INSERT INTO later VALUES (3)"))
			require.Equal(t, `insert public.bare {"k":2} {"k":2}`, lines[0])
			require.Equal(t, []string{
				"schema public.later", "schema public.bare omitted", "schema public.wide omitted", "schema public.notes omitted", "schema public.later omitted",
				`insert public.later {"k":3} {"k":3}`,
			}, lines[len(lines)-6:])
		})
	}
}

func TestOnlyATangledDeleteIsPassedOver(t *testing.T) {
	s := startShard(t)
	s.tangle("BEGIN DELETE FROM public.wide; INSERT INTO public.bare VALUES (1); EXCEPTION WHEN OTHERS THEN RAISE; END")
	upsert := func(key string) string {
		return "INSERT INTO notes VALUES (" + key + ", " + longValue + ") ON CONFLICT DO NOTHING"
	}
	require.NoError(t, s.try("INSERT INTO wide VALUES (1) ON CONFLICT DO NOTHING", "SAVEPOINT s", upsert("1"), "ROLLBACK TO s", "DELETE FROM wide"))
	require.NoError(t, s.try(upsert("2"))) // which finds nothing to delete
	require.NoError(t, s.try("INSERT INTO wide VALUES (2)"))
	require.NoError(t, s.try(upsert("3")))
	omitted := []string{"schema public.bare omitted", "schema public.wide omitted", "schema public.notes omitted"}
	require.Equal(t, slices.Concat([]string{
		`insert public.wide {"k":1,"v":null} {"k":1,"v":null}`, `delete public.wide {"k":0,"v":null} null`, `delete public.wide {"k":1,"v":null} null`,
	}, omitted, []string{`insert public.wide {"k":2,"v":null} {"k":2,"v":null}`}, omitted), brief(s.read()))
}
