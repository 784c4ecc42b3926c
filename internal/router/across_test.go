package router_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
)

func TestWritesAcrossShards(t *testing.T) {
	f := newFixture(t, dev.Options{})
	for name, test := range devtest.InOrder(map[string]func(*testing.T, fixture){
		"deadlock": testDeadlock, "long wait": testLongWait, "canceled copy": testCanceledCopy,
		"concurrent index": testConcurrentIndex, "reindex of partitions": testReindexOfPartitions,
	}) {
		t.Run(name, func(t *testing.T) {
			f.session(t, 0).must(resetSQL)
			test(t, f)
		})
	}
}

func addTo(key string) string { return "UPDATE t SET n = n + 1 WHERE k = " + key }

// In a ring, each transaction holds one key and wants the next. Some have one part only.
func testDeadlock(t *testing.T, f fixture) {
	f.session(t, 0).must("INSERT INTO t (k) VALUES (KC), (KD)")
	for _, ring := range [][]string{{"KA", "KB"}, {"KA", "KC", "KB"}, {"KA", "KB", "KC", "KD"}, {"KA", "KC"}} {
		members := make([]*client, len(ring))
		for i, key := range ring {
			members[i] = f.session(t, i%3, "zoneproof.idle_lock_timeout=0")
			members[i].must("BEGIN;" + addTo(key))
		}
		for i, member := range members {
			member.send(query(addTo(ring[(i+1)%len(ring)]) + "; COMMIT"))
		}
		var outcomes []string
		for _, member := range members {
			outcomes = append(outcomes, member.receive()[0])
		}
		slices.Sort(outcomes)
		require.Equal(t, append(slices.Repeat([]string{"UPDATE 1"}, len(ring)-1), "error 40P01"), outcomes, ring)
	}
}

// The middle one is idle on shard 0, where it blocks another, for as long as it waits on shard 1.
func testLongWait(t *testing.T, f fixture) {
	const impatient = "zoneproof.idle_lock_timeout=1s"
	first, middle, last := f.session(t, 0, "zoneproof.idle_lock_timeout=0"), f.session(t, 1, impatient), f.session(t, 2, impatient)
	first.must("BEGIN;" + addToB)
	middle.must("BEGIN;" + addToA)
	middle.send(query(addToB + "; COMMIT"))
	last.send(query("BEGIN; INSERT INTO t (k) VALUES (KD);" + addToA + "; COMMIT"))
	time.Sleep(2500 * time.Millisecond)
	first.must("COMMIT")
	middle.await("UPDATE 1", "COMMIT", "ready I")
	last.await("BEGIN", "INSERT 0 1", "UPDATE 1", "COMMIT", "ready I")
}

// interlude is a reader with no data, which does something when its turn comes.
type interlude func()

func (do interlude) Read([]byte) (int, error) {
	do()
	return 0, io.EOF
}

// copyAround copies rows from key 1,000 on, and does something half way.
func (c *client) copyAround(rows int, halfWay func()) error {
	var data strings.Builder
	for k := range rows {
		fmt.Fprintf(&data, "%d\t%0200d\n", 1000+k, k)
	}
	half := data.Len() / 2
	source := io.MultiReader(strings.NewReader(data.String()[:half]), interlude(halfWay), strings.NewReader(data.String()[half:]))
	_, err := c.conn.CopyFrom(c.t.Context(), source, "COPY t (k, s) FROM STDIN")
	return err
}

func (c *client) expectCopied(rows int) {
	c.t.Helper()
	require.Contains(c.t, c.do(query("SELECT FROM t WHERE k >= 1000")), fmt.Sprint("SELECT ", rows))
}

// manyCopied is far more than the sockets between a client and its router hold.
const manyCopied = 200_000

