package workspace_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/postgres/workspace"
)

func TestFindBinNamesAMissingLibrary(t *testing.T) {
	root := t.TempDir()
	bin, lib := filepath.Join(root, "bin"), filepath.Join(root, "lib")
	require.NoError(t, os.Mkdir(bin, 0o755))
	require.NoError(t, os.Mkdir(lib, 0o755))
	require.NoError(t, os.Symlink(filepath.Join(pgtest.Bin(t), "postgres"), filepath.Join(bin, "postgres")))
	require.NoError(t, os.WriteFile(filepath.Join(lib, "plpgsql.so"), nil, 0o644))
	t.Setenv("ZONEPROOF_PG_BIN", bin)
	for _, library := range []string{"pg_stat_statements.so", "pgrowlocks.so", "pageinspect.so"} {
		_, err := workspace.FindBin()
		require.ErrorContains(t, err, library)
		require.NoError(t, os.WriteFile(filepath.Join(lib, library), nil, 0o644))
	}
	_, err := workspace.FindBin()
	require.NoError(t, err)
}
