package decode_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/postgres/pgtest"
)

// mirror is a consumer's copy of one table, by its column k. Like a table with a
// primary key, it takes no second row at a key.
type mirror map[any]any

func (m mirror) apply(t *testing.T, lines []changes.Change) {
	t.Helper()
	for _, line := range lines {
		if line.Op == changes.Truncate {
			clear(m)
		}
		if line.Op == changes.Update || line.Op == changes.Delete {
			key := exact(t, line.Key).(map[string]any)["k"]
			require.NotNil(t, m[key], "no row at %s", line.Key)
			delete(m, key)
		}
		if line.Op == changes.Update || line.Op == changes.Insert {
			row := exact(t, line.After).(map[string]any)
			require.Nil(t, m[row["k"]], "a second row at the key of %s", line.After)
			m[row["k"]] = row
		}
	}
}

func (s *shard) stored(table string) mirror {
	m := mirror{}
	for _, text := range pgtest.Query(s.t, s.client, "SELECT to_jsonb(t) FROM "+table+" t") {
		row := exact(s.t, []byte(text[0])).(map[string]any)
		m[row["k"]] = row
	}
	return m
}

func TestRowsTradeADeferrableKey(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TABLE d (k int PRIMARY KEY DEFERRABLE, v text)"), "INSERT INTO d VALUES (1, 'a'), (2, 'b')")
	require.Equal(t, []string{
		`delete public.d {"k":1} null`, `delete public.d {"k":2} null`,
		`insert public.d {"k":2} {"k":2,"v":"a"}`, `insert public.d {"k":1} {"k":1,"v":"b"}`,
	}, brief(s.commit("UPDATE d SET k = 3 - k")))
	require.Equal(t, []string{`update public.d {"k":1} {"k":1,"v":"c"}`}, brief(s.commit("UPDATE d SET v = 'c' WHERE k = 1")))

	// Keys may clash across a rename, but not across other DDL.
	lines := s.commit("SET CONSTRAINTS ALL DEFERRED", "INSERT INTO d VALUES (1, 'new')", ddl("ALTER TABLE d RENAME TO e"),
		"DELETE FROM e WHERE v = 'c'", "SET CONSTRAINTS ALL IMMEDIATE", ddl("ALTER TABLE e DROP CONSTRAINT d_pkey"))
	require.Equal(t, []string{
		"schema public.e from public.d", `delete public.e {"k":1} null`, `insert public.e {"k":1} {"k":1,"v":"new"}`, "schema public.e",
	}, brief(lines))
	require.True(t, lines[3].Last)
}

func TestACopyFollowsAnyUseOfADeferrableKey(t *testing.T) {
	s := startShard(t)
	copied, random := mirror{}, rand.New(rand.NewPCG(1, 2))
	s.commit(ddl("CREATE TABLE d (k int PRIMARY KEY INITIALLY DEFERRED, v text) PARTITION BY RANGE (k)"),
		ddl("CREATE TABLE low PARTITION OF d FOR VALUES FROM (0) TO (3)"), ddl("CREATE TABLE high PARTITION OF d DEFAULT"))
	for range 40 {
		var steps []any
		for range random.IntN(10) {
			k, other, v := random.IntN(6), random.IntN(6), random.IntN(3)
			steps = append(steps, []string{
				fmt.Sprintf("INSERT INTO d VALUES (%d, %d)", k, v),
				fmt.Sprintf("UPDATE d SET k = (k + %d) %% 6", k),
				fmt.Sprintf("UPDATE d SET k = %d WHERE k = %d", other, k),
				fmt.Sprintf("UPDATE d SET v = %d WHERE k = %d", v, k),
				fmt.Sprintf("DELETE FROM d WHERE k = %d AND v = '%d'", k, v),
			}[random.IntN(5)])
		}
		survivor := []string{"<", ">"}[random.IntN(2)]
		copied.apply(t, s.commit(append(steps, "DELETE FROM d a USING d b WHERE a.k = b.k AND a.ctid "+survivor+" b.ctid")...))
		require.Equal(t, s.stored("d"), copied, "after %q", steps)
	}

	// These rows don't stay in memory, and their lines take many blocks.
	from := s.tip
	copied.apply(t, s.commit("INSERT INTO d VALUES (9)", "SET CONSTRAINTS ALL IMMEDIATE", ddl("TRUNCATE d"),
		"INSERT INTO d SELECT g, repeat('x', 500) || g FROM generate_series(1, 3000) g"))
	copied.apply(t, s.commit("UPDATE d SET k = k + 1", "UPDATE d SET k = 3002 - k"))
	require.Equal(t, s.stored("d"), copied)
	blocks := s.decode(from, s.flushed())
	whole := changes.Batch{Text: text(blocks)}
	for i := 0; i < len(blocks); i += 10 {
		require.Equal(t, string(whole.After(blocks[i].Tip().Through).Text), string(text(s.decode(blocks[i].Tip(), s.flushed()))))
	}
}

func TestTablesTradeNames(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TABLE a (k int)"), ddl("CREATE TABLE b (k int)"))
	lines := s.commit(ddl("DO $$ BEGIN ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a; ALTER TABLE c RENAME TO b; END $$"))
	require.True(t, lines[0].Definition.RowsChanged)
	require.Equal(t, []string{"schema public.a dropped", "schema public.a from public.b"},
		brief(s.commit(ddl("DO $$ BEGIN DROP TABLE a; ALTER TABLE b RENAME TO a; END $$"))))
}
