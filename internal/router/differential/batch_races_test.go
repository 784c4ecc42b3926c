package differential

import (
	"fmt"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// rolledBack checks that each statement, in a transaction of its own, gives the same answer on both servers.
func (w twins) rolledBack(sqls ...string) {
	w.cluster.t.Helper()
	for _, sql := range sqls {
		w.must("BEGIN")
		w.sameInOrder(sql)
		w.must("ROLLBACK")
	}
}

// awaitWaiter returns once someone waits for a lock of the holder's. Not any wait would do, since a node makes statements pause at a lock too.
func (c client) awaitWaiter(holder client) {
	c.t.Helper()
	blocked := fmt.Sprintf("SELECT FROM pg_stat_activity WHERE pg_blocking_pids(pid) @> '{%d}'", holder.conn.PID())
	require.Eventually(c.t, func() bool { return len(c.must(blocked)) > 0 }, time.Minute, 10*time.Millisecond)
}

// behind sends a statement while another transaction has done first. Once the statement waits, that one does then, and commits.
func (s servers) behind(t *testing.T, first, sql, then string) answer {
	holder, watcher, waiter, got := connect(t, s.URL(0)), connect(t, s.URL(0)), connect(t, s.URL(0)), make(chan answer, 1)
	holder.must("SET zoneproof.idle_lock_timeout = '1min'; BEGIN; " + first)
	go func() { got <- waiter.do(request{sql: sql}) }()
	watcher.awaitWaiter(holder)
	holder.must(then + "; COMMIT")
	return <-got
}

func testBatchesUnderPolicies(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create("CREATE TABLE guarded (k bigint PRIMARY KEY, open bool, v int DEFAULT 0)", "guarded")
	w.must(`INSERT INTO guarded SELECT g, g % 2 = 0 FROM generate_series(1, 200) g;
		ALTER TABLE guarded ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		CREATE POLICY reads ON guarded FOR SELECT USING (true); CREATE POLICY purges ON guarded FOR DELETE USING (k <> 2)`)
	w.stock.must("CREATE ROLE keeper; ALTER TABLE guarded OWNER TO keeper; SET ROLE keeper") // no policy binds a superuser
	statements := lines(`
		DELETE FROM guarded WHERE k IN (SELECT k FROM guarded ORDER BY k LIMIT 4) RETURNING k
		DELETE FROM guarded WHERE ctid IN (SELECT ctid FROM guarded ORDER BY k LIMIT 4) RETURNING k
		DELETE FROM guarded WHERE k IN (SELECT k FROM guarded ORDER BY k LIMIT 4 FOR UPDATE) RETURNING k
		UPDATE guarded SET v = 1 WHERE k IN (SELECT k FROM guarded ORDER BY k LIMIT 4) RETURNING k
		UPDATE guarded SET v = b.k FROM (SELECT k FROM guarded ORDER BY k LIMIT 4) b WHERE b.k = guarded.k RETURNING v
		SELECT k FROM guarded ORDER BY open, k LIMIT 3 FOR UPDATE
		SELECT k FROM guarded ORDER BY open, k LIMIT 3 FOR UPDATE SKIP LOCKED`)
	w.rolledBack(statements...)
	w.must("CREATE POLICY edits ON guarded FOR UPDATE USING (open)")
	w.rolledBack(statements...)
	w.cluster.refused("DELETE FROM guarded WHERE k NOT IN (SELECT k FROM guarded ORDER BY k DESC LIMIT 15)")

	// The pick takes no lock here, so it can't know whether a row that has changed is still among the first.
	const purge = "DELETE FROM guarded WHERE k IN (SELECT k FROM guarded ORDER BY v, k DESC LIMIT 1)"
	assert.Equal(t, "40001", s.behind(t, "UPDATE guarded SET v = 1 WHERE k = 200", purge, "SELECT").Code)
	assert.Len(t, w.cluster.must("TABLE guarded"), 200)
}

func testBatchesLocks(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create("CREATE DOMAIN cents AS int; CREATE TABLE kept (k int PRIMARY KEY, cents cents, area box DEFAULT '(0,0),(1,1)', nick text COLLATE \"und-x-icu\" DEFAULT 'a')", "kept")
	w.must("INSERT INTO kept SELECT generate_series(1, 12)")
	other := s.twins(t, "public")
	for _, sql := range lines(`
		SELECT k FROM kept ORDER BY k LIMIT 2 FOR UPDATE OF kept
		DELETE FROM kept WHERE k NOT IN (SELECT k FROM kept ORDER BY k DESC LIMIT 5)
		DELETE FROM kept WHERE k % 2 = 0 AND k IN (SELECT k FROM kept ORDER BY k LIMIT 5)
		DELETE FROM kept WHERE k % 2 = 0 AND ctid IN (SELECT ctid FROM kept ORDER BY k LIMIT 5)
		SELECT (SELECT count(*) FROM kept b WHERE b.k = a.k) FROM kept a ORDER BY k LIMIT 2 FOR UPDATE
		DELETE FROM kept USING (SELECT k FROM kept ORDER BY k LIMIT 5) s WHERE s.k = kept.k AND s.k % 2 = 0
		DELETE FROM kept USING (SELECT k FROM kept ORDER BY k LIMIT 5 FOR UPDATE) s, kept b WHERE s.k = kept.k AND b.k = kept.k AND s.k + b.k > 6
		DELETE FROM kept USING (SELECT k, area, nick FROM kept ORDER BY k LIMIT 2) s WHERE s.k = kept.k AND s.nick < 'B' RETURNING s.area`) {
		w.must("BEGIN")
		w.sameInOrder(sql)
		other.sameInOrder("SELECT k FROM kept FOR UPDATE SKIP LOCKED")
		w.must("ROLLBACK")
	}
	w.cluster.refused(lines(`
		SELECT k FROM kept ORDER BY k LIMIT 2 FOR KEY SHARE
		DELETE FROM kept USING (SELECT k, cents FROM kept ORDER BY k LIMIT 2) s WHERE s.k = kept.k RETURNING pg_typeof(s.cents)
		SELECT id FROM kept AS j (id) ORDER BY id LIMIT 2 FOR UPDATE
		SELECT k FROM kept a ORDER BY (SELECT count(*) FROM kept b WHERE b.k = a.k) LIMIT 2 FOR UPDATE`)...)

	w.cluster.must("CREATE ROLE purger LOGIN PASSWORD 'secret'; GRANT SELECT, DELETE ON kept TO purger")
	purger, err := url.Parse(s.URL(0))
	require.NoError(t, err)
	purger.User = url.UserPassword("purger", "secret")
	assert.Len(t, connect(t, purger.String()).must("DELETE FROM kept WHERE k IN (SELECT k FROM kept ORDER BY k LIMIT 5) RETURNING k"), 5)
}

// A commit comes between a batch's search and its last step. The answer must be PostgreSQL's before it, or after it.
func testBatchesBesideCommits(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must("CREATE TABLE queued (k int, place int, buyer int); SELECT zoneproof.shard_table('queued', 'k')")
	race := func(sql, then string) answer {
		c.must("DELETE FROM queued; INSERT INTO queued SELECT n, n, n FROM generate_series(1, 5) n")
		return s.behind(t, "SELECT FROM queued WHERE k = 1 FOR UPDATE", sql, then)
	}
	rows := func(keys ...int) (rows []string) {
		for _, key := range keys {
			rows = append(rows, fmt.Sprintf(` "%d"`, key))
		}
		return rows
	}
	assert.Equal(t, rows(20, 21), race("SELECT k FROM queued ORDER BY place LIMIT 2 FOR UPDATE",
		"DELETE FROM queued WHERE k = 1; INSERT INTO queued VALUES (20, -2, 20), (21, -1, 21)").Rows)
	const newcomers = "INSERT INTO queued VALUES (20, 0, 20), (21, 21, 1)"
	assert.Equal(t, rows(1), race("DELETE FROM queued WHERE buyer IN (SELECT buyer FROM queued ORDER BY place LIMIT 1) RETURNING k", newcomers).Rows)
	assert.Equal(t, rows(1, 2), race("DELETE FROM queued WHERE k NOT IN (SELECT k FROM queued ORDER BY place DESC LIMIT 3) RETURNING k", newcomers).Rows)
	assert.Equal(t, "0A000", race("DELETE FROM queued WHERE buyer IN (SELECT buyer FROM queued ORDER BY place LIMIT 1 FOR UPDATE)", newcomers).Code)
	assert.Len(t, c.must("TABLE queued"), 7)
}

// Its page is full, so the row gets the same few addresses again and again.
func testBatchOfABusyRow(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must("CREATE TABLE accounts (k int PRIMARY KEY, email text, v int, note text); SELECT zoneproof.shard_table('accounts', 'k')")
	c.must("INSERT INTO accounts SELECT g, 'u' || g, 0, repeat('x', 1500) FROM generate_series(1, 60) g")
	var updaters sync.WaitGroup
	var done atomic.Bool
	defer updaters.Wait()
	defer done.Store(true)
	for range 2 {
		updater := connect(t, s.URL(0))
		updaters.Go(func() {
			for !done.Load() {
				updater.do(request{sql: "UPDATE accounts SET v = v + 1 WHERE k = 7"})
			}
		})
	}
	for found, tries := 0, 0; found < 40; tries++ {
		require.Less(t, tries, 80)
		if got := c.do(request{sql: "SELECT k FROM accounts WHERE email = 'u7' LIMIT 1 FOR UPDATE"}); got.Code != "40001" { // as on a starved machine
			require.Equal(t, []string{` "7"`}, got.Rows, got.err)
			found++
		}
	}
}
