package serve_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

func (x *txn) name(name uint64) {
	x.call(wire.Call{Waiting: &wire.Waiting{Stream: x.id, Waiter: wire.Waiter{Name: name}}})
}

func TestSearchesForDeadlocksShareAListing(t *testing.T) {
	n := startNode(t, 16)
	for k := 1; k <= 2; k++ {
		part := n.begin(block)
		part.do(wire.Stay, increment(k))
		part.do(wire.Prepare)
		waiter := n.begin(block).send(wire.Stay, increment(k))
		n.awaitLockWaiters(k)
		defer func() {
			n.call(wire.Call{Finish: &wire.Decision{GID: part.gid}})
			waiter.expect(wire.Done)
		}()
		part.name(uint64(k))
		waiter.name(uint64(10 * k))
	}

	release := n.server.OccupyOwnConnections()
	var answers []<-chan wire.Answer
	for range 50 {
		answers = append(answers, n.startCall(wire.Call{Blocks: &wire.GetBlocks{}}))
	}
	requireSilence(t, answers[0])
	release()
	for _, answer := range answers {
		require.ElementsMatch(t, []wire.Block{{Blocked: 10, By: wire.Waiter{Name: 1}}, {Blocked: 20, By: wire.Waiter{Name: 2}}}, within(t, answer).Blocks)
	}
	listings, err := strconv.Atoi(n.value("SELECT sum(calls) FROM zoneproof.pg_stat_statements WHERE query ~ 'pg_blocking_pids' AND query ~ 'pg_prepared_xacts'"))
	require.NoError(t, err)
	require.Less(t, listings, len(answers)/2)
}

func TestACommitEndsHoweverMuchOtherWorkTheNodeHas(t *testing.T) {
	n := startNode(t, 16)
	part := n.begin(block)
	part.do(wire.Stay, increment(1))
	part.do(wire.Prepare)

	defer n.server.CrowdOwnConnections()()
	decision := &wire.Decision{GID: part.gid, Commit: true}
	require.Equal(t, wire.Applied, n.call(wire.Call{Decide: decision}).Fate)
	require.False(t, n.call(wire.Call{Finish: decision}).Unavailable)
	require.Equal(t, "1", n.counter(1))
}
