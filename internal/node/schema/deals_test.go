package schema_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/wire"
)

// Routers may repeat, delay and drop the steps of a deal, while clients of both shards take one lock in every way.
func TestNoTwoShardsGrantOneLock(t *testing.T) {
	t.Parallel()
	shards := []*shard{startShard(t, 0, 2), startShard(t, 1, 2)}
	key, random := shards[0].keyOn(1), rand.New(rand.NewPCG(1, 2))
	type client struct {
		*backend
		holds, shared bool
	}
	var clients []*client
	for i := range 4 {
		clients = append(clients, &client{backend: shards[i%2].backend(t, owner)})
		clients[i].must("BEGIN")
	}
	var said [2][]wire.Deal
	var granted [2]int
	for step := range 6000 {
		if random.IntN(3) == 0 {
			to, call := random.IntN(2), wire.DealLocks{Spread: true}
			if heard := said[1-to]; heard != nil {
				call.Heard = heard[max(len(heard)-1-int(random.ExpFloat64()*3), 0)]
			}
			switch call.Heard.Shards = []int{1}; random.IntN(16) {
			case 0:
				call.Recall = wire.AllLots
			case 1:
				pgtest.Value(t, shards[0].node, "WITH aged AS (UPDATE zoneproof.lock_recalls SET asked = '-infinity') SELECT 1")
			}
			deal, err := schema.DealLocks(t.Context(), shards[to].node, &call)
			require.NoError(t, err)
			said[to] = append(said[to], *deal)
			continue
		}
		c := clients[random.IntN(len(clients))]
		if random.IntN(5) == 0 {
			c.holds = false
			c.must("ROLLBACK", "SELECT pg_advisory_unlock_all()", "BEGIN ISOLATION LEVEL "+[]string{"READ COMMITTED", "REPEATABLE READ"}[random.IntN(2)], "SELECT")
		} else if !c.holds {
			c.shared = random.IntN(3) == 0
			c.holds = c.value(fmt.Sprintf("SELECT zoneproof.take_lock(%d, false, %t, false, %t) IS TRUE", key, c.shared, random.IntN(2) == 0)) == "t"
			for _, other := range clients {
				require.False(t, other != c && c.holds && other.holds && (!c.shared || !other.shared), "two hold it at step %d", step)
			}
			if c.holds {
				granted[c.index]++
			}
		}
	}
	require.Greater(t, min(granted[0], granted[1]), 20, "both shards had their turns")
}

func TestAShardThatMayHaveLostADealGrantsNoLock(t *testing.T) {
	t.Parallel()
	s := startShard(t, 0, 2)
	b, lock := s.backend(t, owner), fmt.Sprintf("SELECT pg_advisory_xact_lock(%d)", s.keyOn(1))
	b.must("SET lock_timeout = 20", lock)
	require.NoError(t, schema.DoubtDeal(t.Context(), s.node))
	requireState(t, "55P03", b.try(lock))
	deal, err := schema.DealLocks(t.Context(), s.node, &wire.DealLocks{Recall: wire.AllLots})
	require.NoError(t, err)
	requireState(t, "55P03", b.try(lock))
	_, err = schema.DealLocks(t.Context(), s.node, &wire.DealLocks{Heard: *deal})
	require.NoError(t, err)
	b.must(lock)
}
