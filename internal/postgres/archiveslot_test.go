package postgres_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/postgres/datadir"
)

func TestRewindKeepsTheHoldForBackups(t *testing.T) {
	t.Parallel()
	former, primary := diverge(t)
	former.start()
	former.requireRows(1010)
	_, err := former.HoldForArchive(former.ctx, 0)
	require.NoError(t, err)
	require.NoError(t, former.server.Stop(former.ctx))
	slot := filepath.Join(filepath.Dir(former.Data.WALDir()), datadir.SlotPath("zoneproof_archive"))
	_, err = os.Stat(slot)
	require.NoError(t, err)

	require.NoError(t, former.Rewind(former.ctx, primary.Dial))
	_, err = os.Stat(slot)
	knownbug.Expect(t, "rewind-drops-the-backups-hold", err, "no such file")
}
