package scenario

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/topology"
)

const (
	indexSQL = "SELECT zoneproof.global_index('sold', 'buyer')"
	sweepSQL = "SELECT zoneproof.sweep_global_indexes()"
)

// newSale returns a stage of two shards with an empty table, sold, and a key of each shard.
func newSale(t *testing.T) (s *stage, keys [2]int) {
	s = newStage(t, dev.Options{Shards: 2})
	s.must("CREATE TABLE IF NOT EXISTS sold (k int, buyer int, PRIMARY KEY (k, buyer))")
	s.must("SELECT zoneproof.shard_table('sold', 'k')")
	return s, [2]int{s.keyOn(0), s.keyOn(1)}
}

func sellSQL(key, buyer int) string {
	return fmt.Sprintf("INSERT INTO sold VALUES (%d, %d) ON CONFLICT DO NOTHING", key, buyer)
}

func findSQL(buyer int) string { return fmt.Sprint("SELECT count(*) FROM sold WHERE buyer = ", buyer) }

// buyerOn returns a buyer whose entries one of two shards keeps.
func buyerOn(shard, from int) int {
	for int(topology.HashInteger(int64(from))>>63) != shard {
		from++
	}
	return from
}

// entries counts those of both shards.
func (s *stage) entries() (count int) {
	for shard := range 2 {
		var own int
		_, err := fmt.Sscan(s.peek(s.Primary(shard), "SELECT count(*) FROM zoneproof.entries").value, &own)
		require.NoError(s.t, err)
		count += own
	}
	return count
}

// repeat runs work with the numbers from 1 until stop is called, which returns the last.
func repeat(t *testing.T, work func(n int)) (stop func() int) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	last := 0
	running.Go(func() {
		for ; ctx.Err() == nil; last++ {
			work(last + 1)
		}
	})
	stop = func() int { cancel(); running.Wait(); return last }
	t.Cleanup(func() { stop() })
	return stop
}

// Shard 1 stores no entries for a while, so that one build loses its router halfway, and the next a primary.
func TestAGlobalIndexIsBuiltThroughFaultsUnderWrites(t *testing.T) {
	const older = 3000
	s, keys := newSale(t)
	for _, key := range keys {
		s.must(fmt.Sprintf("INSERT INTO sold SELECT %d, -n FROM generate_series(1, %d) n ON CONFLICT DO NOTHING", key, older))
	}
	stop := repeat(t, func(n int) {
		s.must(sellSQL(keys[0], n))
		s.must(sellSQL(keys[1], n))
		assert.Equal(t, "2", s.must(findSQL(n)), "buyer %d", n)
	})
	keeper := s.Primary(1)
	s.beneath(keeper).must("BEGIN; LOCK zoneproof.entries IN SHARE MODE")
	built := (&client{t, s.Connect(0).PgConn()}).send(indexSQL)
	s.await("the build has begun", func() bool { return s.must("SELECT count(*) FROM zoneproof.indexes") == "1" })
	s.Kill("router:0")
	require.Error(t, (<-built).err)
	assert.Equal(t, "f", s.must("SELECT ready FROM zoneproof.indexes"))
	s.Start("router:0")

	built = (&client{t, s.Connect(1).PgConn()}).send(indexSQL)
	s.await("the second build waits", func() bool {
		return s.peek(keeper, "SELECT count(*) > 0 FROM pg_locks WHERE relation = 'zoneproof.entries'::regclass AND NOT granted").value == "t"
	})
	s.Kill(keeper.Name)
	if got := <-built; got.err != nil { // the failover fell on one of its two transactions
		s.requireFailure(got)
		s.must(indexSQL)
	}
	s.Start(keeper.Name)
	assert.Equal(t, "t", s.must("SELECT ready FROM zoneproof.indexes"))
	s.switchover(0, "")
	assert.Equal(t, 2*(older+stop()), s.entries())
	assert.Equal(t, "2", s.must(findSQL(-older)))
}

