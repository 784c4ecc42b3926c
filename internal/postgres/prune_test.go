package postgres_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wal"
)

func TestOldTimelinesAreFreedAndARecentReplicaStillFollows(t *testing.T) {
	t.Parallel()
	const first, last = 3, 44
	p, replicas := newShard(t, 1, nil)
	late := replicas[0]
	for epoch := wal.Epoch(first); epoch <= last; epoch++ {
		late.settle()
		p.insert(1)
		require.NoError(t, p.server.Stop(p.ctx))
		p.start()
		p.promote(epoch)
		if epoch <= last-25 {
			late.catchUp(p)
		}
	}
	old, err := filepath.Glob(filepath.Join(p.WALDir(), "00000005*"))
	require.NoError(t, err)
	require.Equal(t, []string{filepath.Join(p.WALDir(), wal.HistoryName(5))}, old)
	history, err := os.ReadFile(old[0])
	require.NoError(t, err)
	require.Empty(t, history)

	late.settle()
	late.catchUp(p)
	late.requireRows(last - first + 1)
	late.settle()
	late.crashAndStart()
	late.requireRows(last - first + 1)
}
