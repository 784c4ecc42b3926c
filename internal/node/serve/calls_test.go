package serve_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

func TestResolve(t *testing.T) {
	n := startNode(t, 4)
	n.ddl("CREATE FUNCTION add() RETURNS void LANGUAGE sql AS 'INSERT INTO t VALUES (9, 0)'",
		"CREATE TABLE d (k int UNIQUE DEFERRABLE INITIALLY DEFERRED)")
	since := n.seat.Durable()
	resolve := func(x *txn) wire.Call { return wire.Call{Resolve: &wire.Resolve{Tag: x.tag, Since: since}} }
	kept, hidden, failed, read := n.begin(), n.begin(), n.begin(), n.begin()
	output := kept.do(wire.Commit, increment(1)).Data
	hiddenOutput := hidden.do(wire.Commit, query("SELECT add()")).Data
	failed.send(wire.Commit, query("INSERT INTO d VALUES (1), (1)")).expect(wire.Failed) // after its tag
	read.do(wire.Commit, query("SELECT 1"))

	answer := n.call(resolve(kept))
	require.Equal(t, wire.Applied, answer.Fate)
	require.Equal(t, output, answer.Output)
	answer = n.call(resolve(hidden))
	require.Equal(t, wire.Applied, answer.Fate)
	require.Equal(t, hiddenOutput, answer.Output)
	require.Equal(t, wire.NotApplied, n.call(resolve(failed)).Fate)
	require.Equal(t, wire.NotApplied, n.call(resolve(read)).Fate)

	// A stretch ends between this one's tag and its commit, which waits for a rival.
	rival := n.begin(block)
	rival.do(wire.Stay, query("INSERT INTO d VALUES (2)"))
	split := n.begin().send(wire.Commit, query("INSERT INTO d VALUES (2)"))
	n.awaitLockWaiters(1)
	n.call(resolve(kept))
	rival.do(wire.Rollback)
	split.expect(wire.Done)
	require.Equal(t, wire.Applied, n.call(resolve(split)).Fate)

	n.seat.shutGate()
	var calls []<-chan wire.Answer
	for range 1000 {
		calls = append(calls, n.startCall(resolve(kept)))
	}
	n.awaitAtGate(len(calls))
	scans := n.seat.scans.Load()
	n.seat.openGate()
	for _, call := range calls {
		require.Equal(t, wire.Applied, within(t, call).Fate)
	}
	require.Equal(t, scans+1, n.seat.scans.Load())

	since = 0 // before any WAL that is kept
	require.Equal(t, wire.Unknown, n.call(resolve(read)).Fate)
}

func TestTwoPhaseCommit(t *testing.T) {
	n := startNode(t, 2)
	x := n.begin(block)
	x.do(wire.Stay, increment(1))
	x.do(wire.Prepare)
	require.Equal(t, "0", n.counter(1))
	require.Equal(t, wire.Applied, n.call(wire.Call{Decide: &wire.Decision{GID: x.gid, Commit: true}}).Fate)
	require.Equal(t, wire.Applied, n.call(wire.Call{Decide: &wire.Decision{GID: x.gid}}).Fate)
	for range 2 {
		require.NotZero(t, n.call(wire.Call{Finish: &wire.Decision{GID: x.gid, Commit: true}}).Durable)
	}
	require.Equal(t, "1", n.counter(1))
	n.call(wire.Call{Forget: &wire.Decision{GID: x.gid}})
	require.Equal(t, "0", n.value("SELECT count(*) FROM zoneproof.decisions"))

	before := n.currentStatus().Catalog
	x = n.begin()
	x.do(wire.Prepare, flagged(wire.DDL, query("CREATE TABLE u ()")))
	n.call(wire.Call{Finish: &wire.Decision{GID: x.gid, Commit: true}})
	require.Equal(t, before+1, n.currentStatus().Catalog)
}

func TestOrphans(t *testing.T) {
	n := startNode(t, 2)
	lost := n.anotherRouter()
	abandoned, neglected := lost.begin(), n.begin()
	abandoned.do(wire.Prepare, increment(1))
	require.NoError(t, lost.conn.Close())
	neglected.do(wire.Prepare, increment(2))
	for _, x := range []*txn{abandoned, neglected} {
		n.awaitStatus(func(s wire.Status) bool { return slices.Contains(s.Orphans, x.gid) })
		n.call(wire.Call{Finish: &wire.Decision{GID: x.gid}})
	}
	n.awaitStatus(func(s wire.Status) bool { return len(s.Orphans) == 0 })
	require.Equal(t, "1", n.must(increment(1)).rows[0])
}
