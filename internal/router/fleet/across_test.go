package fleet_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/footprint"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// ledger plays the nodes' part in one two-phase commit.
type ledger struct {
	mu       sync.Mutex
	recorded *bool
	steps    []string
	// named has the shards in the causes of each step that had any.
	named []string
}

func newLedger(cl *cluster) *ledger {
	l := &ledger{}
	for shard, seats := range cl.nodes {
		for _, n := range seats {
			n.answerWith(func(call wire.Call) *wire.Answer { return l.answer(shard, call) })
		}
	}
	return l
}

func (l *ledger) answer(shard int, call wire.Call) *wire.Answer {
	l.mu.Lock()
	defer l.mu.Unlock()
	if d := cmp.Or(call.Decide, call.Finish); d != nil && len(d.Causes) > 0 {
		l.named = append(l.named, fmt.Sprint(shard, " after ", slices.Sorted(maps.Keys(d.Causes))))
	}
	switch {
	case call.Decide != nil:
		l.steps = append(l.steps, fmt.Sprint("decide ", shard))
		if l.recorded == nil {
			l.recorded = &call.Decide.Commit
		}
		if *l.recorded {
			return &wire.Answer{Fate: wire.Applied}
		}
		return &wire.Answer{Fate: wire.NotApplied}
	case call.Finish != nil && call.Finish.Commit:
		l.steps = append(l.steps, fmt.Sprint("commit ", shard))
	case call.Finish != nil:
		l.steps = append(l.steps, fmt.Sprint("abort ", shard))
	case call.Forget != nil:
		l.steps, l.recorded = append(l.steps, fmt.Sprint("forget ", shard)), nil
	}
	return &wire.Answer{Durable: wal.LSN(100 + shard)}
}

// take returns the steps since it was last called.
func (l *ledger) take() (steps []string) {
	synctest.Wait()
	l.mu.Lock()
	defer l.mu.Unlock()
	steps, l.steps = l.steps, nil
	return steps
}

func orphaned(gids ...string) wire.Status {
	status := holding(2)
	status.Orphans = gids
	return status
}

func TestCommitDecidesThenFinishesThenForgets(t *testing.T) {
	simulate(t, 3, func(t *testing.T, cl *cluster) {
		l := newLedger(cl)
		fate, durable := cl.Across([]int{2, 0}, &footprint.Everything).Commit(t.Context(), ticket())
		require.Equal(t, wire.Applied, fate)
		require.Equal(t, []wal.LSN{102, 100}, durable)
		steps := l.take()
		require.Equal(t, "decide 2", steps[0])
		require.ElementsMatch(t, []string{"commit 0", "commit 2"}, steps[1:3])
		require.Equal(t, []string{"forget 2"}, steps[3:])
		require.Equal(t, []string{"2 after [0]", "0 after [2]"}, l.named)
	})
}

func TestCommitOutlastsItsClient(t *testing.T) {
	simulate(t, 2, func(t *testing.T, cl *cluster) {
		l, held := newLedger(cl), ticket()
		cl.nodes[1][b].kill()
		fate, _ := cl.Across([]int{0, 1}, &footprint.Everything).Commit(t.Context(), held)
		require.Equal(t, wire.Unknown, fate, "success waits for every participant")
		require.Less(t, time.Since(held.Arrived), 10*time.Second)
		time.Sleep(5 * time.Minute)
		require.Equal(t, []string{"decide 0", "commit 0"}, l.take())

		cl.nodes[1][c].become(primary(3))
		require.Equal(t, []string{"commit 1", "forget 0"}, l.take())
	})
}

func TestPausedCoordinatorFindsTheAbortThatSettledItsOrphan(t *testing.T) {
	simulate(t, 2, func(t *testing.T, cl *cluster) {
		l, tx := newLedger(cl), cl.Across([]int{0, 1}, &footprint.Everything)
		cl.nodes[1][b].become(orphaned(tx.GID))
		time.Sleep(5 * time.Minute)
		require.Equal(t, []string{"decide 0", "abort 1"}, l.take())

		fate, _ := tx.Commit(t.Context(), ticket())
		require.Equal(t, wire.NotApplied, fate)
		require.ElementsMatch(t, []string{"decide 0", "abort 0", "abort 1", "forget 0"}, l.take())
	})
}

func TestOrphanFollowsARecordedCommit(t *testing.T) {
	simulate(t, 2, func(t *testing.T, cl *cluster) {
		l, committed := newLedger(cl), true
		l.recorded = &committed
		cl.nodes[0][b].become(orphaned("a stranger's", "zoneproof/1:2:X", "zoneproof/1:-1:X", cl.Across([]int{1, 0}, &footprint.Everything).GID))
		require.Equal(t, []string{"decide 1", "commit 0"}, l.take())
		require.Equal(t, []string{"0 after [1]"}, l.named)
	})
}

func TestRefusedDecisionIsNotTakenForAnAbort(t *testing.T) {
	simulate(t, 2, func(t *testing.T, cl *cluster) {
		l := newLedger(cl)
		cl.nodes[0][b].answerWith(func(wire.Call) *wire.Answer { return &wire.Answer{Error: "the disk is full"} })
		fate, _ := cl.Across([]int{0, 1}, &footprint.Everything).Commit(t.Context(), ticket())
		require.Equal(t, wire.Unknown, fate)
		require.Empty(t, l.take())
	})
}

func TestAbortNeedsNoDecidingShard(t *testing.T) {
	simulate(t, 2, func(t *testing.T, cl *cluster) {
		l := newLedger(cl)
		cl.nodes[0][b].kill()
		cl.Across([]int{0, 1}, &footprint.Everything).Abort(t.Context())
		require.Equal(t, []string{"abort 1"}, l.take())
		cl.nodes[0][a].become(primary(3))
		require.Equal(t, []string{"abort 0"}, l.take())
	})
}
