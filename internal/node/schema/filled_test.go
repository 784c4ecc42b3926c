package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres"
)

func TestMutedTablesDoNotCommitAndLargeOnesAreRefused(t *testing.T) {
	t.Parallel()
	const survey = ddl("SELECT zoneproof.survey_table('venues', 'id')")
	b := withTables(t, 0)
	b.commit("INSERT INTO venues VALUES (1)")
	requireRefusal(t, "not all been moved", b.try(survey, "SET CONSTRAINTS ALL IMMEDIATE"))
	requireRefusal(t, "every shard", b.try("SELECT zoneproof.mute_table('venues')"))

	require.NoError(t, b.backend(t, postgres.Superuser).exec("CREATE OR REPLACE FUNCTION zoneproof.most_bytes_to_shard() RETURNS bigint RETURN 1024"))
	requireState(t, "54000", b.try(survey))
}
