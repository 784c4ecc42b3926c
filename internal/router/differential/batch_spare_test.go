package differential

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
)

func testBatchesSpareLocks(t *testing.T, s servers) {
	w, other := s.twins(t, "public"), s.twins(t, "public")
	w.create(`CREATE TABLE spare (k int, v int) PARTITION BY LIST (v); CREATE TABLE spare_0 PARTITION OF spare FOR VALUES IN (0);
		CREATE TABLE spare_1 PARTITION OF spare DEFAULT`, "spare")
	w.must("INSERT INTO spare SELECT generate_series(1, 6), 0")
	const joined = " (SELECT k, k * 10 AS ten FROM spare ORDER BY k LIMIT 5) s WHERE s.k = spare.k AND s.k % 2 = 1 RETURNING "
	sqls := lines(`
		WITH s AS (SELECT k FROM spare ORDER BY k LIMIT 4) DELETE FROM spare USING s WHERE s.k = spare.k AND s.k > 2 RETURNING *
		UPDATE spare SET (v) = ROW(s.k) FROM (SELECT k FROM spare ORDER BY k LIMIT 4) s WHERE s.k = spare.k AND s.k > 2
		DELETE FROM spare USING (SELECT k FROM spare ORDER BY k LIMIT 4) s WHERE s.k = spare.k AND s.k > 9 RETURNING *`)
	for _, outputs := range []string{"s.k", "*", "ten", "s.ten + v", "s"} {
		sqls = append(sqls, "DELETE FROM spare USING"+joined+outputs, "UPDATE spare SET v = 1 FROM"+joined+outputs)
	}
	for _, sql := range sqls {
		w.must("BEGIN")
		w.sameInOrder(sql)
		assert.Equal(t, other.stock.do(request{sql: "SELECT k FROM spare FOR UPDATE SKIP LOCKED"}), other.cluster.do(request{sql: "SELECT k FROM spare FOR UPDATE SKIP LOCKED"}), sql)
		w.must("ROLLBACK")
	}

	// It doesn't wait for a row that it leaves out, and it searches again for one that it changes.
	const purge = "DELETE FROM spare USING" + joined + "ten"
	other.cluster.must("SET zoneproof.idle_lock_timeout = '1min'; BEGIN; UPDATE spare SET v = 0 WHERE k = 2")
	got := s.behind(t, "DELETE FROM spare WHERE k = 3", "SET lock_timeout = '30s'; "+purge, "SELECT")
	assert.Equal(t, []string{` "10"`, ` "50"`}, got.Rows, got.err)
	other.cluster.must("ROLLBACK")

	// A row that it has left out stays out, though it comes to meet the conditions while the batch waits.
	for i, key := range []string{"PRIMARY KEY", ""} {
		named := func(sql string) string { return strings.ReplaceAll(sql, "errands", fmt.Sprint("errands", i)) }
		w.create(named("CREATE TABLE errands (k int "+key+", ready bool)"), named("errands"))
		w.must(named("INSERT INTO errands SELECT k, k <> 2 FROM generate_series(1, 4) k"))
		const start = "UPDATE errands e SET ready = false FROM (SELECT k FROM errands ORDER BY k LIMIT 3) s WHERE e.ready AND "
		got = s.behind(t, named("SELECT FROM errands WHERE k = 1 FOR UPDATE"), named(start+"e.k = s.k RETURNING *"), named("UPDATE errands SET ready = true WHERE k = 2"))
		assert.ElementsMatch(t, []string{` "1" "f" "1"`, ` "3" "f" "3"`}, got.Rows, got.err)
		w.cluster.refused(named(start + "e.k = s.k + 1 RETURNING *")) // that reaches a row outside the batch
	}
}

