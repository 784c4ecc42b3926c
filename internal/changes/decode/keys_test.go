package decode_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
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
	}, brief(s.commit("INSERT INTO a VALUES ('[0:0]={1}')", "INSERT INTO c VALUES ('({1},null)')", "DELETE FROM a")))
}

func TestNoTwoKeysReadTheSame(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TABLE a (k int[] PRIMARY KEY)"))
	lines := brief(s.commit("INSERT INTO a VALUES ('{1}'), ('[0:0]={1}')"))
	require.Len(t, lines, 2)
	var err error
	if lines[0] == lines[1] {
		err = errors.New("both rows read " + lines[0])
	}
	knownbug.Expect(t, "two-rows-share-a-key", err, `both rows read insert public.a {"k":[1]}`)
}
