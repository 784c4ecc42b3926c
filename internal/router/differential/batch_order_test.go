package differential

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"zoneproof/internal/lab/knownbug"
)

// While a batch waits for a row, it holds all those before it and none after it, whichever their shards.
func testBatchesLockInOrder(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must("CREATE TABLE sorted (k int PRIMARY KEY, v int); SELECT zoneproof.shard_table('sorted', 'k'); INSERT INTO sorted SELECT generate_series(1, 9), 0")
	for _, batch := range []string{
		"SELECT k FROM sorted ORDER BY k LIMIT 9 FOR UPDATE",
		"UPDATE sorted SET v = 0 WHERE k IN (SELECT k FROM sorted ORDER BY k LIMIT 9 FOR UPDATE) RETURNING k",
		"UPDATE sorted SET v = 0 WHERE k IN (SELECT k FROM sorted ORDER BY k FOR UPDATE) RETURNING k",
		"UPDATE sorted SET v = 0 FROM (SELECT k FROM sorted ORDER BY k FOR UPDATE) s WHERE s.k = sorted.k RETURNING s.k",
		"WITH s AS (SELECT k FROM sorted ORDER BY k FOR UPDATE) UPDATE sorted SET v = 0 FROM s WHERE s.k = sorted.k RETURNING s.k",
	} {
		for busy := 1; busy < 9; busy += 3 {
			then := fmt.Sprintf(`SELECT 1 / (NOT EXISTS (SELECT FROM sorted WHERE k = %d FOR UPDATE SKIP LOCKED))::int;
				SELECT FROM sorted WHERE k > %d FOR UPDATE NOWAIT; UPDATE sorted SET v = 1 WHERE k > %[2]d`, busy-1, busy)
			got := s.behind(t, fmt.Sprintf("UPDATE sorted SET v = 1 WHERE k = %d", busy), batch, then)
			assert.Len(t, got.Rows, 9, "%s behind row %d: %v", batch, busy, got.err)
		}
	}
	got := s.behind(t, "SELECT FROM sorted WHERE k = 8 FOR UPDATE", "SELECT k FROM sorted ORDER BY k DESC LIMIT 5 FOR SHARE", "SELECT FROM sorted WHERE k < 8 FOR UPDATE NOWAIT")
	assert.Equal(t, []string{` "9"`, ` "8"`, ` "7"`, ` "6"`, ` "5"`}, got.Rows)
	c.must("BEGIN; SELECT FROM sorted WHERE k = 3 FOR UPDATE")

	// The batch's own savepoints must not disturb the client's.
	other := connect(t, s.URL(0))
	other.must("BEGIN; UPDATE sorted SET v = 7 WHERE k = 9; SAVEPOINT s")
	assert.Equal(t, "55P03", other.do(request{sql: "SELECT k FROM sorted ORDER BY k LIMIT 5 FOR UPDATE NOWAIT"}).Code)
	other.must("ROLLBACK TO s")
	assert.Len(t, c.must("SELECT FROM sorted FOR UPDATE SKIP LOCKED"), 8)
	other.must("COMMIT")
	assert.Equal(t, [][]string{{"9"}}, c.must("SELECT k FROM sorted WHERE v = 7"))
}