func testLocksOfAnEarlierSearch(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	for i, batch := range []string{
		"SELECT k FROM pushed%[1]d ORDER BY k LIMIT 2 FOR UPDATE",
		"DELETE FROM pushed%[1]d WHERE k IN (SELECT k FROM pushed%[1]d ORDER BY k LIMIT 2) RETURNING k",
		"SELECT FROM pushed%[1]d WHERE k = 5 FOR UPDATE; SAVEPOINT s; SELECT k FROM pushed%[1]d ORDER BY k LIMIT 2 FOR UPDATE; RELEASE s",
		"SELECT k FROM pushed%[1]d WHERE k <> 3 ORDER BY k LIMIT 1 FOR UPDATE",
	} {
		named := func(sql string) string { return fmt.Sprintf(sql, i) }
		c.must(named("CREATE TABLE pushed%[1]d (k int, v int); SELECT zoneproof.shard_table('pushed%[1]d', 'k'); INSERT INTO pushed%[1]d VALUES (3), (4), (5)"))
		got := s.behind(t, named("UPDATE pushed%d SET v = 1 WHERE k = 4"), "BEGIN; "+named(batch), named("INSERT INTO pushed%d VALUES (1), (2)"))
		assert.Contains(t, got.Rows, ` "1"`, got.err)
		free := [][]string{{"3"}, {"4"}, {"5"}}
		if i == 2 { // the transaction keeps what it had locked before
			free = free[:2]
		}
		assert.ElementsMatch(t, free, c.must(named("SELECT k FROM pushed%d WHERE k > 2 FOR UPDATE SKIP LOCKED")), batch)
	}
}

// In each round the batch locks an even row, and waits for an odd one. That changes, and the next two rows take the first places.
func testLocksOfManySearches(t *testing.T, s servers) {
	const rounds = 10
	c := connect(t, s.URL(0))
	c.must("CREATE TABLE churned (k int, id int, place int); SELECT zoneproof.shard_table('churned', 'k')")
	c.must(fmt.Sprintf("INSERT INTO churned SELECT 1, id, id FROM generate_series(0, %d) id", 2*rounds+1))
	holders := make([]client, rounds)
	for i := range holders {
		holders[i] = connect(t, s.URL(0))
		holders[i].must(fmt.Sprintf("SET zoneproof.idle_lock_timeout = 0; BEGIN; SELECT FROM churned WHERE k = 1 AND id = %d FOR KEY SHARE", 2*i+1))
	}
	waiter, got := connect(t, s.URL(0)), make(chan answer, 1)
	go func() {
		got <- waiter.do(request{sql: "BEGIN; SELECT id FROM churned ORDER BY place, id LIMIT 2 FOR UPDATE"})
	}()
	for i, holder := range holders {
		c.awaitWaiter(holder)
		for id := 2*i + 1; id <= 2*i+3; id++ {
			holder.must(fmt.Sprintf("UPDATE churned SET place = -(id / 2) WHERE k = 1 AND id = %d", id))
		}
		holder.must("COMMIT")
	}
	require.Equal(t, []string{fmt.Sprintf(` "%d"`, 2*rounds), fmt.Sprintf(` "%d"`, 2*rounds+1)}, (<-got).Rows)
	var err error
	if len(c.must("SELECT FROM churned WHERE k = 1 FOR UPDATE SKIP LOCKED")) < 2*rounds {
		err = errors.New("a row that others have pushed out of the batch is locked")
	}
	knownbug.Expect(t, "batch-locks-spare-rows", err, "pushed out of the batch is locked")
}

// The batch locks row 2 and waits for row 3. Meanwhile row 1, which it has spared and another holds, comes to need a lock.
func testSparedRowsKeepTheOrder(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must("CREATE TABLE woken (k int, id int, ready bool, PRIMARY KEY (k, id)); SELECT zoneproof.shard_table('woken', 'k')")
	c.must("INSERT INTO woken VALUES (1, 1, false), (1, 2, true), (1, 3, true)")
	first, last := connect(t, s.URL(0)), connect(t, s.URL(0))
	const hold = "SET zoneproof.idle_lock_timeout = 0; BEGIN; SELECT FROM woken WHERE k = 1 AND id = %d FOR KEY SHARE"
	first.must(fmt.Sprintf(hold, 1))
	last.must(fmt.Sprintf(hold, 3))
	waiter, got := connect(t, s.URL(0)), make(chan answer, 1)
	go func() {
		got <- waiter.do(request{sql: "DELETE FROM woken w USING (SELECT k, id FROM woken ORDER BY id LIMIT 3) s WHERE w.k = s.k AND w.id = s.id AND ready RETURNING *"})
	}()
	c.awaitWaiter(last)
	last.must("UPDATE woken SET ready = true WHERE k = 1 AND id <> 2; COMMIT")
	c.awaitWaiter(first)
	var err error
	if len(first.must("SELECT FROM woken WHERE k = 1 AND id = 2 FOR UPDATE SKIP LOCKED")) == 0 {
		err = errors.New("the batch waits for its first row while it holds a later one")
	}
	first.must("COMMIT")
	assert.Len(t, (<-got).Rows, 3)
	knownbug.Expect(t, "sorted-locks-deadlock", err, "holds a later one")
}
