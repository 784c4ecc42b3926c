package topology_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/owners"
)

func TestAnAddedShardHasNoFoundingRange(t *testing.T) {
	old, seats := sample(2), sample(3).Shards[2].Seats
	grown := old.Next()
	grown.AddShard(seats)
	require.NoError(t, grown.Validate())
	require.NoError(t, grown.Succeeds(old))
	require.Equal(t, owners.Founding(old), owners.Founding(grown))

	applied, err := grown.Since(old).Apply(old)
	require.NoError(t, err)
	require.Equal(t, grown, applied)

	restored := sample(3)
	restored.KeepFounders(2)
	require.Equal(t, grown.Shards, restored.Shards)

	shrunk := grown.Next()
	shrunk.Shards, shrunk.Added = old.Shards, 0
	require.Error(t, shrunk.Succeeds(grown))

	lone := sample(1)
	lone.AddShard(seats)
	require.NoError(t, lone.Validate())
}