// Whether or not a subquery's rows can be locked ahead, its statement does what it does on PostgreSQL.
func testSortedSubqueries(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create("CREATE TABLE ahead (k int PRIMARY KEY, v int)", "ahead")
	w.must("INSERT INTO ahead SELECT k, k % 7 FROM generate_series(1, 1200) k")
	w.rolledBack(lines(`
		UPDATE ahead SET v = v + 1 WHERE k IN (SELECT k FROM ahead ORDER BY v, k FOR UPDATE) RETURNING *
		DELETE FROM ahead WHERE k IN (SELECT k FROM ahead WHERE k < 9 ORDER BY k FOR KEY SHARE) RETURNING k
		DELETE FROM ahead WHERE k IN (SELECT k FROM ahead WHERE v > 9 ORDER BY k FOR UPDATE) RETURNING k
		DELETE FROM ahead a WHERE k < 9 AND EXISTS (SELECT FROM ahead b WHERE b.k = a.k ORDER BY v FOR UPDATE) RETURNING k
		WITH s AS (SELECT * FROM ahead WHERE k < 9 ORDER BY 2 FOR SHARE) DELETE FROM ahead USING s WHERE s.k = ahead.k RETURNING s.*`)...)
	for _, wrong := range []string{"1 / v", "missing"} {
		r := request{sql: "UPDATE ahead SET v = " + wrong + " WHERE k IN (SELECT k FROM ahead WHERE k < 9 ORDER BY k FOR UPDATE)"}
		assert.Equal(t, w.stock.do(r).Code, w.cluster.do(r).Code, wrong)
	}
	for _, binary := range []bool{false, true} {
		r := request{
			sql:    "UPDATE ahead SET v = $2 WHERE k IN (SELECT k FROM ahead WHERE k = ANY ($1) ORDER BY k FOR UPDATE) RETURNING *",
			params: []string{"'{1,2,3,4,5}'", "5"}, extended: true, binary: binary,
		}
		want := w.stock.do(r)
		require.Len(t, want.Rows, 5, want.err)
		assert.Equal(t, want, w.cluster.do(r))
	}
}

// Some lock their rows with a batch, and some one by one. No interleaving may deadlock.
func testACrowdThatLocksInOrder(t *testing.T, s servers) {
	connect(t, s.URL(0)).must("CREATE TABLE purses (k int PRIMARY KEY, v int); SELECT zoneproof.shard_table('purses', 'k'); INSERT INTO purses SELECT generate_series(0, 5), 0")
	var crowd errgroup.Group
	for i := range 4 {
		c, random := connect(t, s.URL(0)), rand.New(rand.NewPCG(1, uint64(i)))
		c.must("SET zoneproof.idle_lock_timeout = 0")
		crowd.Go(func() error {
			for range 10 {
				low, sql := random.IntN(4), ""
				if i%2 == 0 {
					sql = fmt.Sprintf("SELECT k FROM purses WHERE k >= %d ORDER BY k LIMIT 3 FOR UPDATE;", low)
				}
				for k := range 3 {
					sql += fmt.Sprintf("UPDATE purses SET v = v + 1 WHERE k = %d;", low+k)
				}
				if got := c.do(request{sql: sql}); got.Code != "" && got.Code != "40001" { // as on a starved machine
					return got.err
				}
			}
			return nil
		})
	}
	require.NoError(t, crowd.Wait())
}

func testUpsertsLockInOrder(t *testing.T, s servers) {
	c, holder, upserter := connect(t, s.URL(0)), connect(t, s.URL(0)), connect(t, s.URL(0))
	keys := keysApart(c)
	c.must(keys.Replace("CREATE TABLE tallies (k int PRIMARY KEY, v int); SELECT zoneproof.shard_table('tallies', 'k'); INSERT INTO tallies VALUES (KA), (KB)"))
	holder.must(keys.Replace("SET zoneproof.idle_lock_timeout = 0; BEGIN; UPDATE tallies SET v = 1 WHERE k = KB"))
	got := make(chan answer, 1)
	go func() {
		got <- upserter.do(request{sql: keys.Replace("INSERT INTO tallies VALUES (KB), (KA) ON CONFLICT (k) DO UPDATE SET v = 2")})
	}()
	c.awaitWaiter(holder)
	var err error
	if len(c.must(keys.Replace("SELECT FROM tallies WHERE k = KA FOR UPDATE SKIP LOCKED"))) == 0 {
		err = errors.New("an upsert holds its second row while it waits for its first")
	}
	holder.must("COMMIT")
	require.Empty(t, (<-got).Code)
	knownbug.Expect(t, "sorted-locks-deadlock", err, "holds its second row")
}
