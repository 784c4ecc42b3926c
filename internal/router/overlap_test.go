package router_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/chans"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/postgres/pgtest"
)

const overlapTablesSQL = `
	CREATE TYPE mood AS ENUM ('sad', 'glad');
	CREATE TABLE plain (k int PRIMARY KEY, n int NOT NULL CHECK (n >= 0), m mood);
	CREATE TABLE child (k int REFERENCES plain ON DELETE CASCADE, id int, n int, PRIMARY KEY (k, id));
	CREATE TABLE serials (id bigserial, k int NOT NULL, n int CHECK (n >= 0), at timestamptz DEFAULT now(), other int GENERATED ALWAYS AS IDENTITY);
	CREATE TABLE touched (k int PRIMARY KEY, n int, at timestamptz DEFAULT now());
	CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE NOTICE 'touched %', NEW.k; NEW.at := now(); RETURN NEW; END$$;
	CREATE TRIGGER touch BEFORE UPDATE ON touched FOR EACH ROW EXECUTE FUNCTION touch()`

var overlapTables = []string{"plain", "child", "serials", "touched"}

// probe shows whether a statement has overlapped with others.
const probe = " RETURNING current_setting('lock_timeout') = '5ms'"

const batchSize = 30

// queue adds a statement for each of some keys, which are its first parameter and are spread over the shards.
func queue(b *pgx.Batch, sql string, more ...any) *pgx.Batch {
	for k := range batchSize {
		b.Queue(sql, append([]any{k}, more...)...)
	}
	return b
}

func batchOf(sql string, more ...any) func() *pgx.Batch {
	return func() *pgx.Batch { return queue(new(pgx.Batch), sql, more...) }
}

// answers has each statement's rows and tag, up to the first error.
func answers(t testing.TB, conn *pgx.Conn, b *pgx.Batch) (lines []string) {
	results := conn.SendBatch(t.Context(), b)
	var err error
	for i := 0; i < b.Len() && err == nil; i++ {
		rows, _ := results.Query() // the rows have its error
		for rows.Next() {
			values, err := rows.Values()
			require.NoError(t, err)
			lines = append(lines, fmt.Sprint(values...))
		}
		lines, err = append(lines, rows.CommandTag().String()), rows.Err()
	}
	if e, ok := errors.AsType[*pgconn.PgError](errors.Join(err, results.Close())); ok {
		return append(lines, e.Code+" "+e.Message)
	}
	require.NoError(t, err)
	return lines
}

func (w twins) batch(about string, of func() *pgx.Batch) {
	w.Helper()
	var outcomes [2][]string
	for i, conn := range []*noting{w.stock, w.routed} {
		conn.notices = nil
		outcomes[i] = append(answers(w.T, conn.Conn, of()), conn.notices...)
	}
	require.Equal(w, outcomes[0], outcomes[1], about)
}

// overlaps tries a few times, since a batch runs in series if a busy machine is slow to give it a backend.
func (w twins) overlaps(sql string, more ...any) bool {
	for range 3 {
		_, err := w.routed.Exec(w.Context(), "BEGIN")
		require.NoError(w, err)
		lines := answers(w.T, w.routed.Conn, queue(new(pgx.Batch), sql+probe, more...))
		_, err = w.routed.Exec(w.Context(), "ROLLBACK")
		require.NoError(w, err)
		require.GreaterOrEqual(w, len(lines), batchSize, "%s: %v", sql, lines)
		if slices.Contains(lines, "true") {
			return true
		}
	}
	return false
}

func createOverlapTables(t testing.TB, url string, sharded bool) {
	conn, err := pgconn.Connect(t.Context(), url)
	require.NoError(t, err)
	require.NoError(t, conn.Exec(t.Context(), overlapTablesSQL).Close())
	for i := 0; sharded && i < len(overlapTables); i++ {
		require.NoError(t, conn.Exec(t.Context(), "SELECT zoneproof.shard_table('"+overlapTables[i]+"', 'k')").Close())
	}
	require.NoError(t, conn.Close(t.Context()))
}

func startOverlapTwins(t testing.TB, options dev.Options) (stockURL string, cluster *devtest.Shared) {
	scratch := pgtest.NewScratch(t)
	scratch.InitDB("stock")
	stockURL, cluster = scratch.Serve("stock", "timezone=UTC", "fsync=off").URL, devtest.Share(t, options)
	createOverlapTables(t, stockURL, false)
	createOverlapTables(t, cluster.URL(0), true)
	return stockURL, cluster
}

