package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARowThatIsReachedUnderOtherKeysLeavesBackendsToOthers(t *testing.T) {
	w := newWorld(t, machine, 1)
	hot, others := checkouts(1, 1e6, 5*ms), checkouts(1, 1e6, 5*ms)
	hot.lock, hot.row = "counter", 1
	w.offer(hot, 400, 10*time.Second)
	w.runUntil(3 * time.Second)
	w.offer(others, 100, 7*time.Second)
	w.runUntil(10 * time.Second)
	require.Less(t, others.longestWait(), 100*ms)
	require.Zero(t, others.refused)
	require.Greater(t, hot.done, int(9*time.Second/(5*ms+2*statementCost)), "the row stays busy")
	w.runUntil(time.Minute)
	w.requireEmpty()
}

func TestAKeysQueueHoldsFewBackendsOfOtherShards(t *testing.T) {
	w, hot := newWorld(t, machine, 1), checkouts(1, 1, 5*ms)
	hot.lock, hot.Joins = "counter", true
	w.burst(hot, machine.Backends)
	w.runUntil(5 * time.Second)
	require.Zero(t, hot.refused, "a backlog passes")
	w.offer(hot, 400, 10*time.Second)
	w.runUntil(14 * time.Second)
	require.LessOrEqual(t, w.queued, machine.Backends/2+1)
}

func TestARowsQueueKeepsItsOrderWhileItsHolderIsPrepared(t *testing.T) {
	w, hot := newWorld(t, machine, 1), checkouts(1, 1e6, ms)
	hot.lock, hot.row, hot.prepared = "counter", 1, 4*slowAfter
	w.burst(hot, 40)
	w.runUntil(time.Minute)
	require.Equal(t, 40, hot.done)
	require.LessOrEqual(t, w.mostLockWaiters, rowWidth)
	w.requireEmpty()
}

func TestASlowRowUnderSiegeAnswersInTime(t *testing.T) {
	w, hot := newWorld(t, machine, 1), checkouts(1, 1e6, 100*ms)
	hot.lock, hot.row = "counter", 1
	w.idle[""], w.backends = machine.Backends, machine.Backends
	w.burst(hot, machine.Backends*3/4)
	w.runUntil(2 * siegeTime)
	require.LessOrEqual(t, w.held, machine.Backends/2+1)
	w.runUntil(9 * time.Second)
	require.Greater(t, hot.done, 70)
	w.requireEmpty()
}
