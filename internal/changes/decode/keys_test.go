package decode_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/postgres/pgtest"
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

func TestNoTwoKeysReadTheSame(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TYPE pair AS (a int[], j jsonb)"), ddl("CREATE DOMAIN documents AS jsonb[]"),
		ddl("CREATE TABLE a (k int[] PRIMARY KEY, v int[])"), ddl("CREATE TABLE c (k pair PRIMARY KEY)"), ddl("CREATE TABLE d (k documents PRIMARY KEY)"))
	inserts := []string{
		`insert public.a {"k":[1]} {"k":[1],"v":[1]}`,
		`insert public.a {"k":[[1]]} {"k":[[1]],"v":null}`,
		`insert public.a {"k":"[0:0]={1}"} {"k":"[0:0]={1}","v":null}`,
		`insert public.c {"k":{"a":[1],"j":null}} {"k":{"a":[1],"j":null}}`,
		`insert public.c {"k":"({1},null)"} {"k":"({1},null)"}`,
		`insert public.c {"k":"([0:0]={1},)"} {"k":"([0:0]={1},)"}`,
		`insert public.d {"k":[[1]]} {"k":[[1]]}`,
		`insert public.d {"k":"{{1}}"} {"k":"{{1}}"}`,
	}
	require.Equal(t, inserts, brief(s.commit("INSERT INTO a VALUES ('{1}', '[0:0]={1}'), ('{{1}}', NULL), ('[0:0]={1}', NULL)",
		"INSERT INTO c VALUES ('({1},)'), ('({1},null)'), ('([0:0]={1},)')", "INSERT INTO d VALUES ('{[1]}'), ('{{1}}')")))
	stored, _, err := s.snapshot()
	require.NoError(t, err)
	require.Subset(t, brief(stored), inserts)

	require.Equal(t, []string{"schema public.a changed", "schema public.a", `delete public.a {"id":"[0:0]={1}","v":null} null`},
		brief(s.commit(ddl("ALTER TABLE a RENAME k TO id"), ddl("ALTER TABLE a DROP CONSTRAINT a_pkey"), "DELETE FROM a WHERE id[0] = 1")))
	require.Equal(t, []string{"schema public.a dropped"}, brief(s.commit(ddl("DROP TABLE a"))))
}

func TestAStoredKeyReadsAsItDidUntilALineSaysOtherwise(t *testing.T) {
	s := startShard(t)
	pgtest.Query(t, s.node, "UPDATE zoneproof.decoders SET exact_keys = false") // as before an upgrade
	s.commit(ddl("CREATE TABLE a (k int[] PRIMARY KEY)"), "INSERT INTO a VALUES ('[0:0]={1}'), ('[0:0]={2}')")
	pgtest.Query(t, s.node, "UPDATE zoneproof.decoders SET exact_keys = true")
	require.Equal(t, []string{"schema public.a", `delete public.a {"k":[1]} null`},
		brief(s.commit(ddl("ALTER TABLE a ALTER k SET DEFAULT '{}'"), "DELETE FROM a WHERE k[0] = 1")))
	require.Equal(t, []string{"schema public.a", "schema public.a changed", `delete public.a {"k":"[0:0]={2}"} null`},
		brief(s.commit(ddl("ALTER TABLE a DROP CONSTRAINT a_pkey"), ddl("ALTER TABLE a ADD PRIMARY KEY (k)"), "DELETE FROM a")))

	s.commit(ddl("CREATE TYPE pair AS (a int, b text)"), ddl("CREATE TABLE c (k pair NOT NULL, v int[])"), "INSERT INTO c VALUES ('(1,)')")
	require.Equal(t, []string{"schema public.c"}, brief(s.commit(ddl("ALTER TABLE c ADD PRIMARY KEY (k)"))), "no value of this key can blur")
}

func TestNoTwoKeysOfAnEarlierReleasesTableReadTheSame(t *testing.T) {
	s := startShard(t)
	pgtest.Query(t, s.node, "UPDATE zoneproof.decoders SET exact_keys = false")
	s.commit(ddl("CREATE TABLE a (k int[] PRIMARY KEY)"))
	pgtest.Query(t, s.node, "UPDATE zoneproof.decoders SET exact_keys = true")
	lines := brief(s.commit("INSERT INTO a VALUES ('{1}'), ('[0:0]={1}')"))
	require.Len(t, lines, 2)
	var err error
	if lines[0] == lines[1] {
		err = errors.New("both rows read " + lines[0])
	}
	knownbug.Expect(t, "two-rows-share-a-key", err, `both rows read insert public.a {"k":[1]}`)
}