func TestPipelinesOverlap(t *testing.T) {
	t.Parallel()
	stockURL, cluster := startOverlapTwins(t, dev.Options{Shards: 3, Routers: 1})
	for name, test := range devtest.InOrder(map[string]func(twins){
		"only what is safe": testWhatOverlaps, "answers": testOverlappedAnswers, "in a block": testOverlapInBlock,
		"serials": testOverlappedSerials, "order of locks": testOverlapKeepsLockOrder, "new schema": testOverlapAfterDDL,
		"reads": testOverlappedReads, "beside a writer": testOverlapBesideAWriter,
	}) {
		t.Run(name, func(t *testing.T) {
			w := twins{t, cluster, dialNoting(t, stockURL), dialNoting(t, cluster.URL(0))}
			w.empty(overlapTables...)
			w.batch("first rows", batchOf("INSERT INTO plain VALUES ($1, 1)"))
			w.batch("first rows", batchOf("INSERT INTO touched VALUES ($1, 1)"))
			w.batch("first rows", batchOf("INSERT INTO child VALUES ($1, 1, 1)"))
			test(w)
			w.sameRows("plain", name)
			w.sameRows("child", name)
		})
	}
}

func testWhatOverlaps(w twins) {
	for _, sql := range []string{
		"INSERT INTO child VALUES ($1, $2, 0)",
		"INSERT INTO child VALUES ($1, $2, 0), ($1, 3, 0) ON CONFLICT DO NOTHING",
		"INSERT INTO plain VALUES ($1, $2) ON CONFLICT (k) DO UPDATE SET n = plain.n + excluded.n",
		"INSERT INTO serials (k, n) VALUES ($1, $2)",
		"UPDATE plain SET n = n + $2 WHERE k = $1",
		"UPDATE touched t SET n = $2 WHERE t.k = $1 AND n > 0",
		"DELETE FROM plain WHERE k = $1 AND n < $2",
	} {
		require.True(w, w.overlaps(sql, 2), sql)
	}
	for why, sql := range map[string]string{
		"another row could have come to match": "UPDATE child SET n = $2 WHERE k = $1",
		"so it could by an inexact comparison": "UPDATE child SET n = 0 WHERE k = $1 AND id = $2::float8",
		"or by another condition":              "UPDATE child SET n = 0 WHERE k = $1 AND (id = $2 OR n = 7)",
		"it reads a row that it doesn't lock":  "UPDATE plain SET n = (SELECT max(n) + $2 FROM child WHERE k = $1) WHERE k = $1",
		"it reads the running clock":           "UPDATE touched SET n = $2, at = clock_timestamp() WHERE k = $1",
		"it draws":                             "UPDATE plain SET n = $2 + nextval('serials_id_seq') WHERE k = $1",
		"it skips a row that it doesn't lock":  "INSERT INTO child VALUES ($1, $2, 0), ($1, 3, 0) ON CONFLICT DO NOTHING",
	} {
		require.False(w, w.overlaps(sql, 1), why)
	}
}

func testOverlappedAnswers(w twins) {
	for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeCacheDescribe, pgx.QueryExecModeExec} {
		for _, conn := range []*noting{w.stock, w.routed} {
			config := conn.Config()
			config.DefaultQueryExecMode = mode
			again, err := pgx.ConnectConfig(w.Context(), config)
			require.NoError(w, err)
			require.NoError(w, conn.Close(w.Context()))
			conn.Conn = again
		}
		w.batch("rows", batchOf("UPDATE plain SET n = n + 1, m = $2 WHERE k = $1 RETURNING k, n, m", "glad"))
		w.batch("notices, and one time", batchOf("UPDATE touched SET n = n + 1 WHERE k = $1 RETURNING at = now()"))
		require.Equal(w, "1", dial(w.T, w.cluster.URL(0)).must("SELECT count(DISTINCT at) FROM touched"))
		w.batch("each sees the earlier ones", func() *pgx.Batch {
			b := queue(new(pgx.Batch), "INSERT INTO child VALUES ($1, 2, 5)")
			queue(b, "UPDATE child SET n = n * 2 WHERE k = $1 AND id = $2 RETURNING n", 2).Queue("SELECT sum(n) FROM child")
			return queue(b, "DELETE FROM child WHERE k = $1 AND id = $2 RETURNING *", 2)
		})
		w.batch("some match nothing", batchOf("UPDATE plain SET n = n + 1 WHERE k = $1 AND k % 7 > 0 RETURNING n"))
		for failing := 10; failing < 14; failing++ { // and so do all later ones, on every shard
			w.batch("the first error", batchOf("UPDATE touched SET n = 1 / (k < $2)::int WHERE k = $1 RETURNING k", failing))
			w.batch("the first error", batchOf("UPDATE plain SET n = $2 - k WHERE k = $1 RETURNING k", failing))
		}
	}
}

