package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/owners"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

func stepped(t *testing.T, m *owners.Map) *owners.Map {
	_, after, err := m.Step(owners.Only(7), 1)
	require.NoError(t, err)
	return after
}

func basisOf(m *owners.Map, hash uint64) *owners.Basis {
	basis := &owners.Basis{Map: m}
	basis.AddKey(hash)
	return basis
}

func TestAMisroutedStatementRunsAgainInItsTransaction(t *testing.T) {
	co, c := onFakeCluster(t)
	run := func(m *owners.Map, hash uint64, sql string) error {
		at := &Place{Shard: m.ShardOf(hash), Catalog: co.Catalog(), Flags: wire.Writes, Basis: *basisOf(m, hash)}
		require.NoError(t, co.Enqueue(at, wire.Step{Op: wire.Query, SQL: sql, Flags: at.Flags}, 0))
		return co.Flush()
	}
	old := c.view.Owners
	require.NoError(t, co.Apply(&plan.Plan{Kind: plan.Begin}, ""))
	require.NoError(t, run(old, 9, "a"))
	require.NoError(t, co.Apply(&plan.Plan{Kind: plan.Savepoint, Name: "p"}, ""))
	co.FirstCommand()
	c.view.Owners = stepped(t, old)
	stale, isStale := AsStale(run(old, 7, "b"))
	require.True(t, isStale)
	require.NoError(t, co.AwaitCatalog(stale))
	require.NoError(t, run(c.view.Owners, 7, "b"))
	require.NoError(t, run(c.view.Owners, 9, "c"))
	require.Equal(t, []string{"0: BEGIN, a, stay", `1: BEGIN, SAVEPOINT "p", b, stay`, `0: SAVEPOINT "p", c, stay`}, c.log)

	stale, _ = AsStale(run(old, 7, "b"))
	require.Equal(t, ErrRowsMoved, co.AwaitCatalog(stale), "a portal that keeps its old place is not tried for ever")
}

func TestASessionTakesTheStepsThatItHasSeenToAnotherRouter(t *testing.T) {
	for name, see := range map[string]func(*Coordinator){
		"in its token":  func(co *Coordinator) { co.token.Cover(1, 70) },
		"in its sights": func(co *Coordinator) { co.carried.hear(1, &wire.Reply{Shown: 90}) },
	} {
		door := new(fakeDoor)
		first, from := behindFakeDoor(t, door)
		old := door.view.Owners
		door.view.Owners = stepped(t, old)
		see(first)
		second, to := behindFakeDoor(t, new(fakeDoor))
		for _, keep := range from.Keeps(nil) {
			require.NoError(t, to.Adopt(keep.Key[0], keep.Key[1:], keep.Value))
		}
		require.True(t, (&exchange{co: second, basis: basisOf(old, 7)}).mapLags(), name)
		require.False(t, (&exchange{co: second, basis: basisOf(door.view.Owners, 7)}).mapLags(), name)
	}
}
