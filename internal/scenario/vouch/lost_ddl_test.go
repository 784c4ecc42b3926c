package vouch

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/health"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/wire"
)

const (
	patience, tick = 90 * time.Second, 100 * time.Millisecond

	lostDDL = "ALTER TABLE t ADD IF NOT EXISTS note text"
)

// cluster has a sharded table t, and one of its shards is to lose writes.
type cluster struct {
	*devtest.Cluster
	t        *testing.T
	operator admin.Remote
	// router is the one that is asked.
	router int
	// shard is the one that loses them.
	shard int
}

// vouchPastDDL has lose commit the DDL, while the disk that will be vouched for is away.
func vouchPastDDL(t *testing.T, shards int, lose func(*cluster)) *cluster {
	c := startCluster(t, shards)
	c.vouchPast("zoneproof.placements WHERE key IS NOT NULL", lose)
	return c
}

func startCluster(t *testing.T, shards int) *cluster {
	c := &cluster{Cluster: devtest.Start(t, dev.Options{Shards: shards}).Steady(), t: t}
	c.operator = admin.Remote(c.URL(0))
	c.await("CREATE TABLE IF NOT EXISTS t (k bigint PRIMARY KEY)")
	c.await("SELECT zoneproof.shard_table('t', 'k')")
	return c
}

// vouchPast takes a disk of the shard away once it has some rows, and vouches for it after lose has run.
func (c *cluster) vouchPast(rows string, lose func(*cluster)) {
	c.vouchForOldDisk(c.leaveOldDisk(rows, lose))
}

// leaveOldDisk is the first half of that.
func (c *cluster) leaveOldDisk(rows string, lose func(*cluster)) dev.Process {
	replicas := c.Replicas(c.shard)
	old, others := replicas[0], []string{c.Primary(c.shard).Name, replicas[1].Name}
	c.eventually(func() error {
		return c.beneath(old, "SELECT 1 / count(*) FROM "+rows)
	})
	c.Kill(old.Name)
	c.SaveDisk(old.Name)
	lose(c)
	c.Kill(others...)
	c.Wipe(others...)
	c.RollBack(old.Name)
	c.Start(append(others, old.Name)...)
	return old
}

func (c *cluster) vouchForOldDisk(old dev.Process) {
	c.eventually(func() error {
		_, _ = c.operator.Vouch(c.t.Context(), c.shard, old.Zone) // it counts only once the node has heard from both peers
		return c.beneath(old, "SELECT pg_current_wal_lsn()")
	})
}

// awaitSavedCatalog lets the operator's router admit the operator after a restart, while shard 0 is down.
func (c *cluster) awaitSavedCatalog() {
	c.eventually(func() error {
		_, err := os.Stat(filepath.Join(c.Process("router:0").DataDir, "catalog.json"))
		return err
	})
}

func openly(c *cluster) { c.await(lostDDL) }

func (c *cluster) eventually(try func() error) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) { assert.NoError(t, try()) }, patience, tick)
}

func (c *cluster) run(sql string, connect func(context.Context) (*pgconn.PgConn, error)) error {
	conn, err := connect(c.t.Context())
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(c.t.Context()) }()
	return conn.Exec(c.t.Context(), sql).Close()
}

func (c *cluster) beneath(node dev.Process, sql string) error {
	return c.run(sql, func(ctx context.Context) (*pgconn.PgConn, error) { return devtest.ConnectBeneath(ctx, node) })
}

func (c *cluster) ask(sql string) error {
	return c.run(sql, func(ctx context.Context) (*pgconn.PgConn, error) { return pgconn.Connect(ctx, c.URL(c.router)) })
}

// await repeats a statement until it succeeds.
func (c *cluster) await(sql string) {
	c.t.Helper()
	c.eventually(func() error { return c.ask(sql) })
}

func TestAClusterThatLostDDLServes(t *testing.T) {
	t.Parallel()
	c := vouchPastDDL(t, 1, openly)
	c.await("SELECT count(*) FROM t")
	c.await("ALTER TABLE t ADD IF NOT EXISTS other text")
	c.await("UPDATE t SET other = 'x'")
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.Equal(t, "42703", pgsql.State(c.ask("SELECT note FROM t"))) }, patience, tick)
}

// Every router that knows of the lost DDL is down until more has been done.
func TestDDLAfterAVouchTakesNoLostVersion(t *testing.T) {
	t.Parallel()
	c := vouchPastDDL(t, 1, func(c *cluster) {
		c.awaitSavedCatalog()
		c.Kill("router:0", "router:2")
		c.router = 1
		c.await(lostDDL)
		c.Kill("router:1")
		c.Kill("node:0a", "node:0b", "node:0c")
		c.Start("router:0")
		c.router = 0
	})
	c.await("ALTER TABLE t ADD IF NOT EXISTS other text")
	c.eventually(func() error {
		return c.beneath(c.Primary(0), fmt.Sprint("SELECT 1 / count(*) FROM zoneproof.ddl WHERE version > ", wire.SkipStride))
	})
	c.Start("router:1")
	c.router = 1
	c.await("UPDATE t SET other = 'x'")
}

