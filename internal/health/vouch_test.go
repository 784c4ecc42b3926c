package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

func TestWhatSpeaksAgainstAVouch(t *testing.T) {
	shard := &Shard{State: Refusing, Epoch: 5}
	own, peer := &shard.Seats[0], &shard.Seats[1]
	e := Evidence{shard, own}
	own.Why = "reading the position of its disk"
	require.Equal(t, own.Why, e.Objection())
	own.Position.Epoch = 4
	require.False(t, e.Waits())
	own.Why = "its disk may be old: run zoneproof vouch if this disk is current" // all that release 0.2.0 says
	require.Contains(t, e.Objection(), "--shard")

	own.Epoch, own.Unproven = 4, wire.RebootedDisk
	require.True(t, e.Waits())
	require.Empty(t, e.Objection(), "the silent two may have had that epoch")
	peer.Epoch = 4
	require.Contains(t, e.Objection(), "the router has seen epoch 5")
	peer.Epoch = 5
	require.Empty(t, e.Objection())

	for _, own.Unproven = range []wire.Disk{wire.OldDisk, wire.EmptyDisk} {
		require.Contains(t, e.Objection(), own.Unproven)
	}
	shard.State = Degraded
	require.False(t, e.Waits())
}
