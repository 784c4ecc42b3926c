package router_test

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
)

// fixture is a cluster of two shards with the tests' tables.
type fixture struct {
	*devtest.Shared
	keys
}

func newFixture(t *testing.T, options dev.Options) fixture {
	f, _ := ownFixture(t, options)
	return f
}

// ownFixture is for a test that applies faults.
func ownFixture(t *testing.T, options dev.Options) (fixture, *devtest.Cluster) {
	t.Parallel()
	options.Shards = 2
	cluster := devtest.Start(t, options).Steady()
	return fixture{cluster.Shared, setUp(t, cluster.Shared)}, cluster
}

// session connects to a router. Its SQL may use the names of keys.
func (f fixture) session(t *testing.T, router int, options ...string) *client {
	c := dial(t, withOptions(f.URL(router), options...))
	c.keys = f.keys
	return c
}

func withOptions(base string, options ...string) string {
	if len(options) == 0 {
		return base
	}
	separator := "?"
	if strings.Contains(base, "?") {
		separator = "&"
	}
	return base + separator + "options=" + strings.ReplaceAll(url.QueryEscape("-c "+strings.Join(options, " -c ")), "+", "%20")
}

func (c *client) eventually(sql, want string) {
	c.t.Helper()
	for deadline := time.Now().Add(patience); c.must(sql) != want; time.Sleep(10 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "%s never gave %s", sql, want)
	}
}

// awaitBlocked returns once a client waits for a lock that another holds.
func (f fixture) awaitBlocked(waiter, holder *client) {
	waiter.t.Helper()
	f.session(waiter.t, 0).eventually(fmt.Sprintf("SELECT pg_blocking_pids(%d) @> '{%d}'", waiter.conn.PID(), holder.conn.PID()), "t")
}

func TestSessions(t *testing.T) {
	f := newFixture(t, dev.Options{})
	for name, test := range devtest.InOrder(map[string]func(*testing.T, fixture){
		"drivers": testDrivers, "statement names": testStatementNames, "read-only session": testReadOnlySession,
		"one snapshot": testOneSnapshot, "own settings": testOwnSettings, "startup": testStartup, "tokens": testTokens,
		"cancel": testCancel, "disconnect": testDisconnect, "idle lock": testIdleLock, "slow client": testSlowClient,
		"user types": testUserTypes, "schema changes": testSchemaChanges, "limits": testLimits,
	}) {
		t.Run(name, func(t *testing.T) {
			f.session(t, 0).must(resetSQL)
			test(t, f)
		})
	}
}

func testDrivers(t *testing.T, f fixture) {
	ctx := t.Context()
	for i, mode := range []pgx.QueryExecMode{
		pgx.QueryExecModeCacheStatement, pgx.QueryExecModeCacheDescribe, pgx.QueryExecModeDescribeExec,
		pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol,
	} {
		config, err := pgx.ParseConfig(f.URL(i % 3))
		require.NoError(t, err)
		config.DefaultQueryExecMode = mode
		conn, err := pgx.ConnectConfig(ctx, config)
		require.NoError(t, err)

		var batch pgx.Batch
		first := 1000 * (i + 1)
		for k := first; k < first+20; k++ {
			batch.Queue("INSERT INTO t VALUES ($1, $2, $3)", k, i, mode.String())
		}
		require.NoError(t, conn.SendBatch(ctx, &batch).Close(), mode)
		for k := first; k < first+20; k++ {
			var s string
			require.NoError(t, conn.QueryRow(ctx, "SELECT s FROM t WHERE k = $1", k).Scan(&s), mode)
			assert.Equal(t, mode.String(), s)
		}
		tag, err := conn.Exec(ctx, "SELECT k FROM t WHERE s = $1", mode.String())
		require.NoError(t, err)
		assert.Equal(t, "SELECT 20", tag.String())
		require.NoError(t, conn.Close(ctx))
	}
}

