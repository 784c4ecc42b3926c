package asyncindex

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/move"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/router/mover"
)

// shards are more than a lookup asks without waiting for the feeder.
const shards = 5

func TestAnAsynchronousIndex(t *testing.T) {
	c := devtest.Start(t, dev.Options{Shards: shards, Routers: 3}).Steady()
	s := &stage{Cluster: c, client: client{t, c.Connect(2).PgConn()}}
	s.must("CREATE TABLE sold (k int, buyer int, paid int DEFAULT 0); CREATE INDEX ON sold (buyer)")
	s.must("SELECT zoneproof.shard_table('sold', 'k')")
	key, buyer := s.pick(1), s.pick(2)
	s.must("INSERT INTO sold VALUES (%d, %d)", key, buyer)
	s.must("SELECT zoneproof.global_index('sold', 'buyer', async => true)")
	s.must("SELECT zoneproof.global_index('sold', 'buyer')")
	require.Equal(t, "(sold,buyer,t,t)", s.must("SELECT i FROM zoneproof.indexes i"))
	reader := s.connect(0, fromReplica)
	s.await("the older row is found by the index", func() bool { return reader.route(buyer) == "Route: shard 1" })
	require.Equal(t, s.must("EXPLAIN SELECT * FROM sold")[:len(s.route(buyer))], s.route(buyer), "primaries ask every shard")

	for _, scene := range []func(*stage){outlivesAStuckKeeper, agreesWithOtherSteps, drainsALargeWrite, isSwept, showsTransfersWhole, isDumped, holdsThroughFaults, changesItsKind} {
		scene(s)
	}
}

func outlivesAStuckKeeper(s *stage) {
	s.t.Log("writes wait for no shard that keeps entries, and lookups still find them")
	const keeper = 2
	first, buyer := s.awaitNarrow(0, 0, keeper)
	second, other := s.pick(1), s.pick(keeper)
	lock := s.beneath(keeper)
	lock.must("BEGIN; LOCK zoneproof.entries IN SHARE MODE")
	s.must("INSERT INTO sold VALUES (%d, %d), (%[1]d, %[3]d)", second, buyer, other)
	sold, token := time.Now(), s.must("SHOW zoneproof.token")
	const count = "SELECT count(*) FROM sold WHERE buyer = %d"
	require.Equal(s.t, "2", s.connect(0, fromReplica, fmt.Sprintf("SET zoneproof.token = '%s'", token)).must(count, buyer))

	s.t.Log("so does one that has read the row")
	reader := s.connect(1, fromReplica)
	s.await("a replica has the older row", func() bool { return reader.must("SELECT count(*) FROM sold WHERE k = %d", first) == "1" }) // another shard's may lag
	s.await("a replica has the row", func() bool { return reader.must("SELECT count(*) FROM sold WHERE k = %d", second) == "2" })
	require.Equal(s.t, "2", reader.must(count, buyer))

	s.t.Log("a commit across shards shows whole, although one of its rows has no entry")
	s.must("UPDATE sold SET paid = CASE k WHEN %d THEN 1 ELSE -1 END WHERE k IN (%[1]d, %d) AND buyer = %d", first, second, buyer)
	reader = s.connect(1, fromReplica)
	s.await("a replica has the commit", func() bool { return reader.must("SELECT paid FROM sold WHERE k = %d", first) == "1" })
	require.Equal(s.t, "0", reader.must("SELECT sum(paid) FROM sold WHERE buyer = %d", buyer))

	time.Sleep(time.Until(sold.Add(staleness)))
	require.Equal(s.t, "1", s.connect(0, fromReplica).must(count, other))
	s.t.Log("other shards' values keep their narrow lookups")
	s.awaitNarrow(0, 1, 3)
	lock.must("ROLLBACK")
	s.awaitEmptyOutboxes()
}

func agreesWithOtherSteps(s *stage) {
	s.t.Log("a query that reads a row by its key also finds it by the index, although it has no entry")
	const keeper = 2
	s.awaitNarrow(1, 0, keeper)
	key, buyer := s.pick(1), s.pick(keeper)
	lock := s.beneath(keeper)
	lock.must("BEGIN; LOCK zoneproof.entries IN SHARE MODE")
	s.must("INSERT INTO sold VALUES (%d, %d)", key, buyer)
	s.await("a replica has the row", func() bool {
		counts := s.connect(1, fromReplica).must("SELECT concat((SELECT count(*) FROM sold WHERE k = %d), (SELECT count(*) FROM sold WHERE buyer = %d))", key, buyer)
		require.Contains(s.t, []string{"00", "11"}, counts)
		return counts == "11"
	})
	lock.must("ROLLBACK")
	s.awaitEmptyOutboxes()
}

