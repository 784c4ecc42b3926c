package router_test

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"zoneproof/internal/health"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/router/admin"
)

// counters keep adding to t's rows, and count what they were told.
type counters struct {
	group                     errgroup.Group
	stop                      context.CancelFunc
	applied, unknown, refused atomic.Int64
}

func (f fixture) count(t *testing.T, sqls ...string) *counters {
	c := new(counters)
	ctx, stop := context.WithCancel(t.Context())
	c.stop = stop
	for i := range 3 * len(sqls) {
		conn, sql := f.session(t, i%3).conn, f.Replace(sqls[i/3])
		c.group.Go(func() error {
			for ctx.Err() == nil {
				if err := c.once(t.Context(), conn, sql); err != nil {
					return err
				}
			}
			return nil
		})
	}
	c.progress(t)
	return c
}

func (c *counters) once(ctx context.Context, conn *pgconn.PgConn, sql string) error {
	_, err := conn.Exec(ctx, sql).ReadAll()
	return c.count(ctx, conn, err)
}

// count takes a transaction's outcome.
func (c *counters) count(ctx context.Context, conn *pgconn.PgConn, err error) error {
	e, _ := errors.AsType[*pgconn.PgError](err)
	switch {
	case err == nil:
		c.applied.Add(1)
	case e != nil && e.Code == "08007":
		c.unknown.Add(1)
	case e != nil && e.Code == "40001":
		c.refused.Add(1)
	default:
		return err
	}
	if conn.TxStatus() == 'I' {
		return nil
	}
	_, err = conn.Exec(ctx, "ROLLBACK").ReadAll()
	return err
}

func (c *counters) progress(t *testing.T) {
	goal := c.applied.Load() + 50
	require.Eventually(t, func() bool { return c.applied.Load() >= goal }, patience, time.Millisecond)
}

// finish checks that a row has grown by what the clients were told.
func (c *counters) finish(t *testing.T, reader *client, key string, start int64) {
	c.stop()
	require.NoError(t, c.group.Wait())
	n, err := strconv.ParseInt(reader.must("SELECT n FROM t WHERE k = "+key), 10, 64)
	require.NoError(t, err)
	assert.GreaterOrEqual(t, n-start, c.applied.Load())
	assert.LessOrEqual(t, n-start, c.applied.Load()+c.unknown.Load())
}

const (
	addToA = "UPDATE t SET n = n + 1 WHERE k = KA"
	addToB = "UPDATE t SET n = n + 1 WHERE k = KB"
)

func TestFailovers(t *testing.T) {
	f, cluster := ownFixture(t, dev.Options{RTT: time.Millisecond})
	reader := f.session(t, 0)
	reset := func() {
		cluster.Steady()
		reader.must(resetSQL)
	}

	// A statement that is its own transaction is resolved, and sent again if need be.
	c := f.count(t, addToB, "BEGIN;"+addToB+"; COMMIT")
	killed := cluster.Kill("primary:1")
	c.progress(t)
	cluster.Start(killed...)
	f.WaitWhole()
	paused := cluster.Pause("primary:1")
	c.progress(t)
	cluster.Resume(paused...)
	c.finish(t, reader, "KB", 20)
	assert.Zero(t, c.refused.Load()+c.unknown.Load(), "errors that clients saw")

	// A planned failover fails nothing.
	reset()
	c = f.count(t, addToB, "BEGIN;"+addToA+";"+addToB+"; COMMIT")
	cluster.Unsteady()
	reader.must("SELECT zoneproof.switchover(1)")
	c.progress(t)
	c.finish(t, reader, "KB", 20)
	assert.Zero(t, c.refused.Load()+c.unknown.Load(), "errors that clients saw")

	// Both shards commit, or neither does.
	reset()
	c = f.count(t, "BEGIN;"+addToA+";"+addToB+"; COMMIT")
	for _, target := range []string{"primary:1", "primary:0"} {
		killed = cluster.Kill(target)
		c.progress(t)
		cluster.Start(killed...)
		f.WaitWhole()
	}
	c.finish(t, reader, "KB", 20)
	assert.Equal(t, reader.must("SELECT n - 10 FROM t WHERE k = KA"), reader.must("SELECT n - 20 FROM t WHERE k = KB"))

	// A transaction whose results the client has seen is void, savepoints and all.
	reset()
	open, idle, replica := f.session(t, 1), f.session(t, 1), f.session(t, 2, "zoneproof.read_from=replica")
	open.must("BEGIN; SAVEPOINT a;" + addToB)
	idle.must("BEGIN")
	cluster.Kill("primary:1")
	open.expect(addToB, "error 40001", "ready E")
	open.expect("ROLLBACK TO a", "error 40001", "ready E")
	open.expect("COMMIT", "ROLLBACK", "ready I")
	idle.expect(addToB+"; COMMIT", "UPDATE 1", "COMMIT", "ready I")
	open.expect("SELECT n FROM t WHERE k = KB", `["21"]`, "SELECT 1", "ready I")
	replica.eventually("SELECT n FROM t WHERE k = KB", "21")
}

// awaitShard returns once router 0's own view of shard 0 meets a condition.
func (f fixture) awaitShard(t *testing.T, condition func(health.Shard) bool) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		status, err := admin.Remote(f.URL(0)).Status(t.Context())
		require.NoError(c, err)
		require.True(c, condition(status.Shards[0]), "%+v", status.Shards[0])
	}, patience, 10*time.Millisecond)
}

func TestShardWithNoPrimary(t *testing.T) {
	f, cluster := ownFixture(t, dev.Options{})
	canceled, waiting, other := f.session(t, 0), f.session(t, 0), f.session(t, 0)
	killed := cluster.Kill("node:0a", "node:0b", "node:0c")
	f.awaitShard(t, func(s health.Shard) bool { return s.Primary == "" }) // a write that was sent would be in doubt
	canceled.send(query(addToA))
	waiting.send(query(addToA))
	f.awaitShard(t, func(s health.Shard) bool { return s.Buffered == 2 })
	canceled.cancel()
	canceled.await("error 57014", "ready I")

	// Nothing else needs shard 0, not even a statement that must first be described.
	assert.Contains(t, other.do(synced(run("SELECT n, 'new' FROM t WHERE k = $1", "KB"))), `["20" "new"]`)
	f.session(t, 1, "timezone=Asia/Tokyo").must(addToB)

	waiting.await("error 40001", "ready I")
	cluster.Start(killed...)
	cluster.Steady()
	f.AwaitWritable(0, 0)
	waiting.expect("SELECT n FROM t WHERE k = KA", `["10"]`, "SELECT 1", "ready I")

	// A router that stops finds out what it can first.
	stopped := f.session(t, 2)
	stopped.send(query("UPDATE t SET n = length(pg_sleep(600)::text) WHERE k = KB"))
	waiting.eventually("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'", "1")
	require.NoError(t, syscall.Kill(f.Process("router:2").PID, syscall.SIGTERM))
	stopped.await("error 40001", "ready I")

	// A router that is cut off answers what it holds, and closes.
	other.must("BEGIN")
	cluster.Cut("router:0")
	waiting.send(query(addToA))
	other.send(query(addToB))
	waiting.await("error 08007", "ready I")
	other.await("error 40001", "ready E")
	_, err := waiting.conn.ReceiveMessage(t.Context())
	require.Error(t, err)

	// The router that was told to stop ends cleanly.
	require.Eventually(t, func() bool { return f.Process("router:2").Exit != "" }, time.Minute, 20*time.Millisecond)
	assert.Equal(t, "ended with exit status 0", f.Process("router:2").Exit)
	cluster.Start("router:2")
}