func testStatementNames(t *testing.T, f fixture) {
	a, b := f.session(t, 0), f.session(t, 0)
	a.do(synced(parse("s", "SELECT 'a' FROM t WHERE k = $1")))
	b.do(synced(parse("s", "SELECT 'b' FROM t WHERE k = $1")))
	use := synced(bind("", "s", "KB"), execute("", 0))
	assert.Contains(t, a.do(use), `["a"]`)
	a.must("DEALLOCATE ALL")
	assert.Contains(t, a.do(use), "error 26000")
	assert.Contains(t, b.do(use), `["b"]`)
}

func testReadOnlySession(t *testing.T, f fixture) {
	reader, writer := f.session(t, 0), f.session(t, 0)
	reader.must("SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY")
	for range 5 {
		reader.expect("UPDATE t SET n = 1 WHERE k = KA", "error 25006", "ready I")
		writer.expect("UPDATE t SET n = 2 WHERE k = KA", "UPDATE 1", "ready I")
	}
}

func testOneSnapshot(t *testing.T, f fixture) {
	c := f.session(t, 0)
	for _, second := range []string{"SELECT n FROM t WHERE k = KB", "SELECT n FROM t"} {
		c.must("BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE t SET n = 0 WHERE k = KA")
		c.expect(second, "error 0A000", "ready E")
		c.expect("COMMIT", "ROLLBACK", "ready I")
	}
	assert.Equal(t, "10", c.must("SELECT n FROM t WHERE k = KA"))
}

func testOwnSettings(t *testing.T, f fixture) {
	c := f.session(t, 0)
	c.expect("SHOW zoneproof.read_from; SHOW zoneproof.idle_lock_timeout", `["primary"]`, "SHOW", `["2s"]`, "SHOW", "ready I")
	c.expect("SET zoneproof.read_from = 'nearest'", "error 22023", "ready I")
	c.expect("SET zoneproof.idle_lock_timeout = 'soon'", "error 22023", "ready I")
	c.expect("SET zoneproof.token = 'nonsense'", "error 22023", "ready I")
	c.expect("SET zoneproof.nothing = 1", "error 42704", "ready I")
	c.must("BEGIN; SET zoneproof.read_from = 'replica'; ROLLBACK; SET zoneproof.idle_lock_timeout = 1500")
	c.expect("SHOW zoneproof.read_from; SHOW zoneproof.idle_lock_timeout", `["primary"]`, "SHOW", `["1500ms"]`, "SHOW", "ready I")
}

func testStartup(t *testing.T, f fixture) {
	c := f.session(t, 1, "timezone=asia/tokyo", "zoneproof.read_from=replica")
	assert.Equal(t, "Asia/Tokyo", c.conn.ParameterStatus("TimeZone"))
	assert.Equal(t, c.must("SHOW server_version"), c.conn.ParameterStatus("server_version"))
	c.must("SET timezone = 'UTC'; SET zoneproof.read_from = 'primary'; RESET ALL")
	c.expect("SHOW timezone; SHOW zoneproof.read_from", `["Asia/Tokyo"]`, "SHOW", `["replica"]`, "SHOW", "ready I")

	for option, code := range map[string]string{"timezone=nowhere": "22023", "client_encoding=LATIN1": "0A000", "zoneproof.token=x": "22023"} {
		_, err := pgconn.Connect(t.Context(), withOptions(f.URL(0), option))
		var refusal *pgconn.PgError
		require.ErrorAs(t, err, &refusal, option)
		assert.Equal(t, code, refusal.Code, option)
	}
}

