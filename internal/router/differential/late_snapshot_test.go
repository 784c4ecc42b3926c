package differential

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/devtest"
)

// openers take PostgreSQL's snapshot, and run on no backend of the block's.
var openers = []request{
	{sql: "SELECT set_config('app.x', '1', true)"},
	bound("SELECT set_config('app.x', $1, true), set_config('app.y', '2', true)", "'1'"),
	{sql: "SELECT pg_advisory_lock(77)"},
	{sql: "SELECT pg_advisory_unlock(77)"},
	{sql: "PREPARE opener AS SELECT 1"},
	{sql: "DEALLOCATE opener"},
}

// readAfterOpeners commits 1 before each opener, 2 after it, and 3 after the block's first read, which must give 1.
func readAfterOpeners(t *testing.T, reader, writer client) {
	const read = "SELECT v FROM latecomers WHERE k = 1"
	for _, level := range []string{"REPEATABLE READ", "SERIALIZABLE"} {
		for _, opener := range openers {
			reader.must("BEGIN ISOLATION LEVEL " + level + "; SET LOCAL app.z = 1")
			writer.must("UPDATE latecomers SET v = 1 WHERE k = 1")
			assert.Empty(t, reader.do(opener).Code, opener.sql)
			writer.must("UPDATE latecomers SET v = 2 WHERE k = 1")
			assert.Equal(t, "1", reader.must(read)[0][0], opener.sql)
			writer.must("UPDATE latecomers SET v = 3 WHERE k = 1")
			reader.must(openers[0].sql)
			assert.Equal(t, "1", reader.must(read)[0][0], opener.sql)
			assert.Equal(t, "40001", reader.do(request{sql: "UPDATE latecomers SET v = v + 1 WHERE k = 1"}).Code, opener.sql)
			reader.must("ROLLBACK")
		}
	}
}

func latecomers(t *testing.T, s servers) (reader, writer twins) {
	reader, writer = s.twins(t, "public"), s.twins(t, "public")
	writer.create("CREATE TABLE latecomers (k int, v int)", "latecomers")
	writer.must("INSERT INTO latecomers VALUES (1, 0)")
	return reader, writer
}

func testSnapshotOnALoneShard(t *testing.T, s servers) {
	reader, writer := latecomers(t, s)
	readAfterOpeners(t, reader.stock, writer.stock)
	readAfterOpeners(t, reader.cluster, writer.cluster)
}

func testSnapshotOfARoutersAnswer(t *testing.T, s servers) {
	reader, writer := latecomers(t, s)
	readAfterOpeners(t, reader.cluster, writer.cluster)
}

func TestASnapshotFromBeforeTheBlockNamedItsShard(t *testing.T) {
	t.Parallel()
	s, cluster := ownServers(t, 2, *icuLocale)
	reader, writer := connect(t, s.URL(0)), connect(t, s.URL(0))
	keys := keysApart(writer)
	writer.must("CREATE TABLE dials (k int, v int); SELECT zoneproof.shard_table('dials', 'k')")
	writer.must(keys.Replace("INSERT INTO dials VALUES (KA, 0), (KB, 0)"))
	const begin, opener = "BEGIN ISOLATION LEVEL REPEATABLE READ; ", "; SELECT set_config('app.tenant', '7', true); "
	code := func(sql string) string { return reader.do(request{sql: keys.Replace(sql)}).Code }

	for _, block := range []struct{ start, afterRead, code string }{
		{"BEGIN ISOLATION LEVEL SERIALIZABLE" + opener, "SELECT v FROM dials", "0A000"},
		{begin + "LOCK dials IN ACCESS SHARE MODE" + opener, "SELECT", ""},
		{begin + "SHOW work_mem; SET TRANSACTION NOT DEFERRABLE" + opener, "SELECT", ""},
		{begin + opener + "LOCK dials IN ACCESS SHARE MODE", "SELECT", ""},
		{begin + opener + "SET TRANSACTION READ ONLY", "INSERT INTO dials VALUES (KEY, 9)", "25006"},
		{begin + "SAVEPOINT s" + opener + "ROLLBACK TO s; SET LOCAL app.tenant = 7", "SELECT", ""},
		{begin + opener + "SAVEPOINT s; SET TRANSACTION READ ONLY", "INSERT INTO dials VALUES (KEY, 9)", "25006"},
		{begin + opener + "SAVEPOINT s; SET TRANSACTION READ ONLY", "ROLLBACK TO s; INSERT INTO dials VALUES (KEY, 9)", ""},
	} {
		for _, key := range []string{"KA", "KB"} {
			before := writer.must(keys.Replace("SELECT v, '7' FROM dials WHERE k = " + key))
			reader.must(block.start)
			writer.must("UPDATE dials SET v = v + 1")
			assert.Equal(t, before, reader.must(keys.Replace("SELECT v, current_setting('app.tenant') FROM dials WHERE k = "+key)), block)
			assert.Equal(t, block.code, code(strings.ReplaceAll(block.afterRead, "KEY", key)), block)
			reader.must("ROLLBACK")
		}
	}

	// The backends that hold the snapshots are older than a name that the opener makes.
	const unknown = "SELECT current_setting('app.fresh', true) IS NULL FROM dials WHERE k = "
	for _, key := range []string{keys.Replace("KA"), keys.Replace("KB")} {
		for _, then := range []string{"RELEASE s", "ROLLBACK TO s", "ROLLBACK TO s; RELEASE s; SET TRANSACTION READ ONLY"} {
			first := connect(t, s.URL(0))
			first.must(begin + "SAVEPOINT s; SELECT set_config('app.fresh', '1', true)")
			first.must(then)
			assert.Equal(t, "f", first.must(unknown + key)[0][0], then)
			first.must("COMMIT")
			assert.Equal(t, "t", writer.must(unknown + key)[0][0], "another session after %s", then)
		}
	}

	home, err := devtest.ConnectBeneath(t.Context(), s.Primary(0))
	require.NoError(t, err)
	defer func() { _ = home.Close(t.Context()) }()
	awaitSnapshots := func(want int) {
		const sql = "SELECT FROM pg_stat_activity WHERE state = 'idle in transaction' AND backend_xmin IS NOT NULL AND usename = $1"
		role := [][]byte{[]byte(writer.must("SELECT current_user")[0][0])}
		require.Eventually(t, func() bool { return len(home.ExecParams(t.Context(), sql, role, nil, nil, nil).Read().Rows) == want },
			time.Minute, 10*time.Millisecond, "shard 0 should hold %d", want)
	}
	reader.must("SET zoneproof.idle_lock_timeout = '1min'")
	reader.must(begin + opener)
	awaitSnapshots(1)
	require.Empty(t, code("SELECT FROM dials WHERE k = KB"))
	awaitSnapshots(0)
	reader.must("COMMIT")
	reader.must(begin + opener + "COMMIT")
	awaitSnapshots(0)

	// Shard 1 falls silent after one block's opener, and before the others'.
	reader.must(begin + opener)
	seats := []string{s.Primary(1).Name}
	for _, replica := range s.Replicas(1) {
		seats = append(seats, replica.Name)
	}
	cluster.Pause(seats...)
	require.Empty(t, code("UPDATE dials SET v = 0 WHERE k = KA; COMMIT"))
	require.Empty(t, code(begin+opener+"UPDATE dials SET v = 1 WHERE k = KA; COMMIT"))
	reader.must(begin + opener)
	cluster.Resume(seats...)
	s.AwaitWritable(0, 1)
	assert.Equal(t, "40001", code("SELECT v FROM dials WHERE k = KB"))
}
