package postgres_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wal"
)

func TestSpareSegments(t *testing.T) {
	t.Parallel()
	const epoch, segment = 2, wal.SegmentBytes
	data := newSeat(t, nil).Data
	require.NoError(t, os.MkdirAll(data.WALDir(), 0o700))
	path := func(number wal.LSN) string {
		return filepath.Join(data.WALDir(), wal.SegmentName(epoch, number*segment))
	}
	// stream gives a walreceiver segments 5 to 8, and says whether the ninth was ready for it.
	stream := func(lags bool) (ready bool) {
		spares := data.Spares(epoch)
		defer spares.Close()
		for end := wal.LSN(5*segment + segment/4); end <= 9*segment; end += segment / 4 {
			require.NoError(t, spares.Precede(end, lags))
		}
		content, _ := os.ReadFile(path(9))
		return len(content) == segment && wal.IsBlank(content)
	}
	require.False(t, stream(true), "it has no segment of that epoch yet")
	for _, number := range []wal.LSN{5, 7, 12} {
		require.NoError(t, os.WriteFile(path(number), []byte("WAL"), 0o600))
	}
	require.False(t, stream(false), "it keeps up")

	rival := filepath.Join(data.WALDir(), "xlogtemp.1")
	require.NoError(t, os.WriteFile(rival, nil, 0o600))
	require.False(t, stream(true), "PostgreSQL may rename its own over any of them")
	require.NoError(t, os.Remove(rival))

	require.True(t, stream(true))
	left, err := filepath.Glob(filepath.Join(data.WALDir(), "*"))
	require.NoError(t, err)
	require.Equal(t, []string{path(5), path(6), path(7), path(8), path(12)}, left)
	for _, number := range []wal.LSN{5, 7, 12} {
		content, err := os.ReadFile(path(number))
		require.NoError(t, err)
		require.Equal(t, "WAL", string(content))
	}
}
