package token_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/router/token"
	"zoneproof/internal/topology"
	"zoneproof/internal/wal"
)

func TestASightCostsTheSameHoweverManyShardsWereSeen(t *testing.T) {
	const shards = 1000
	var asked int
	var settled wal.LSN
	session := token.NewCodec(&topology.Topology{Shards: make([]topology.Shard, shards)}, func(int) wal.LSN {
		asked++
		return settled
	}).NewSession()
	for shard := range shards / 2 {
		session.Sight(shard, 10, nil)
	}
	require.Less(t, asked, 2*shards)

	settled = 10
	for shard := shards / 2; shard < shards; shard++ {
		session.Sight(shard, wal.LSN(shard), nil)
	}
	require.Zero(t, session.AfterSights(0, t), "a settled one is dropped in time")
	for shard := shards / 2; shard < shards; shard++ {
		require.EqualValues(t, shard, session.AfterSights(shard, t))
	}
}
