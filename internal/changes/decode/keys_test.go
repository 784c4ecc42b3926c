package decode_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/pgsql"
)

func TestAKeyCountsOnlyOnceItBindsEveryPartition(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TABLE p (k int NOT NULL, v int) PARTITION BY RANGE (k)"), ddl("CREATE TABLE middle PARTITION OF p DEFAULT PARTITION BY RANGE (k)"),
		ddl("CREATE TABLE leaf PARTITION OF middle DEFAULT"), ddl("ALTER TABLE ONLY p ADD PRIMARY KEY (k)"),
		ddl("ALTER TABLE ONLY middle ADD PRIMARY KEY (k)"), ddl("ALTER INDEX p_pkey ATTACH PARTITION middle_pkey"))
	require.Equal(t, []string{`insert public.p {"k":1,"v":1} {"k":1,"v":1}`}, brief(s.commit("INSERT INTO p VALUES (1, 1)")))
	s.commit(ddl("ALTER TABLE leaf ADD PRIMARY KEY (k)"))
	require.Equal(t, []string{"schema public.p", `delete public.p {"k":1} null`},
		brief(s.commit(ddl("ALTER INDEX middle_pkey ATTACH PARTITION leaf_pkey"), "DELETE FROM p")))
}

func TestAKeyIsSpelledAsToJSONBGivesIt(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TYPE pair AS (a int[], j jsonb)"), ddl("CREATE TABLE a (k int[] PRIMARY KEY)"), ddl("CREATE TABLE c (k pair PRIMARY KEY)"))
	require.Equal(t, []string{
		`insert public.a {"k":[1]} {"k":[1]}`,
		`insert public.c {"k":{"a":[1],"j":null}} {"k":{"a":[1],"j":null}}`,
		`delete public.a {"k":[1]} null`,
	}, brief(s.commit("INSERT INTO a VALUES ('{1}')", "INSERT INTO c VALUES ('({1},)')", "DELETE FROM a")))
}

func TestNoTwoKeysReadTheSame(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TYPE pair AS (a int[], j jsonb)"), ddl("CREATE DOMAIN list AS int[]"), ddl("CREATE TABLE c (k pair PRIMARY KEY)"),
		ddl("CREATE TABLE a (n int, old list, note text, PRIMARY KEY (n, old)) PARTITION BY RANGE (n)"), ddl("CREATE TABLE leaf PARTITION OF a DEFAULT"),
		ddl("ALTER TABLE a RENAME old TO k"), ddl("CREATE TABLE j (k jsonb[] PRIMARY KEY)"), ddl("CREATE TABLE p (k int[] STORAGE PLAIN PRIMARY KEY)"))
	require.Len(t, s.commit("INSERT INTO a VALUES (1, '{1}', '[0:0]={1}'), (1, '{}', ''), (1, '{{1,NULL}}', '[0:0]={1}')",
		`INSERT INTO c VALUES ('({1},)'), ('(,)'), (ROW('{1}', '[null]'))`, `INSERT INTO j VALUES (ARRAY['"a"', '{"a": null}', NULL]::jsonb[])`), 7)
	for _, sql := range []string{
		"INSERT INTO a VALUES (1, '[0:0]={1}')", "UPDATE a SET k[0] = 1 WHERE k = '{1}'", "INSERT INTO p VALUES ('[2:2]={1}')",
		"INSERT INTO c VALUES ('({1},null)')", "INSERT INTO c VALUES (ROW('[0:0]={1}', NULL))",
		"INSERT INTO j VALUES (ARRAY['null'::jsonb])", "INSERT INTO j VALUES (ARRAY['[1]'::jsonb])", "INSERT INTO j VALUES (ARRAY['[1]', '[1, 2]']::jsonb[])",
	} {
		err := s.run(sql)
		require.ErrorContains(t, err, "has no exact form", sql)
		require.Equal(t, "0A000", pgsql.State(err))
	}
}

func TestRowsFromBeforeTheirKeyReadApart(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TABLE a (k int[])"), "INSERT INTO a VALUES ('{1}'), ('[0:0]={1}')")
	s.commit(ddl("ALTER TABLE a ADD PRIMARY KEY (k)"))
	lines := brief(s.commit("DELETE FROM a"))
	require.Len(t, lines, 2)
	var err error
	if lines[0] == lines[1] {
		err = errors.New("both rows read " + lines[0])
	}
	knownbug.Expect(t, "two-rows-share-a-key", err, `both rows read delete public.a {"k":[1]}`)
}
