package commits

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/footprint"
	"zoneproof/internal/wire"
)

// shard is a primary with no PostgreSQL. Its snapshot is the set of transactions committed.
type shard struct {
	*Order
	committed sync.Map
}

func sitOut(wait Wait) {
	for wait != nil {
		next := wait()
		if next == nil {
			return
		}
		<-next
	}
}

// onEach is one round of messages, each of which takes its own time.
func onEach(shards []*shard, do func(i int, s *shard)) {
	var round sync.WaitGroup
	for i, s := range shards {
		round.Go(func() {
			time.Sleep(rand.N(time.Millisecond << rand.N(6)))
			do(i, s)
		})
	}
	round.Wait()
}

func commit(t *testing.T, shards []*shard, gid string) {
	var proposed [2]wire.Stamp
	onEach(shards, func(i int, s *shard) { proposed[i] = s.Prepared(gid) })
	onEach(shards, func(_ int, s *shard) {
		assert.NoError(t, s.committing(t.Context(), gid, max(proposed[0], proposed[1])))
		time.Sleep(rand.N(time.Millisecond))
		s.committed.Store(gid, nil)
		s.finished(gid)
	})
}

// read counts the shards on which a cut sees each transaction.
func read(t *testing.T, shards []*shard) map[any]int {
	var mu sync.Mutex
	var stamp wire.Stamp
	holds, seen := make([]*hold, len(shards)), map[any]int{}
	onEach(shards, func(i int, s *shard) {
		hold, proposed := s.beginHold(&footprint.Everything, time.Hour)
		mu.Lock()
		defer mu.Unlock()
		holds[i], stamp = hold, max(stamp, proposed)
	})
	onEach(shards, func(i int, s *shard) {
		sitOut(holds[i].fix(stamp))
		time.Sleep(rand.N(time.Millisecond))
		mu.Lock()
		for gid := range s.committed.Range {
			seen[gid]++
		}
		mu.Unlock()
		assert.True(t, holds[i].release(), "a cycle of waits broke the hold")
	})
	return seen
}

func TestCutsSeeWholeCommitsAndNeverDeadlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shards := []*shard{{Order: New(1, nil)}, {Order: New(1, nil)}, {Order: New(1, nil)}}
		var clients sync.WaitGroup
		for range 6 {
			clients.Go(func() {
				for range 100 {
					first := rand.N(len(shards))
					commit(t, []*shard{shards[first], shards[(first+1)%len(shards)]}, wire.NewGID(0, &footprint.Unsharded))
				}
			})
			clients.Go(func() {
				for range 100 {
					for gid, count := range read(t, shards) {
						assert.Equal(t, 2, count, gid)
					}
				}
			})
		}
		clients.Wait()
	})
}

func TestACommitBreaksAHoldThatLastsTooLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, began := New(1, nil), time.Now()
		hold, _ := o.beginHold(&footprint.Everything, time.Second)
		unrelated, _ := o.beginHold(&footprint.SessionLocks, time.Second)
		gid := wire.NewGID(0, &footprint.Unsharded)
		require.NoError(t, o.committing(t.Context(), gid, o.Prepared(gid)))
		require.Equal(t, time.Second, time.Since(began))
		require.False(t, hold.release())
		require.True(t, unrelated.release())
	})
}

func TestARequestWaitsOnlyForEarlierPartsOfItsKeys(t *testing.T) {
	const ofOldRouter = "zoneproof/1:0:NAME"
	o := New(1, []string{wire.NewGID(0, &footprint.SessionLocks)})
	require.Nil(t, o.arrive(&footprint.Unsharded, anyRows))
	require.NotNil(t, o.arrive(&footprint.SessionLocks, anyRows))
	o.Prepared(ofOldRouter)
	wait := o.arrive(&footprint.Unsharded, anyRows)
	o.Prepared(wire.NewGID(0, &footprint.Unsharded))
	require.NotNil(t, wait())
	require.NoError(t, o.committing(t.Context(), ofOldRouter, 0))
	o.finished(ofOldRouter)
	require.Nil(t, wait())
	require.Equal(t, wire.Commits{Epoch: 1}, o.Standing().Commits)
	require.NoError(t, o.committing(t.Context(), o.Parts()[0], 0))
	require.Equal(t, wire.Commits{Epoch: 1, All: 1, Unstamped: 1}, o.Standing().Commits)
}
