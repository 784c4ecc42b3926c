package txn

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

func (c *fakeCluster) ExpectRetry(shard int, retry *wire.Retry) {
	c.note("%d: expect %d, aged %s", shard, retry.Opening, retry.Waited)
}

// buy begins a block that writes a key, and returns how much older than its request that is queued as.
func buy(t *testing.T, co *Coordinator, d *fakeDoor, key uint64) time.Duration {
	t.Helper()
	require.NoError(t, co.Apply(&plan.Plan{Kind: plan.Begin}, ""))
	at := &Place{Shard: 1, Catalog: co.Catalog(), Flags: wire.Writes, Scope: wire.OneKey, Key: key}
	require.NoError(t, co.Enqueue(at, wire.Step{Op: wire.Query, SQL: "a", Flags: at.Flags}, 0))
	require.NoError(t, co.Flush())
	return d.arrived.Sub(d.born)
}

func TestARetryKeepsItsPlaceAFewTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const wait = 400 * time.Millisecond
		d := new(fakeDoor)
		co, _ := behindFakeDoor(t, d)
		try := func(key uint64, end plan.Kind) time.Duration {
			start := buy(t, co, d, key)
			time.Sleep(wait)
			require.NoError(t, co.Apply(&plan.Plan{Kind: end}, ""))
			return start
		}
		for _, want := range []time.Duration{0, wait, 2 * wait, mostHeadStart, 0} {
			require.Equal(t, want, try(7, plan.Rollback))
		}
		require.Zero(t, try(8, plan.Commit), "it has another key")
		require.Zero(t, try(8, plan.Rollback), "the last one committed")
		time.Sleep(retryTime)
		require.Zero(t, try(8, plan.Rollback), "it has come too late")
		require.NotContains(t, d.log, "1: expect 7, aged 400ms", "a client that rolls back keeps its connection")
	})
}

func TestAShardExpectsTheRetryOfALostTransaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := new(fakeDoor), new(fakeDoor)
		co, carried := behindFakeDoor(t, first)
		buy(t, co, first, 7)
		began, keeps, state := time.Now(), carried.Keeps(nil), carried.AtRest(false)
		time.Sleep(100 * time.Millisecond)
		first.lose, first.fate = 1, wire.NotApplied
		fail := func(co *Coordinator) {
			require.Equal(t, pgmsg.CodeRetry, co.Fail(pgmsg.AsPgError(co.Apply(&plan.Plan{Kind: plan.Commit}, ""))).Code)
		}
		fail(co)
		require.Contains(t, first.log, "1: expect 7, aged 100ms")

		co, carried = behindFakeDoor(t, second)
		for _, keep := range keeps {
			require.NoError(t, carried.Adopt(keep.Key[0], keep.Key[1:], keep.Value))
		}
		carried.Restore(state)
		carried.Arrived(began)
		fail(co)
		require.Equal(t, []string{"1: expect 7, aged 100ms"}, second.log, "its router was lost too")
	})
}