func TestAShardThatAloneLostDDLIsNamedAndCanBeMended(t *testing.T) {
	t.Parallel()
	c := vouchPastDDL(t, 2, openly)
	c.mend(lostDDL)
	c.await("UPDATE t SET note = 'x'")
	c.await("ALTER TABLE t ADD IF NOT EXISTS other text")
}

func TestAShardThatAloneLostAUniqueIndexIsNamed(t *testing.T) {
	t.Parallel()
	const index = "IF NOT EXISTS one_buyer ON seats (k, seat)"
	c := startCluster(t, 2)
	c.await("CREATE TABLE IF NOT EXISTS seats (k bigint, seat int)")
	c.await("SELECT zoneproof.shard_table('seats', 'k')")
	c.shard = 1
	c.vouchPast("zoneproof.placements WHERE key IS NOT NULL AND relid = to_regclass('public.seats')", func(c *cluster) {
		c.await("CREATE UNIQUE INDEX CONCURRENTLY " + index)
	})
	c.mend("CREATE UNIQUE INDEX " + index)
	for k := range 8 {
		sell := fmt.Sprintf("INSERT INTO seats VALUES (%d, 1)", k)
		c.await(sell + " ON CONFLICT DO NOTHING")
		require.Equal(t, "23505", pgsql.State(c.ask(sell)))
	}
}

func TestAShardThatAloneKeptAUniqueIndexIsNamed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	c.await("CREATE TABLE IF NOT EXISTS seats (k bigint, seat int)")
	c.await("SELECT zoneproof.shard_table('seats', 'k')")
	c.await("CREATE UNIQUE INDEX IF NOT EXISTS one_buyer ON seats (k, seat)")
	c.shard = 1
	c.vouchPast("pg_class WHERE relname = 'one_buyer'", func(c *cluster) { c.await("DROP INDEX CONCURRENTLY IF EXISTS one_buyer") })
	c.mend("DROP INDEX IF EXISTS one_buyer")
	for k := range 8 {
		c.await(fmt.Sprintf("INSERT INTO seats VALUES (%d, 1), (%[1]d, 1)", k))
	}
}

// Such a build drops what other shards had finished, and a vouch could lose that too.
func TestAUniqueBuildThatFailsRaisesTheVersion(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	c.await("CREATE TABLE IF NOT EXISTS seats (k bigint)")
	c.await("SELECT zoneproof.shard_table('seats', 'k')")
	var key int64
	require.NoError(t, c.Connect(0).QueryRow(t.Context(), "SELECT min(k) FROM generate_series(1::bigint, 99) k WHERE zoneproof.shard_of(k) = 1").Scan(&key))
	c.await(fmt.Sprintf("INSERT INTO seats VALUES (%d), (%[1]d)", key))
	version := func() string {
		conn, err := devtest.ConnectBeneath(t.Context(), c.Primary(0))
		require.NoError(t, err)
		defer func() { _ = conn.Close(t.Context()) }()
		result := conn.ExecParams(t.Context(), "SELECT version FROM zoneproof.ddl", nil, nil, nil, nil).Read()
		require.NoError(t, result.Err)
		return string(result.Rows[0][0])
	}
	before := version()
	c.eventually(func() error {
		if err := c.ask("CREATE UNIQUE INDEX CONCURRENTLY one_buyer ON seats (k)"); pgsql.State(err) != "23505" {
			return fmt.Errorf("not a duplicate: %w", err)
		}
		return nil
	})
	require.NotEqual(t, before, version())
}

// mend waits for status to name the shard, and applies the remedy of docs/operations.md.
func (c *cluster) mend(ddl string) {
	t := c.t
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		status, err := c.operator.Status(c.t.Context())
		require.NoError(t, err)
		require.Equal(t, health.Refusing, status.Shards[c.shard].State)
		require.Contains(t, status.Shards[c.shard].Why, "it lacks DDL")
	}, patience, tick)
	c.repeatDDL(ddl)
}

// repeatDDL follows the manual.
func (c *cluster) repeatDDL(ddl string) {
	c.eventually(func() error { return c.tryDDL(ddl) })
}

func (c *cluster) tryDDL(ddl string) error {
	config, err := pgconn.ParseConfig(c.URL(0))
	require.NoError(c.t, err)
	return c.beneath(c.Primary(c.shard), `BEGIN;
		SELECT zoneproof.begin_ddl(version, convert_to(secret, 'UTF8')) FROM zoneproof.ddl, zoneproof.installation;
		SET ROLE `+config.User+`; `+ddl+`; RESET ROLE;
		SELECT zoneproof.end_ddl(convert_to(secret, 'UTF8')) FROM zoneproof.installation;
		COMMIT`)
}
