package seat

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/collation"
	"zoneproof/internal/election"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/pgtest"
)

func TestLimitsChangeOnlyOnceBothPeersAreKnownToFollow(t *testing.T) {
	config := postgres.Config{Bin: pgtest.Bin(t), Dir: t.TempDir(), Log: pgtest.Logger(t)}
	instance, err := postgres.Open(config)
	require.NoError(t, err)
	require.NoError(t, instance.Create(t.Context(), collation.Collation{}, nil))
	require.NoError(t, instance.Close())
	config.Settings = map[string]string{"max_connections": "400"}
	instance, err = postgres.Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, instance.Close()) })

	s := &Seat{postgres: instance}
	hear := func(from election.Seat, told *condition) (connections int) {
		s.conditions.take(&heartbeat{Message: election.Message{From: from}, Condition: told})
		return (&limiter{seat: s}).wanted()[0]
	}
	require.Equal(t, 120, hear(1, &condition{}), "the other has not been heard")
	require.Equal(t, 120, hear(2, nil), "it runs 0.1.0")
	require.Equal(t, 400, hear(2, &condition{}))
	require.Equal(t, 500, hear(1, &condition{Limits: datadir.Limits{500}}))
}
