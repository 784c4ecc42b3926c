package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

func TestTheNewestMomentLiesInNoShardsGap(t *testing.T) {
	shards := make([]Shard, 2)
	shards[0].Seats[0].Backups = &wire.Backups{Oldest: 10, Newest: 50}
	shards[1].Seats[0].Backups = &wire.Backups{Oldest: 60, Newest: 90, Gap: 40, Earlier: wire.Stretch{From: 10, To: 30}}
	require.EqualValues(t, 30, Backups(shards).Newest)
	shards[1].Seats[0].Backups.Earlier = wire.Stretch{}
	require.Zero(t, Backups(shards).Newest)
}
