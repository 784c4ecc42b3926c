package datadir_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/workspace"
	"zoneproof/internal/wal"
)

// The loop looks for the newest timeline as a starting PostgreSQL does.
func TestNoEmptyHistoryIsEverTheNewestWhileAnEpochIsAnnounced(t *testing.T) {
	const epoch = 2000
	ws, err := workspace.Open("unused", t.TempDir(), nil)
	require.NoError(t, err)
	defer func() { _ = ws.Close() }()
	data := datadir.In(ws, datadir.Live)
	require.NoError(t, os.MkdirAll(data.WALDir(), 0o700))
	require.NoError(t, ws.MakeDir(workspace.RunDir))

	announced := make(chan error, 1)
	go func() {
		announced <- data.Announce(epoch, wal.Position{Epoch: wal.FoundingEpoch, LSN: wal.SegmentBytes}, func() {})
	}()
	strays := map[wal.Epoch]bool{}
	for newest, over := wal.FoundingEpoch, false; newest != epoch && !over; {
		over = len(announced) > 0
		for newest = wal.FoundingEpoch; data.KnowsOf(newest + 1); {
			newest++
		}
		strays[newest] = true
	}
	require.NoError(t, <-announced)
	delete(strays, wal.FoundingEpoch)
	require.Equal(t, map[wal.Epoch]bool{epoch: true}, strays)
}
