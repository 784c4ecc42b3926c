package txn

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/resume"
	"zoneproof/internal/router/txn/txntest"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

// outgrown is a cluster with a third shard, which its router has yet to count. That one has every commit.
type outgrown struct{ *fakeDoor }

func (c outgrown) RoundTrip([]int) time.Duration { return 0 }

func (c outgrown) CountShards(context.Context, int, wire.ReadMap) (int, error) {
	c.view.Owners = c.view.Owners.Grown(3)
	return 3, nil
}

func (outgrown) AskPrimary(_ context.Context, shard int, call wire.Call) (answer wire.Answer, _ error) {
	for range call.Fence.Resolves {
		answer.Findings = append(answer.Findings, wire.Finding{Fate: terse.Choose(shard == 2, wire.Applied, wire.NotApplied)})
	}
	return answer, nil
}

func onOutgrownCluster(t *testing.T) (*Coordinator, outgrown) {
	c := outgrown{&fakeDoor{fakeCluster: &fakeCluster{view: txntest.NewView(2), refuses: -1}}}
	state := NewState(t.Context(), c.view, catalog.Role{Name: "app"}, func() bool { return false })
	state.Use(new(Work), new(txntest.Client))
	t.Cleanup(state.Interrupt.Unwatch)
	co := NewShared(c).NewCoordinator(state, noPortals{}, netip.Addr{})
	require.NoError(t, co.Start(Login{AdminOnly: true}))
	return co, c
}

func TestADumpTakesNoCutThatLacksAShard(t *testing.T) {
	co, _ := onOutgrownCluster(t)
	require.ErrorIs(t, co.cutAllShards(co.Catalog()), ErrSchemaChanged)
	require.NoError(t, co.cutAllShards(co.Catalog()))
}

func TestATakeoverFindsACommitOnAShardThatOnlyTheFirstRouterCounted(t *testing.T) {
	co, c := onOutgrownCluster(t)
	carried := co.Carry(c)
	carried.Restore(resume.State{Catalog: co.Catalog().Version + 1, Commit: resume.Commit{Shard: 2, Since: 1}})
	require.Equal(t, wire.Applied, carried.Inquire(nil).Fate)
}