func testOverlapInBlock(w twins) {
	add := batchOf("UPDATE plain SET n = n + 1 WHERE k = $1 RETURNING n")
	w.query("BEGIN")
	w.query("SET LOCAL lock_timeout = '7s'")
	w.query("SET LOCAL statement_timeout = '1min'")
	w.batch("on shards that it doesn't have", add)
	w.batch("on those that it has", add)
	w.batch("undone and run again", batchOf("UPDATE plain SET n = n + 1 WHERE k = $1 AND k <> 20 RETURNING n"))
	w.query("SAVEPOINT a")
	w.batch("before an error", add)
	w.batch("an error", batchOf("UPDATE plain SET n = 20 - k WHERE k = $1"))
	w.query("SELECT 1")
	w.query("ROLLBACK TO a")
	w.batch("after it", add)
	w.query("SELECT k, n, current_setting('lock_timeout') FROM plain ORDER BY k")
	w.query("COMMIT")
}

func testOverlappedSerials(w twins) {
	w.query("BEGIN")
	w.query("UPDATE plain SET n = 2 WHERE k = 1")
	for n := range 2 {
		w.batch("in a block", batchOf("INSERT INTO serials (k, n) VALUES ($1, $2) RETURNING k", n))
	}
	w.query("INSERT INTO serials (k, n) VALUES (3, 9)")
	w.query("COMMIT")
	w.batch("an error", batchOf("INSERT INTO serials (k, n) VALUES ($1, 20 - $1) RETURNING k"))
	w.batch("alone", batchOf("INSERT INTO serials (k, n) VALUES ($1, $2) RETURNING k", 2))
	w.batch("in brackets", batchOf("INSERT INTO serials (k, n) (VALUES ($1, $2)) RETURNING k", 3))
	w.query("SELECT k, n FROM serials ORDER BY id")
	w.query("SELECT k, n FROM serials ORDER BY other")
	w.query("SELECT count(DISTINCT at), count(DISTINCT id) FROM serials")
}

// Transactions that lock rows in one order never deadlock.
func testOverlapKeepsLockOrder(w twins) {
	const update = "UPDATE plain SET n = n + 1 WHERE k = $1"
	other, watcher := dial(w.T, w.cluster.URL(0)), dial(w.T, w.cluster.URL(0))
	other.must("BEGIN")
	other.must("SET LOCAL zoneproof.idle_lock_timeout = 0")
	other.must("SELECT k FROM plain WHERE k = 10 FOR UPDATE")
	done := make(chan []string)
	go func() { done <- answers(w.T, w.routed.Conn, batchOf(update)()) }()
	require.Eventually(w, func() bool {
		return watcher.must("SELECT count(*) FROM pg_locks WHERE NOT granted AND waitstart < clock_timestamp() - interval '0.1 s'") != "0"
	}, time.Minute, 10*time.Millisecond)
	for k := 11; k < batchSize; k++ {
		other.must(fmt.Sprintf("SELECT k FROM plain WHERE k = %d FOR UPDATE", k))
	}
	other.must("COMMIT")
	require.Equal(w, answers(w.T, w.stock.Conn, batchOf(update)()), <-done)
}

func testOverlappedReads(w twins) {
	w.batch("by key", batchOf("SELECT k, n, m FROM plain WHERE k = $1"))
	w.batch("with a join", batchOf("SELECT k, count(*) FROM plain JOIN child USING (k) WHERE k = $1 AND k % 4 > 0 GROUP BY k"))
	w.batch("the first error", batchOf("SELECT n / (k < 12)::int FROM plain WHERE k = $1"))
	w.batch("after writes", func() *pgx.Batch {
		return queue(batchOf("UPDATE plain SET n = k WHERE k = $1")(), "SELECT n FROM plain WHERE k = $1")
	})

	// In series, a first query that never ends would keep the others from their shards.
	watcher := dial(w.T, w.cluster.URL(0))
	reading := func() string {
		return watcher.must("SELECT count(*) FROM pg_locks WHERE relation = 'plain'::regclass AND mode = 'AccessShareLock'")
	}
	overlapped := false
	for deadline := time.Now().Add(time.Minute); !overlapped && time.Now().Before(deadline); {
		conn, done := dialNoting(w.T, w.cluster.URL(0)), make(chan struct{})
		go func() {
			defer close(done)
			answers(w.T, conn.Conn, batchOf("SELECT pg_sleep(3600)::text FROM plain WHERE k = $1")())
		}()
		for tries := 0; !overlapped && tries < 20; tries++ {
			time.Sleep(10 * time.Millisecond)
			overlapped = reading() == "3"
		}
		for !chans.Closed(done) {
			require.NoError(w, conn.PgConn().CancelRequest(w.Context()))
			chans.SleepUnless(w.Context(), 100*time.Millisecond, done)
		}
	}
	require.True(w, overlapped)
}

