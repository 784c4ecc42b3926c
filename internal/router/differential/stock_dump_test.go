package differential

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres/pgtest"
)

func TestAStockDumpHasOnlyWhatUsersMade(t *testing.T) {
	t.Parallel()
	url := startServers(t, 2).URL(0)
	connect(t, url).must(`CREATE TABLE halls (id int PRIMARY KEY); SELECT zoneproof.reference_table('halls'); INSERT INTO halls VALUES (1);
		CREATE FUNCTION hidden() RETURNS int RETURN 1; REVOKE ALL ON FUNCTION hidden FROM PUBLIC; GRANT SELECT ON halls TO PUBLIC`)
	connect(t, url).must("ALTER ROLE app IN DATABASE zoneproof SET TimeZone = 'Europe/Paris'")
	output, err := exec.CommandContext(t.Context(), filepath.Join(pgtest.Bin(t), "pg_dump"), "--inserts", "--create", url).CombinedOutput()
	dump := string(output)
	require.NoError(t, err, dump)
	for _, line := range []string{"INSERT INTO public.halls VALUES (1);", "REVOKE ALL ON FUNCTION public.hidden() FROM PUBLIC;", "GRANT SELECT ON TABLE public.halls TO PUBLIC;", "Europe/Paris"} {
		require.Contains(t, dump, line)
	}
	require.NotRegexp(t, `(GRANT|REVOKE) .* pg_catalog\.`, dump)
	require.NotContains(t, dump, "ALTER ROLE zoneproof_")
}
