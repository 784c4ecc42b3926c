package postgres_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
)

func TestTheHorizonMovesBothWaysAndHoldsOnlyCatalogs(t *testing.T) {
	p := pgtest.Start(t, pgtest.Options{})
	conn := p.Conn(t, postgres.Superuser)
	held := func() string {
		return pgtest.Value(t, conn, "SELECT concat_ws(' ', catalog_xmin, xmin, restart_lsn) FROM pg_replication_slots WHERE plugin IS NULL")
	}
	require.Equal(t, "3", held(), "a promotion guesses one")
	require.NoError(t, p.SetHorizon(t.Context(), 500))
	require.NoError(t, p.LowerHorizon(t.Context(), 600))
	require.Equal(t, "500", held())
	require.NoError(t, p.LowerHorizon(t.Context(), 400))
	require.Equal(t, "400", held())
}
