package release

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/terse"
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
		withholds := func() bool {
			doubts, err := schema.DoubtsTables(t.Context(), conn)
			require.NoError(t, err)
			return doubts
		}
		require.NoError(t, schema.MarkEntriesLost(t.Context(), conn))
		require.NoError(t, schema.DoubtMarkedTables(t.Context(), conn))
		require.NoError(t, schema.Migrate(t.Context(), conn))
		served := terse.Choose(withholds(), nil, errors.New("the table is served"))
		require.NoError(t, schema.DoubtMarkedTables(t.Context(), conn))
		require.True(t, withholds(), "a loss after the migration does")
		if r.revision == 4 {
			knownbug.Expect(t, "lost-writes-break-a-constraint", served, "is served")
		} else {
			require.NoError(t, served)
		}
	})
}