func testCanceledCopy(t *testing.T, f fixture) {
	c, holder := f.session(t, 0), f.session(t, 1, "zoneproof.idle_lock_timeout=0")
	cancel := func() { _ = c.conn.CancelRequest(context.Background()) }
	require.ErrorContains(t, c.copyAround(manyCopied, cancel), "57014")
	c.expectCopied(0)

	// A shard that waits for a lock holds up the client, which can still cancel.
	holder.must("BEGIN; INSERT INTO t (k) VALUES (1001)")
	halfWay, ended := make(chan struct{}), make(chan error, 1)
	go func() { ended <- c.copyAround(manyCopied, func() { close(halfWay) }) }()
	f.session(t, 2).eventually("SELECT count(*) FROM pg_locks WHERE NOT granted", "1") // a cancel before the COPY would be ignored
	select {
	case <-halfWay:
		require.FailNow(t, "the router took half of the data though a shard took none")
	case <-time.After(2 * settle):
	}
	cancel()
	require.ErrorContains(t, <-ended, "57014")
	holder.must("ROLLBACK")
	c.expectCopied(0)

	_, err := c.conn.CopyFrom(t.Context(), io.MultiReader(strings.NewReader(manyRows(20_000, 0, "")[1600:]), failing{}), "COPY t (k, s) FROM STDIN CSV")
	require.Error(t, err)
	c.expectCopied(0)
}

type failing struct{}

func (failing) Read([]byte) (int, error) { return 0, errors.New("the disk is gone") }

func TestACopyInAFailover(t *testing.T) {
	f, cluster := ownFixture(t, dev.Options{})
	c := f.session(t, 0)
	var killed []string
	kill := func() { killed = cluster.Kill("primary:1") }
	require.ErrorContains(t, c.copyAround(manyCopied, kill), "40001")
	c.expectCopied(0)
	cluster.Start(killed...)
	cluster.Steady()

	// A small one is held whole, and so can wait for the next primary.
	require.NoError(t, c.copyAround(100, kill))
	c.expectCopied(100)
	cluster.Start(killed...)
	cluster.Steady()
}

// indexOn reads a shard's catalog, by naming one of its keys.
func (c *client) indexOn(key, name string) string {
	return c.must("SELECT indisvalid || substring(pg_get_indexdef(indexrelid) FROM ' \\(.*') FROM t, pg_index WHERE k = " + key +
		" AND indexrelid::regclass::text = '" + name + "'")
}

func (c *client) expectIndex(name, want string) {
	c.t.Helper()
	require.Equal(c.t, []string{want, want}, []string{c.indexOn("KA", name), c.indexOn("KB", name)})
}

func testConcurrentIndex(t *testing.T, f fixture) {
	c := f.session(t, 0)
	c.expect("CREATE INDEX CONCURRENTLY by_n ON t (n)", "CREATE INDEX", "ready I")
	c.expectIndex("by_n", "true (n)")
	c.expect("CREATE INDEX CONCURRENTLY by_n ON t (s)", "error 42P07", "ready I")
	c.expect("CREATE INDEX CONCURRENTLY IF NOT EXISTS by_n ON t (s)", `NOTICE 42P07 relation "by_n" already exists, skipping`, "CREATE INDEX", "ready I")
	c.expect("REINDEX INDEX CONCURRENTLY by_n", "REINDEX", "ready I")
	c.expectIndex("by_n", "true (n)")
	c.expect("BEGIN; DROP INDEX CONCURRENTLY by_n", "BEGIN", "error 25001", "ready E")
	c.must("ROLLBACK")
	require.Contains(t, c.do(synced(run("DROP INDEX CONCURRENTLY by_n"))), "DROP INDEX")
	c.expectIndex("by_n", "")
	c.expect("DROP INDEX CONCURRENTLY by_n", "error 42704", "ready I")
	c.expect("CREATE INDEX CONCURRENTLY by_n ON nothing_at_all (n)", "error 42P01", "ready I")

	for _, name := range []string{"t_lower_k_idx", "t_lower_k_idx1"} {
		c.expect("CREATE UNIQUE INDEX CONCURRENTLY ON t (lower(s), k)", "CREATE INDEX", "ready I")
		c.expectIndex(name, "true (lower(s), k)")
	}
	c.must("DROP INDEX t_lower_k_idx, t_lower_k_idx1")
	c.expect("CREATE UNIQUE INDEX CONCURRENTLY by_n ON t (n) INCLUDE (k)", "error 0A000", "ready I")
	c.expect("CREATE INDEX CONCURRENTLY by_n ON t ((1 / (n - 10)))", "error 22012", "ready I")
	c.expectIndex("by_n", "")
}