func testTokens(t *testing.T, f fixture) {
	writer, reader := f.session(t, 0), f.session(t, 1, "zoneproof.read_from=replica")
	empty := reader.must("SHOW zoneproof.token")
	for i := range 50 {
		n := strconv.Itoa(i)
		writer.must("UPDATE t SET n = " + n + " WHERE k = KA; UPDATE t SET n = " + n + " WHERE k = KB")
		reader.must("SET zoneproof.token = '" + writer.conn.ParameterStatus("zoneproof.token") + "'")
		reader.expect("SELECT n FROM t", `["`+n+`"]`, `["`+n+`"]`, "SELECT 2", "ready I")
	}
	assert.Equal(t, writer.conn.ParameterStatus("zoneproof.token"), writer.must("SHOW zoneproof.token"))
	reader.must("RESET zoneproof.token")
	assert.Equal(t, empty, reader.conn.ParameterStatus("zoneproof.token"))

	const onReplica = "SELECT pg_is_in_recovery() FROM t WHERE k = KB"
	reader.eventually(onReplica, "t")
	reader.eventually("ROLLBACK; BEGIN READ ONLY;"+onReplica, "t")
	reader.expect("UPDATE t SET n = 0 WHERE k = KB", "error 25006", "ready E")
	assert.Equal(t, "f", reader.must("ROLLBACK; BEGIN;"+onReplica))
	assert.Equal(t, "f", reader.must("COMMIT; BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY;"+onReplica))
	reader.must("COMMIT; CREATE FUNCTION bump(key bigint) RETURNS int LANGUAGE sql AS 'UPDATE t SET n = n + 1 WHERE k = key RETURNING n'")
	assert.Equal(t, "50", reader.must("SELECT bump(k) FROM t WHERE k = KB"), "a SELECT that writes goes to the primary")
	writer.must("DROP FUNCTION bump")
}

func testCancel(t *testing.T, f fixture) {
	holder, waiter := f.session(t, 0, "zoneproof.idle_lock_timeout=0"), f.session(t, 1)
	holder.must("BEGIN; UPDATE t SET n = 1 WHERE k = KB")
	for _, sql := range []string{"UPDATE t SET n = 2 WHERE k = KB", "UPDATE t SET n = 2"} {
		waiter.send(query(sql))
		f.awaitBlocked(waiter, holder)
		waiter.cancel()
		waiter.await("error 57014", "ready I")
	}
	holder.must("ROLLBACK")
	waiter.expect("SELECT n FROM t", `["10"]`, `["20"]`, "SELECT 2", "ready I")
}

// cancel is ignored unless the router has read the statement.
func (c *client) cancel() { require.NoError(c.t, c.conn.CancelRequest(c.t.Context())) }

func testDisconnect(t *testing.T, f fixture) {
	leaver, other := f.session(t, 0), f.session(t, 1)
	leaver.must("BEGIN; UPDATE t SET n = 1 WHERE k = KB")
	leaver.send(query("SELECT pg_sleep(600) FROM t WHERE k = KB"))
	require.NoError(t, leaver.conn.Conn().Close())
	other.expect("UPDATE t SET n = n + 1 WHERE k = KB RETURNING n", `["21"]`, "UPDATE 1", "ready I")
}

func testIdleLock(t *testing.T, f fixture) {
	idler, other := f.session(t, 0, "zoneproof.idle_lock_timeout=100ms"), f.session(t, 1)
	for _, end := range []string{"COMMIT", "ROLLBACK"} {
		idler.must("BEGIN; UPDATE t SET n = 1 WHERE k = KA; UPDATE t SET n = 1 WHERE k = KB")
		other.must("UPDATE t SET n = n + 1 WHERE k = KB")
		idler.expect(end, "error 40001", "ready I")
	}
	idler.expect("SELECT n FROM t", `["10"]`, `["22"]`, "SELECT 2", "ready I")

	// A change counts on the shards that the transaction already has.
	const lock, lift = "BEGIN; SELECT FROM t WHERE k = KB FOR UPDATE", "SET LOCAL zoneproof.idle_lock_timeout = 0"
	idler.must("SET zoneproof.idle_lock_timeout = '1s'")
	idler.must(lock + "; SELECT FROM t WHERE k = KA; " + lift)
	other.expect("SET lock_timeout = '2s'; UPDATE t SET n = n WHERE k = KB", "SET", "error 55P03", "ready I")
	idler.expect("COMMIT", "COMMIT", "ready I")

	idler.must(lock + "; SELECT FROM t WHERE k = KA; SAVEPOINT a; " + lift + "; SELECT FROM t WHERE k = KA; ROLLBACK TO a")
	other.must("UPDATE t SET n = n WHERE k = KB")
	idler.expect("COMMIT", "error 40001", "ready I")
}

