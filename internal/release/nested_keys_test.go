package release

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
)

func TestAMigratedTableRefusesAKeyThatWouldReadAsAnother(t *testing.T) {
	t.Parallel()
	requireHistory(t)
	conn := foundedBy(t, release031).Conn(t, postgres.Superuser) // later ones guard a table as it is made
	pgtest.Query(t, conn, `BEGIN; SET LOCAL event_triggers = off; CREATE TABLE public.lists (k int[] PRIMARY KEY);
			INSERT INTO zoneproof.placements (relid) VALUES ('public.lists'::regclass); INSERT INTO public.lists VALUES ('[0:0]={1}'); COMMIT`)
	require.NoError(t, schema.Migrate(t.Context(), conn))
	require.ErrorContains(t, conn.Exec(t.Context(), "INSERT INTO public.lists VALUES ('[0:0]={2}')").Close(), "has no exact form")
	pgtest.Query(t, conn, "UPDATE public.lists SET k = '{1}'")
}
