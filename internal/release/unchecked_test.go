package release

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
)

// A shard goes back to data from before its upgrade, records the loss, and is migrated again.
func TestALossBeforeTheMigrationWithholdsUncheckedTables(t *testing.T) {
	t.Parallel()
	eachSince(t, 4, func(t *testing.T, r release) { // earlier ones have no constraints that span shards
		conn := foundedBy(t, r).Conn(t, postgres.Superuser)
		pgtest.Query(t, conn, `BEGIN; SET LOCAL event_triggers = off; CREATE TABLE public.codes (code int UNIQUE);
			INSERT INTO zoneproof.placements (relid) VALUES ('public.codes'::regclass);
			INSERT INTO zoneproof.uniques (id, relid, columns, predicate, anchor) VALUES (1, 'public.codes'::regclass, '{1}', '', 1);
			SELECT zoneproof.define_constant('shard_count', 2); COMMIT`)
		require.NoError(t, schema.MarkEntriesLost(t.Context(), conn))
		require.NoError(t, schema.DoubtMarkedTables(t.Context(), conn))
		require.NoError(t, schema.Migrate(t.Context(), conn))
		withholds, err := schema.DoubtsTables(t.Context(), conn)
		require.NoError(t, err)
		require.True(t, withholds)
	})
}
