package scrub

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

func TestPagesThatAreLockedTogetherAreFreedAlone(t *testing.T) {
	path := filepath.Join(t.TempDir(), "table")
	require.NoError(t, os.WriteFile(path, make([]byte, 5*relfile.PageBytes), 0o600))
	locked := func() int {
		self, err := procfs.Self()
		require.NoError(t, err)
		status, err := self.NewStatus()
		require.NoError(t, err)
		return int(status.VmLck) / max(relfile.PageBytes, os.Getpagesize())
	}
	pins := NewPins(func(string) string { return path }, 100, slog.Default())
	for i, block := range []uint32{0, 2, 3, 4, 5, 6, 2} {
		pins.Changed(wal.File{}, block, wal.LSN(i+1), false)
	}
	early := pins.settle(pins.takeDue())
	require.Equal(t, 4, locked())

	require.NoError(t, os.Truncate(path, 8*relfile.PageBytes))
	require.Empty(t, pins.settle(early))
	for upTo, left := range []int{6, 5, 5, 4, 3, 2, 1, 0} {
		pins.Release(wal.LSN(upTo))
		pins.settle(pins.takeDue())
		require.Equal(t, left, locked())
	}
}
