package dev

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

func TestRestartKeepsWhatIsNotGiven(t *testing.T) {
	given := func(flags ...string) func(string) bool {
		return func(flag string) bool { return slices.Contains(flags, flag) }
	}
	far := Options{Shards: 8, Routers: 2, RTT: time.Millisecond}
	direct := Options{Shards: 8, Routers: 2, Direct: true}
	require.Equal(t, far, DefaultOptions().Over(far, given()))
	require.Equal(t, direct, DefaultOptions().Over(direct, given()))
	require.Equal(t, direct, Options{Direct: true}.Over(far, given("direct")))
	require.Equal(t, far, Options{RTT: time.Millisecond}.Over(direct, given("rtt")))
	require.Error(t, Options{RTT: time.Millisecond, Direct: true}.Over(far, given("rtt", "direct")).Validate())
}

func TestHighestEpochIsThePrimary(t *testing.T) {
	shard := Shard{
		{Name: "a", Seat: &Seat{Role: wire.Primary, Epoch: 3, Whole: true}},
		{Name: "b", Seat: &Seat{Role: wire.Primary, Epoch: 4, Whole: true}},
		{Name: "c", Seat: &Seat{Role: wire.Replica, Epoch: 4, CaughtUp: true}},
	}
	primary, _ := shard.Primary()
	require.Equal(t, "b", primary.Name)
	shard.depose()
	require.Equal(t, []wire.Role{wire.Joining, wire.Primary}, []wire.Role{shard[0].Role, shard[1].Role})
	require.False(t, shard.Whole())
	shard[0].Seat = &Seat{Role: wire.Replica, Epoch: 4, CaughtUp: true}
	require.True(t, shard.Whole())
}