// A writer keeps one shard's build waiting, while the build is interrupted.
func TestAConcurrentIndexIsResumed(t *testing.T) {
	f, cluster := ownFixture(t, dev.Options{})
	c, writer, reader := f.session(t, 0), f.session(t, 1, "zoneproof.idle_lock_timeout=0"), f.session(t, 2)
	start := func(key, columns string) {
		writer.must("BEGIN;" + addTo(key))
		c.send(query("CREATE INDEX CONCURRENTLY IF NOT EXISTS resumed ON t " + columns))
		require.Eventually(t, func() bool { return reader.indexOn(key, "resumed") == "false "+columns }, patience, 10*time.Millisecond)
		reader.must("INSERT INTO t (k) VALUES (KC), (KD) ON CONFLICT DO NOTHING") // it blocks no writes
	}
	interrupt := func() {
		require.NoError(t, c.conn.CancelRequest(t.Context()))
		c.await("error 57014", "ready I")
		writer.must("ROLLBACK")
		require.Equal(t, "false", reader.must("SELECT indisvalid::text FROM pg_index WHERE indexrelid = 'resumed'::regclass"), "as in PostgreSQL")
	}
	for _, key := range []string{"KA", "KB"} {
		start(key, "(n)")
		interrupt()
		c.must("DROP INDEX CONCURRENTLY resumed")
		c.expectIndex("resumed", "")
	}
	start("KB", "(n)")
	interrupt()
	c.expect("CREATE INDEX CONCURRENTLY resumed ON t (s)", "CREATE INDEX", "ready I")
	c.expectIndex("resumed", "true (s)")

	writer.must("BEGIN;" + addTo("KB"))
	c.send(query("DROP INDEX CONCURRENTLY resumed"))
	require.Eventually(t, func() bool { return reader.indexOn("KB", "resumed") == "false (s)" }, patience, 10*time.Millisecond)
	interrupt()
	c.must("DROP INDEX CONCURRENTLY resumed")
	c.expectIndex("resumed", "")

	start("KB", "(n, s)")
	killed := cluster.Kill("primary:1")
	require.Contains(t, c.receive(), "CREATE INDEX")
	c.expectIndex("resumed", "true (n, s)")
	c.must("DROP INDEX resumed")
	cluster.Start(killed...)
	cluster.Steady()
}

func testReindexOfPartitions(t *testing.T, f fixture) {
	c := f.session(t, 0)
	c.must(`CREATE TABLE aisles (k bigint, n int, PRIMARY KEY (k, n)) PARTITION BY LIST (n);
		CREATE TABLE "Front aisle" PARTITION OF aisles FOR VALUES IN (1);
		CREATE TABLE back_aisles PARTITION OF aisles DEFAULT PARTITION BY HASH (n);
		CREATE TABLE back_aisle PARTITION OF back_aisles FOR VALUES WITH (MODULUS 1, REMAINDER 0);
		CREATE TABLE no_aisles (n int PRIMARY KEY) PARTITION BY LIST (n);
		SELECT zoneproof.shard_table('aisles', 'k')`)
	c.must("INSERT INTO aisles VALUES (KA, 1), (KB, 1)")
	versions := func() (all []string) {
		for _, key := range []string{"KA", "KB"} {
			for _, index := range []string{"Front aisle_pkey", "back_aisle_pkey"} {
				all = append(all, c.must("SELECT pg_class.xmin FROM aisles, pg_class WHERE k = "+key+" AND relname = '"+index+"'"))
			}
		}
		return all
	}
	for _, what := range []string{"TABLE aisles", "(VERBOSE false) INDEX aisles_pkey"} {
		before := versions()
		c.expect("REINDEX "+what, "REINDEX", "ready I")
		for i, after := range versions() {
			require.NotEqual(t, before[i], after, what)
		}
		require.Contains(t, c.do(synced(run("REINDEX "+what))), "REINDEX")
		c.expect("BEGIN; REINDEX "+what, "BEGIN", "error 25001", "ready E")
		c.must("ROLLBACK")
	}
	c.expect("REINDEX TABLE no_aisles", "REINDEX", "ready I")
	c.expect("REINDEX TABLE back_aisle", "REINDEX", "ready I")
	c.expect("REINDEX INDEX aisles", "error 42809", "ready I")
	c.expect("REINDEX TABLE no_such_aisles", "error 42P01", "ready I")
}