func testSlowClient(t *testing.T, f fixture) {
	const rowsPerShard = 20_000
	slow, other := f.session(t, 0), f.session(t, 0)
	result := slow.conn.ExecParams(t.Context(), fmt.Sprintf("SELECT repeat('x', 1000) FROM t, generate_series(1, %d)", rowsPerShard), nil, nil, nil, nil)
	require.True(t, result.NextRow())
	for range 20 {
		other.must("UPDATE t SET n = n + 1")
	}
	rows := 1
	for result.NextRow() {
		rows++
	}
	tag, err := result.Close()
	require.NoError(t, err)
	assert.Equal(t, 2*rowsPerShard, rows)
	assert.EqualValues(t, rows, tag.RowsAffected())
}

func testUserTypes(t *testing.T, f fixture) {
	c := f.session(t, 0)
	// DDL that fails on shard 0 reaches no other, which sets their OIDs apart.
	c.expect("CREATE TABLE broken (a int, b int DEFAULT 1/0 CHECK (nothing))", "error 42703 at 54", "ready I")
	c.must("CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE moods (k bigint, m mood); SELECT zoneproof.shard_table('moods', 'k')")
	oid, err := strconv.ParseUint(c.must("SELECT 'mood'::regtype::oid"), 10, 32)
	require.NoError(t, err)
	for _, key := range []string{"KA", "KB"} {
		got := c.do(synced(parse("", "INSERT INTO moods VALUES ($1, $2) RETURNING m", 0, uint32(oid)), bind("", "", key, "calm"), describe('P', ""), execute("", 0)))
		assert.Equal(t, []string{"ParseComplete", "BindComplete", fmt.Sprintf("columns m:%d/-1/0", oid), `["calm"]`, "INSERT 0 1", "ready I"}, got)
	}
}

// testSchemaChanges uses each new table at once through another router, while
// other clients go on.
func testSchemaChanges(t *testing.T, f fixture) {
	ctx, stop := context.WithCancel(t.Context())
	var others errgroup.Group
	for router := range 3 {
		conn := f.session(t, router).conn
		others.Go(func() error {
			for ctx.Err() == nil {
				if _, err := conn.Exec(t.Context(), f.Replace("UPDATE t SET n = n + 1 WHERE k = KB")).ReadAll(); err != nil {
					return err
				}
			}
			return nil
		})
	}
	owner, user := f.session(t, 0), f.session(t, 1)
	for i := range 10 {
		table := "fresh" + strconv.Itoa(i)
		owner.must("CREATE TABLE " + table + " (k bigint); SELECT zoneproof.shard_table('" + table + "', 'k')")
		assert.Contains(t, user.do(synced(run("INSERT INTO "+table+" VALUES ($1)", "KB"))), "INSERT 0 1")
		assert.Equal(t, "1", owner.must("SELECT zoneproof.shard_of(k) FROM "+table+" WHERE k = KB"))
	}
	stop()
	require.NoError(t, others.Wait())
}

func testLimits(t *testing.T, f fixture) {
	c := f.session(t, 0)
	c.expect("SET app.large = '"+strings.Repeat("x", 100_000)+"'", "error 54000", "ready I")

	refused := false
	for i := 0; i < 20 && !refused; i++ {
		var parses round
		for j := range 1000 {
			parses = append(parses, parse(fmt.Sprint(i, "-", j), "SELECT 1")...)
		}
		refused = slices.Contains(c.do(synced(parses)), "error 54000")
	}
	assert.True(t, refused, "prepared statements have a limit")

	// A pipeline longer than a round is still one transaction.
	long := parse("", "UPDATE t SET n = n + 1 WHERE k = $1")
	for range 3000 {
		long = append(long, slices.Concat(bind("", "", "KB"), execute("", 0))...)
	}
	assert.Contains(t, c.do(synced(long, run("SELECT 1/0"))), "error 22012")
	assert.Equal(t, "20", c.must("SELECT n FROM t WHERE k = KB"))
}
