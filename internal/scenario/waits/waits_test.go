package waits

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/postgres/pgtest"
)

// patience is how long a wait must last to count as one that never ends.
const patience = 40 * time.Second

func TestWaitsEnd(t *testing.T) {
	t.Parallel()
	cluster := devtest.Share(t, dev.Options{Shards: 2, Routers: 1, Direct: true})
	for name, test := range devtest.InOrder(map[string]func(stage){
		"a default key and a migration": testDefaultKeyAndMigration, "a session's lock and a row": testSessionLockAndRow,
		"a part that was left": testPartThatWasLeft, "vacuum full and DDL": testVacuumFullAndDDL, "two global indexes": testTwoGlobalIndexes,
		"a stalled reader": testStalledReader, "a busy transaction": testBusyTransaction, "a steady reader": testSteadyReader,
		"a steady sender": testSteadySender, "an unfinished index": testUnfinishedIndex, "a build that is often cut short": testBuildThatIsOftenCutShort,
		"a steady setter": testSteadySetter, "a slow reader": testSlowReader, "a veiled exit on error": testVeiledExitOnError,
		"an interrupted rebuild": testInterruptedRebuild, "use of an unfinished index": testUseOfAnUnfinishedIndex, "the end of a unique build": testEndOfAUniqueBuild,
		"a default key behind a migration": testDefaultKeyBehindMigration,
	}) {
		t.Run(name, func(t *testing.T) { test(newStage(t, cluster)) })
	}
}

// stage has a table t, with rows for the keys KA and KC on shard 0, and KB and KD on shard 1.
type stage struct {
	*testing.T
	cluster *devtest.Shared
	keys    *strings.Replacer
	owner   client
}

func newStage(t *testing.T, cluster *devtest.Shared) stage {
	s := stage{T: t, cluster: cluster, keys: strings.NewReplacer()}
	var pairs []string
	for shard, names := range [][]string{{"KA", "KC"}, {"KB", "KD"}} {
		const keys = "SELECT k FROM generate_series(1, 99) k WHERE zoneproof.shard_of(k) = %d LIMIT 2 OFFSET %d"
		for i, row := range s.connect().must(fmt.Sprintf(keys, shard%cluster.Options().Shards, 2*shard)) {
			pairs = append(pairs, names[i], row[0])
		}
	}
	s.keys = strings.NewReplacer(pairs...)
	s.owner = s.connect()
	s.owner.must(`DROP TABLE IF EXISTS t; CREATE TABLE t (k bigserial PRIMARY KEY, v int DEFAULT 0); SELECT zoneproof.shard_table('t', 'k');
		INSERT INTO t VALUES (KA), (KB), (KC), (KD); ALTER SEQUENCE t_k_seq RESTART 100`)
	return s
}

// ownStage is for a test that applies faults.
func ownStage(t *testing.T, options dev.Options) (stage, *devtest.Cluster) {
	t.Parallel()
	cluster := devtest.Start(t, options).Steady()
	return newStage(t, cluster.Shared), cluster
}

type client struct {
	stage *stage
	conn  *pgconn.PgConn
}

func (s stage) connect() client {
	conn, err := pgconn.Connect(s.Context(), s.cluster.URL(0))
	require.NoError(s, err)
	s.Cleanup(func() { _ = conn.Conn().Close() })
	return client{&s, conn}
}

// beneath connects to a node's PostgreSQL itself.
func (s stage) beneath(node dev.Process) client {
	conn, err := devtest.ConnectBeneath(s.Context(), node)
	require.NoError(s, err)
	s.Cleanup(func() { _ = conn.Conn().Close() })
	return client{&s, conn}
}

// patient connects a client that is never rolled back as idle, which would also break a deadlock.
func (s stage) patient() client {
	c := s.connect()
	c.must("SET zoneproof.idle_lock_timeout = 0")
	return c
}

func (c client) must(sql string) [][]string {
	c.stage.Helper()
	return pgtest.Query(c.stage.T, c.conn, c.stage.keys.Replace(sql))
}

// start runs statements, and gives their SQLSTATE, or "ok". Any transaction is then rolled back.
func (c client) start(sql string) <-chan string {
	outcome := make(chan string, 1)
	go func() {
		ctx, cancel := context.WithTimeout(c.stage.Context(), patience)
		defer cancel()
		err := c.conn.Exec(ctx, c.stage.keys.Replace(sql)).Close()
		_ = c.conn.Exec(ctx, "ROLLBACK").Close() // it fails if the first did for want of time
		switch failure, ok := errors.AsType[*pgconn.PgError](err); {
		case ok:
			outcome <- failure.Code
		case err != nil:
			outcome <- err.Error()
		default:
			outcome <- "ok"
		}
	}()
	return outcome
}

// blockedOn gives a function that returns once so many backends of a shard wait for a lock, or one of some
// statements has ended. It looks beneath the node, on a connection that is ready before anything is blocked.
func (s stage) blockedOn(shard int) (awaitBlocked func(count int, unless ...<-chan string)) {
	conn := s.beneath(s.cluster.Primary(shard)).conn
	const sql = "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype <> 'advisory'" // a paused statement waits for one of those
	_, err := conn.Prepare(s.Context(), "waits", sql, nil)
	require.NoError(s, err)
	read := func() string {
		result := conn.ExecPrepared(s.Context(), "waits", nil, nil, nil).Read()
		require.NoError(s, result.Err)
		return string(result.Rows[0][0])
	}
	read()
	return func(count int, unless ...<-chan string) {
		s.Helper()
		ended := func(outcome <-chan string) bool { return len(outcome) > 0 }
		for began := time.Now(); read() != fmt.Sprint(count) && !slices.ContainsFunc(unless, ended); time.Sleep(10 * time.Millisecond) {
			require.Less(s, time.Since(began), patience, "shard %d never had %d waits for locks", shard, count)
		}
	}
}
