package logfile

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
)

func TestASegmentIsWrittenAgainAfterItsSyncFailed(t *testing.T) {
	log, err := Open(t.TempDir(), DefaultLimits)
	require.NoError(t, err)
	defer func() { require.NoError(t, log.Close()) }()
	require.NoError(t, log.Reset(changes.Tip{}))
	path := log.file.Name()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	syncWrites := func() bool {
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
		_, err := log.Sync()
		require.NoError(t, err)
		file, err := os.Stat(path)
		require.NoError(t, err)
		return file.ModTime().Unix() != 1
	}

	log.syncer.sync = func(*os.File) error { return syscall.EIO }
	_, err = log.Sync()
	require.ErrorIs(t, err, syscall.EIO)
	log.syncer.sync = (*os.File).Sync
	require.True(t, syncWrites())
	require.False(t, syncWrites())
	now, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, content, now)
}
