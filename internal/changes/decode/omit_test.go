package decode_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/postgres/pgtest"
)

// unguarded stores what release 0.1.0 could, past the guards.
func (s *shard) unguarded(sql string) {
	pgtest.Query(s.t, s.node, "BEGIN; SET LOCAL session_replication_role = replica; "+sql+"; COMMIT")
}

func TestNoStatementStoresARowWithNoText(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE DOMAIN d AS int2vector"), ddl("CREATE TYPE pair AS (v oidvector)"), ddl("CREATE TABLE v (o oidvector, i int2vector)"),
		ddl("CREATE TABLE a (o oidvector[])"), ddl("CREATE TABLE u (d d)"), ddl("CREATE TABLE p (p pair STORAGE PLAIN)"),
		ddl("CREATE TABLE n (k int)"), "INSERT INTO n VALUES (1)", "INSERT INTO v VALUES ('1 2', '')")
	for _, step := range []any{
		"INSERT INTO v (o) VALUES (array[]::oidvector)",
		"UPDATE v SET i = array[]::int2vector",
		"INSERT INTO a VALUES (ARRAY[array[]::oidvector]::oidvector[])",
		"INSERT INTO u VALUES (array[]::int2vector)",
		"INSERT INTO p VALUES (ROW(array[]::oidvector))",
		ddl("ALTER TABLE n ADD o oidvector DEFAULT array[]::oidvector"),
		ddl("ALTER TABLE n ALTER k TYPE oidvector USING array[]::oidvector"),
		ddl("CREATE TABLE made AS SELECT array[]::oidvector AS o"),
	} {
		err := s.try(step)
		require.Equal(t, "42804", pgsql.State(err), "%s: %v", step, err)
	}
	require.Equal(t, "54000", pgsql.State(s.try(ddl("CREATE TABLE made AS SELECT "+swollenArray))))
}

func TestNoChangeOfATypeMakesAStoredRowOversized(t *testing.T) {
	s := startShard(t)
	long := strings.Repeat("x", 63)
	s.commit(ddl("CREATE TYPE mood AS ENUM ('a')"), ddl("CREATE TYPE moods AS RANGE (subtype = mood)"), ddl("CREATE TABLE r (v moods)"),
		ddl("CREATE TABLE t (v mood[])"), "INSERT INTO t VALUES (array_fill('a'::mood, ARRAY[2200000]))", "INSERT INTO r VALUES ('[a,a]')")
	require.Equal(t, "54000", pgsql.State(s.try(ddl("ALTER TYPE mood RENAME VALUE 'a' TO '"+long+"'"))))
	require.Equal(t, []string{"schema public.r changed", "schema public.t changed"}, brief(s.commit(ddl("ALTER TYPE mood RENAME VALUE 'a' TO 'bb'"))))
	require.Equal(t, []string{"schema public.r", "schema public.t"}, brief(s.commit(ddl("ALTER TYPE mood ADD VALUE 'c'"))))
}

func TestARowThatIsTooLargeOnlyAsJSON(t *testing.T) {
	s := startShard(t)
	// Each element takes 3 bytes as text, and 375 as JSON.
	s.commit(ddl(`CREATE TYPE wide AS ("`+strings.Repeat("\x01", 61)+`" int)`), ddl("CREATE TABLE t (k int PRIMARY KEY, v wide[])"))
	require.Equal(t, "54000", pgsql.State(s.try("INSERT INTO t VALUES (1, array_fill(ROW(NULL)::wide, ARRAY[1400000]))")))

	s.unguarded("INSERT INTO public.t VALUES (1, array_fill(ROW(NULL)::public.wide, ARRAY[3000000])), (2, NULL)")
	require.Equal(t, []string{"schema public.t omitted", `insert public.t {"k":2} {"k":2,"v":null}`, `delete public.t {"k":1} null`},
		brief(s.commit("DELETE FROM t WHERE k = 1")))
}

func TestARowWithNoTextHoldsUpNothing(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TABLE t (k int PRIMARY KEY, v oidvector)"), ddl("CREATE TABLE big (v numeric[])"))
	s.unguarded("INSERT INTO public.t VALUES (1, ''), (2, array[]::oidvector), (3, '')")
	lines := s.commit("INSERT INTO t VALUES (4)")
	require.Equal(t, []string{
		`insert public.t {"k":1} {"k":1,"v":[]}`, "schema public.t omitted", "schema public.big omitted", `insert public.t {"k":4} {"k":4,"v":null}`,
	}, brief(lines))
	require.True(t, lines[1].Definition.RowsChanged && lines[2].Last)
	_, _, err := s.snapshot()
	require.ErrorIs(t, err, changes.ErrRefused)

	// What the rest of the transaction defined is not lost.
	require.Equal(t, []string{"schema public.big dropped", "schema public.later", "schema public.t omitted", "schema public.later omitted"},
		brief(s.commit("DELETE FROM t", ddl("DROP TABLE big"), "SAVEPOINT s", ddl("CREATE TABLE later (k int)")))[1:])
	require.Equal(t, []string{`insert public.later {"k":1} {"k":1}`}, brief(s.commit("INSERT INTO later VALUES (1)")))

	blocks := s.decode(s.origin, s.flushed())
	for _, block := range blocks {
		require.Equal(t, string(changes.Batch{Text: text(blocks)}.After(block.Tip().Through).Text), string(text(s.decode(block.Tip(), s.flushed()))))
	}
}

func TestARowPastPostgreSQLsOwnLimitHoldsUpNothing(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TABLE t (v numeric[])"))
	s.unguarded("INSERT INTO public.t VALUES (array_fill(1e131071, ARRAY[9000]))")
	require.Equal(t, []string{"schema public.t omitted", `insert public.t {"v":null} {"v":null}`}, brief(s.commit("INSERT INTO t VALUES (NULL)")))
}

func TestADeeplyNestedDefaultHoldsUpNothing(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TABLE t (k int)"), "INSERT INTO t VALUES (1)")
	require.Equal(t, []string{"schema public.t changed"},
		brief(s.commit(ddl("ALTER TABLE t ADD v json DEFAULT (repeat('[', 10001) || repeat(']', 10001))::json"))))
}