func showsTransfersWhole(s *stage) {
	s.t.Log("a lookup sees all of a commit across shards that has just stored or changed a row")
	for round := range 12 {
		first, buyer := s.awaitNarrow(0, round%shards, 2)
		second, reader := s.pick((round+1)%shards), s.connect(round%3, fromReplica)
		const lookup = "SELECT paid FROM sold WHERE buyer = %d ORDER BY 1"
		s.await("the reader has seen the first row", func() bool { return reader.must(lookup, buyer) == "0" }) // until then it may lack that too
		store := fmt.Sprintf("INSERT INTO sold VALUES (%d, %d)", second, buyer)
		if round%2 == 0 {
			s.must("%s", store)
			store = ""
		}
		s.must("%s; UPDATE sold SET paid = CASE k WHEN %d THEN 1 ELSE -1 END WHERE k IN (%[2]d, %d)", store, first, second)
		s.await("the commit shows", func() bool {
			paid := reader.must(lookup, buyer)
			require.Contains(s.t, []string{"0", "0\n0", "-1\n1"}, paid)
			return paid == "-1\n1"
		})
	}
}

func drainsALargeWrite(s *stage) {
	s.t.Log("a write that takes many listings is found at once with its token")
	const from, rows = 1 << 20, 20000
	writer, key := s.connect(0, fromReplica), s.pick(3)
	writer.must("INSERT INTO sold SELECT %d, n FROM generate_series(%d + 1, %[2]d + %d) n", key, from, rows)
	for n := rows; n > 0; n -= 1000 {
		require.Equal(s.t, "1", writer.must("SELECT count(*) FROM sold WHERE buyer = %d", from+n))
	}
	s.awaitEmptyOutboxes()
	require.Equal(s.t, rows, s.entriesOf(3))
	s.must("DELETE FROM sold WHERE k = %d", key)
}

// entriesOf counts those that point to a shard.
func (s *stage) entriesOf(shard int) (count int) {
	for keeper := range s.Shards() {
		count += strings.Count(s.beneath(keeper).must("SELECT 'x' FROM zoneproof.entries WHERE shard = %d", shard), "x")
	}
	return count
}

func isSwept(s *stage) {
	s.t.Log("a sweep leaves just the entries of rows, and a value may come back")
	s.must("SELECT zoneproof.sweep_global_indexes()")
	require.Zero(s.t, s.entriesOf(3))
	s.must("INSERT INTO sold VALUES (%d, %d)", s.pick(3), 1<<20+1)
	s.awaitEmptyOutboxes()
	require.Equal(s.t, 1, s.entriesOf(3))
}

func isDumped(s *stage) {
	var dump strings.Builder
	require.NoError(s.t, move.Dump{URL: s.URL(0), Progress: new(strings.Builder)}.Run(s.t.Context(), &dump))
	require.Contains(s.t, dump.String(), "zoneproof.global_index('public.sold', 'buyer', true)")
}

func holdsThroughFaults(s *stage) {
	s.Unsteady()
	c := s.check()
	c.progress(s)
	after := func(what string) {
		s.t.Log(what)
		c.progress(s)
		s.awaitNarrow(2, 4, 0)
	}
	s.Pause("router:0", "router:1")
	after("two routers are frozen")
	s.Resume("router:0", "router:1")
	s.client = s.connect(0)
	s.Kill("router:2")
	s.awaitNarrow(0, 4, 0)
	s.Start("router:2")
	s.client = s.connect(2)
	after("the third has been killed")

	s.Kill("zone:a")
	after("a zone is lost, with no control plane")
	s.Start("zone:a")
	s.WaitWhole()
	s.Cut("zone:b")
	after("another zone is cut off")
	s.Heal("zone:b")
	s.WaitWhole()

	s.StartShard()
	router := admin.Remote(s.URL(2))
	require.NoError(s.t, router.Join(s.t.Context(), shards, admin.Joining{MaxHold: "5s"}))
	report, err := router.Move(s.t.Context(), fmt.Sprintf("split(0, %d, max_hold => '5s')", shards))
	require.NoError(s.t, err)
	moved, err := router.Follow(s.t.Context(), report.Moves[0], func(mover.Status) {})
	require.NoError(s.t, err)
	require.True(s.t, moved.Complete(), "%s", moved)
	after("an added shard has taken rows and entries")
	s.awaitNarrow(1, shards, shards)
	c.finish(s)
	s.awaitEmptyOutboxes()
}

func changesItsKind(s *stage) {
	const kind = "SELECT async FROM zoneproof.indexes WHERE ready"
	requireSynchronous := func() {
		buyer := s.pick(0)
		s.must("INSERT INTO sold VALUES (%d, %d)", s.pick(1), buyer)
		require.Equal(s.t, "f", s.must(kind))
		require.Equal(s.t, "Route: shard 1", s.route(buyer))
	}
	s.must("SELECT zoneproof.global_index('sold', 'buyer', false)")
	requireSynchronous()
	s.must("SELECT zoneproof.global_index('sold', 'buyer', true)")
	require.Equal(s.t, "t", s.must(kind))

	s.t.Log("a unique key has the entries come first, those that are late included")
	s.must("DELETE FROM sold WHERE paid <> 0")
	key, buyer := s.pick(1), s.pick(2)
	s.must("INSERT INTO sold VALUES (%d, %d)", key, buyer)
	s.must("CREATE UNIQUE INDEX ON sold (buyer)")
	_, err := ask(s.t.Context(), s.conn, "INSERT INTO sold VALUES (%d, %d)", s.pick(3), buyer)
	require.ErrorContains(s.t, err, "23505")
	s.must("SELECT zoneproof.global_index('sold', 'buyer', true)")
	requireSynchronous()
}