// A writer raises one row after another, from the last key to the first. So no later statement may see a lower value.
func testOverlapBesideAWriter(w twins) {
	writer, done := dial(w.T, w.cluster.URL(0)), make(chan struct{})
	go func() {
		defer close(done)
		for range 10 {
			for k := batchSize - 1; k >= 0; k-- {
				writer.do(query(fmt.Sprintf("UPDATE touched SET n = n + 1 WHERE k = %d", k)))
			}
		}
	}()
	for writing := true; writing; writing = !chans.Closed(done) {
		var values []int
		for line := range slices.Chunk(answers(w.T, w.routed.Conn, batchOf("SELECT n FROM touched WHERE k = $1 AND (k > 0 OR pg_sleep(0.1) IS NOT NULL)")()), 2) {
			n, err := strconv.Atoi(line[0])
			require.NoError(w, err)
			values = append(values, n)
		}
		require.True(w, slices.IsSorted(values), values)
	}
}

// A unique index that has gone proves nothing.
func testOverlapAfterDDL(w twins) {
	const update = "UPDATE child SET id = id WHERE k = $1 AND n = $2"
	w.query("CREATE UNIQUE INDEX once ON child (k, n)")
	require.True(w, w.overlaps(update, 1))
	w.query("DROP INDEX once")
	require.False(w, w.overlaps(update, 1))
}

// Each client adds to rows of its own, so that its batches do overlap. Every other one is in a block that has a shard already.
func TestOverlappedPipelinesThroughALostZone(t *testing.T) {
	t.Parallel()
	const clients = 4
	cluster := devtest.Start(t, dev.Options{Shards: 3, Routers: 3, FrontDoor: true})
	createOverlapTables(t, cluster.URL(0), true)
	dial(t, cluster.URL(0)).must(fmt.Sprintf("INSERT INTO plain SELECT k, 0 FROM generate_series(0, %d) k", clients*batchSize))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var all counters
	var each [clients]counters
	for i := range each {
		conn := dialNoting(t, cluster.FrontDoorURL()).Conn
		all.group.Go(func() (err error) {
			for ctx.Err() == nil && err == nil {
				err = each[i].addInBatch(t.Context(), conn, i)
			}
			return err
		})
	}
	progress := func() {
		for i := range each {
			goal := each[i].applied.Load() + 3
			require.Eventually(t, func() bool { return each[i].applied.Load() >= goal }, patience, time.Millisecond)
		}
	}
	progress()
	cluster.Kill("zone:a")
	progress()
	stop()
	require.NoError(t, all.group.Wait())
	reader := dial(t, cluster.FrontDoorURL())
	for i := range each {
		rows := fmt.Sprintf(" FROM plain WHERE k / %d = %d", batchSize, i)
		require.Equal(t, "1", reader.must("SELECT count(DISTINCT n)"+rows))
		added, err := strconv.ParseInt(reader.must("SELECT min(n)"+rows), 10, 64)
		require.NoError(t, err)
		require.GreaterOrEqual(t, added, each[i].applied.Load())
		require.LessOrEqual(t, added, each[i].applied.Load()+each[i].unknown.Load())
	}
}

func (c *counters) addInBatch(ctx context.Context, conn *pgx.Conn, client int) error {
	b, block := new(pgx.Batch), client%2 == 1
	if block {
		b.Queue("BEGIN")
		b.Queue("SELECT FROM plain WHERE k = $1 FOR UPDATE", client*batchSize)
	}
	for k := range batchSize {
		b.Queue("UPDATE plain SET n = n + 1 WHERE k = $1", client*batchSize+k)
	}
	if block {
		b.Queue("COMMIT")
	}
	return c.count(ctx, conn.PgConn(), conn.SendBatch(ctx, b).Close())
}

// BenchmarkPipelines times one client's batches of 100, on four shards and on a stock server that has no standby and syncs nothing.
func BenchmarkPipelines(b *testing.B) {
	stockURL, cluster := startOverlapTwins(b, dev.Options{Shards: 4, Routers: 1, RTT: time.Millisecond})
	for _, side := range [][2]string{{"stock", stockURL}, {"cluster", cluster.URL(0)}} {
		conn, err := pgx.Connect(b.Context(), side[1])
		require.NoError(b, err)
		for _, kind := range [][2]string{
			{"insert", "INSERT INTO plain VALUES ($1, 0)"}, {"update", "UPDATE plain SET n = n + 1 WHERE k = $1"},
			{"serial", "INSERT INTO serials (k) VALUES ($1) RETURNING id"}, {"read", "SELECT n FROM plain WHERE k = $1"},
		} {
			b.Run(side[0]+"/"+kind[0], func(b *testing.B) {
				for k := 0; b.Loop(); {
					batch := new(pgx.Batch)
					for ; batch.Len() < 100; k++ {
						batch.Queue(kind[1], k)
					}
					require.NoError(b, conn.SendBatch(b.Context(), batch).Close())
				}
			})
		}
	}
}
