package postgres_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/wal"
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
	require.NoError(t, err)
}

func TestACopyTakesThePrimarysHoldForBackups(t *testing.T) {
	t.Parallel()
	primary, replicas := newShard(t, 1, nil)
	held, err := primary.HoldForArchive(primary.ctx, 0)
	require.NoError(t, err)
	for range 3 {
		primary.insert(1)
		primary.value("SELECT pg_switch_wal()")
	}
	primary.value("SELECT count(pg_drop_replication_slot(slot_name)) FROM pg_replication_slots WHERE slot_type = 'logical'") // whose WAL comes anyway
	rebuilt := replicas[0]
	require.NoError(t, rebuilt.server.Stop(rebuilt.ctx))
	rebuilt.copyFrom(primary)
	require.Equal(t, held.String(), rebuilt.value("SELECT restart_lsn FROM pg_replication_slots WHERE slot_name = 'zoneproof_archive'"))
	require.FileExists(t, filepath.Join(rebuilt.Data.WALDir(), wal.SegmentName(primary.position().Epoch, held)))
}
