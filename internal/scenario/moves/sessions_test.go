package moves

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/pgsql"
)

func (s *stage) requireState(state, sql string, args ...any) {
	s.t.Helper()
	err := s.conn.PgConn().Exec(s.t.Context(), fmt.Sprintf(sql, args...)).Close()
	require.Equal(s.t, state, pgsql.State(err), "%s: %v", sql, err)
}

// moveOver gives a key to the other of two shards.
func (s *stage) moveOver(key string) {
	s.t.Helper()
	s.finish(s.start("isolate('orders', %s, %s, %s)", key, s.value("SELECT 1 - zoneproof.shard_of(%s)", key), patient))
}

func TestSessionsOutliveSteps(t *testing.T) {
	t.Parallel()
	c := devtest.Share(t, dev.Options{Shards: 2, Routers: 2})
	s := stageOn(t, c, 0)
	s.exec(sale + ";\nCREATE INDEX ON visits (event)") // a move that builds one waits for open snapshots
	keys := s.keysOn(0)
	const count = "SELECT count(*) FROM orders WHERE event = %s"

	t.Log("a transaction follows its key, unless its snapshot lasts, and a cursor keeps its rows")
	open, isolated := stageOn(t, c, 1), stageOn(t, c, 1)
	open.exec("BEGIN;\nDECLARE c CURSOR FOR "+count, keys[0])
	isolated.exec("BEGIN ISOLATION LEVEL REPEATABLE READ;\n"+count, keys[0])
	s.moveOver(keys[0])
	open.exec("INSERT INTO orders (event) VALUES (%s)", keys[0])
	require.Equal(t, []string{"4", "3"}, []string{open.value(count, keys[0]), open.value("FETCH c")})
	open.exec("COMMIT")
	isolated.requireState("40001", count, keys[0])
	isolated.exec("ROLLBACK")

	t.Log("a serializable transaction doesn't outlive its locks on what it has read")
	isolated.exec("BEGIN ISOLATION LEVEL SERIALIZABLE;\n"+count, keys[3])
	s.finish(s.start("isolate('orders', %s, 1, end_writers => true, %s)", keys[3], patient))
	isolated.requireState("40001", "INSERT INTO visits VALUES (%s, 'skewed'); COMMIT", keys[4])
	isolated.exec("ROLLBACK")

	t.Log("keys that a query makes go by the router's map, in a transaction that is older than the step")
	open.exec("BEGIN;\nSELECT FROM visits")
	s.moveOver(keys[1])
	open.exec("INSERT INTO visits SELECT k, 'made' FROM generate_series(1, 60) AS k;\nCOMMIT")
	require.Equal(t, "60", s.value("SELECT count(*) FROM visits WHERE page = 'made'"))

	t.Log("a COPY follows a step that comes before its data")
	data, client := io.Pipe()
	copied := make(chan error, 1)
	go func() {
		_, err := open.conn.PgConn().CopyFrom(t.Context(), data, "COPY visits (event) FROM STDIN /* orders */")
		copied <- err
	}()
	s.awaitWaiters(1)
	s.moveOver(keys[2])
	var lines strings.Builder
	for i := range 60 {
		fmt.Fprintln(&lines, 1+i)
	}
	_, _ = io.WriteString(client, lines.String())
	require.NoError(t, client.Close())
	require.NoError(t, <-copied)
	s.rows()
}