// A buyer's one row moves from shard 0 to a shard that has no entry yet.
func TestALookupSeesAllOfAMove(t *testing.T) {
	s, keys := newSale(t)
	s.must(indexSQL)
	mover := &client{t, s.Connect(0).PgConn()}
	// The readers learn of the entries at once, but are slow to reach the rows.
	s.delay(1, 0, 60*time.Millisecond)
	for i, lookup := range []string{
		"SELECT 1 FROM sold WHERE buyer = %d", "SELECT 1 FROM sold WHERE buyer = %d ORDER BY k",
		"UPDATE sold SET buyer = buyer WHERE buyer = %d", "BEGIN; SELECT 1; SELECT 1 FROM sold WHERE buyer = %d",
	} {
		for round := range 3 {
			buyer, reader := buyerOn(1, 100*(3*i+round)), &client{t, s.Connect(1).PgConn()}
			mover.must(sellSQL(keys[0], buyer))
			found := reader.send(fmt.Sprintf(lookup, buyer))
			time.Sleep(time.Duration(round) * tick)
			mover.must(fmt.Sprintf("DELETE FROM sold WHERE k = %d AND buyer = %d; %s", keys[0], buyer, sellSQL(keys[1], buyer)))
			got := <-found
			require.NoError(t, got.err)
			if i != 2 { // as in PostgreSQL, an UPDATE passes over a row that is deleted after its snapshot
				assert.Equal(t, "SELECT 1", got.tag, lookup)
			}
			reader.must("ROLLBACK")
		}
	}
}

func TestSweepsRemoveOnlyStaleEntries(t *testing.T) {
	s, keys := newSale(t)
	s.must(indexSQL)
	// This row has its entry, but is not committed when the sweep begins.
	slow := s.near(s.a, "SET zoneproof.idle_lock_timeout = 0", "BEGIN", sellSQL(keys[0], -1))
	swept := s.near(s.b).send(sweepSQL)
	time.Sleep(moment)
	slow.must("COMMIT")
	require.NoError(t, (<-swept).err)
	assert.Equal(t, 1, s.entries())

	// This one has its entry before the sweep, and reaches its shard after it.
	s.delay(0, 0, 250*time.Millisecond)
	late := (&client{t, s.Connect(0).PgConn()}).send(sellSQL(keys[0], buyerOn(1, 1<<20)))
	s.await("the entry is written", func() bool { return s.entries() == 2 })
	(&client{t, s.Connect(1).PgConn()}).must(sweepSQL)
	require.NoError(t, (<-late).err)
	assert.Equal(t, 2, s.entries())
	s.Heal("router:0")
	s.Steady()

	var sweeps atomic.Int64
	stop := repeat(t, func(int) { s.must(sweepSQL); sweeps.Add(1) })
	kept := 0
	for n := 1; n <= 50 || sweeps.Load() < 3; n++ {
		s.must(sellSQL(keys[n%2], n))
		s.must(fmt.Sprintf("BEGIN; %s; ROLLBACK", sellSQL(keys[1-n%2], n)))
		if kept++; n%3 == 0 {
			s.must(fmt.Sprint("DELETE FROM sold WHERE buyer = ", n))
			kept--
		}
	}
	stop()
	s.await("only the rows' entries are left", func() bool { s.must(sweepSQL); return s.entries() <= 2+kept })
	assert.Equal(t, 2+kept, s.entries())

	s.must("SELECT zoneproof.drop_global_index('sold', 'buyer')")
	s.must(sweepSQL)
	assert.Zero(t, s.entries())
}

// Each transaction of the build has written on shard 0, and waits for a lock on shard 1, when it loses the first part, as in a failover.
func TestABuildOfAGlobalIndexRepeatsEitherTransaction(t *testing.T) {
	s, keys := newSale(t)
	s.must(sellSQL(keys[0], buyerOn(1, 0)))
	s.must(sellSQL(keys[1], buyerOn(0, 0)))
	keeper := s.Primary(1)
	losePart := func(lock *client, awaited string) {
		s.awaitBeneath(keeper, "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND "+awaited, "t")
		require.Equal(t, "t", s.beneath(s.p).must(`SELECT bool_and(pg_terminate_backend(pid, 60000))
			FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND usename <> current_user`))
		lock.must("ROLLBACK")
	}
	table, entries, row := s.beneath(keeper), s.beneath(keeper), s.beneath(keeper)
	table.must("BEGIN; LOCK public.sold IN SHARE MODE")
	entries.must("BEGIN; LOCK zoneproof.entries IN SHARE MODE")
	built := (&client{t, s.Connect(0).PgConn()}).send(indexSQL)
	losePart(table, "relation = 'public.sold'::regclass")

	s.await("the first transaction has committed", func() bool {
		require.Empty(t, built)
		return s.peek(keeper, "SELECT count(*) FROM zoneproof.global_indexes").value == "1"
	})
	row.must("BEGIN; SELECT id FROM zoneproof.global_indexes FOR SHARE")
	entries.must("ROLLBACK")
	losePart(row, "locktype = 'transactionid'")

	require.NoError(t, (<-built).err)
	assert.Equal(t, "t", s.must("SELECT ready FROM zoneproof.indexes"))
	assert.Equal(t, 2, s.entries())
}
