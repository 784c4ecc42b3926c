package moves

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/pgsql"
)

func TestExtensionsThatNobodyHasAllowed(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, dev.Options{Shards: 2, Routers: 1}).Steady()
	s := stageOn(t, c.Shared, 0)
	s.exec(`CREATE SCHEMA "Earth"; CREATE FUNCTION sphere() RETURNS int RETURN 1`)
	for _, try := range []struct{ sql, code string }{
		{"CREATE EXTENSION earthdistance CASCADE", "0A000"},
		{`CREATE EXTENSION cube; CREATE EXTENSION earthdistance SCHEMA "Earth"`, "0A000"},
		{`CREATE EXTENSION earthdistance SCHEMA "Earth" VERSION '1.1' CASCADE`, "42501"},
		{`DO 'BEGIN CREATE EXTENSION earthdistance SCHEMA "Earth" CASCADE; END'`, "42501"},
		{`CREATE EXTENSION earthdistance SCHEMA "Earth" CASCADE; CREATE EXTENSION pgrowlocks`, "42501"},
	} {
		_, err := s.conn.Exec(t.Context(), try.sql)
		require.Equal(t, try.code, pgsql.State(err), "%s: %v", try.sql, err)
	}
	s.exec(`SET search_path = "Earth", public; -- as a migration has it
		CREATE EXTENSION IF NOT EXISTS "earthdistance" CASCADE;`)
	require.Equal(t, "111", s.value("SELECT round(earth_distance(ll_to_earth(0, 0), ll_to_earth(0, 1)) / 1000)"))

	for shard := range 2 {
		superuser, err := devtest.ConnectBeneath(t.Context(), c.Primary(shard))
		require.NoError(t, err)
		require.NoError(t, superuser.Exec(t.Context(), "CREATE EXTENSION insert_username SCHEMA public").Close())
		require.NoError(t, superuser.Close(t.Context()))
	}
	c.StartShard()
	require.NoError(t, s.join(2))
	s.requireEverywhere(3, "SELECT string_agg(concat(extname, extnamespace::regnamespace), ' ' ORDER BY extname) FROM pg_extension")
	_, err := s.conn.Exec(t.Context(), "CREATE EXTENSION pgrowlocks")
	require.Equal(t, "42501", pgsql.State(err))
}
