package logfile

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/wal"
)

func TestAMovePushesOutNoLinesWhileTheDiskHasRoom(t *testing.T) {
	dir, free, origin := t.TempDir(), 0.5, changes.Reached(8)
	var log *Log
	reopen := func() {
		var err error
		log, err = Open(dir, Limits{Age: time.Hour, Bytes: 1 << 20})
		require.NoError(t, err)
		log.freePart = func(string) float64 { return free }
	}
	commit := wal.LSN(8)
	write := func(head string, kilobytes int) {
		for range kilobytes / 50 {
			commit += 16
			line := fmt.Appendf(nil, `{"shard":0%s,"position":"%s","table":"%s"}`+"\n", head, changes.Position{Commit: commit, Ordinal: 1}, strings.Repeat("x", 50_000))
			require.NoError(t, log.Append(changes.NewBlock(changes.KindLines, changes.Tip{Through: changes.Reached(commit + 8)}, line)))
		}
	}
	reopen()
	require.NoError(t, log.Reset(changes.Tip{Through: origin}))
	write("", 400)
	write(`,"moved":{"from":0,"to":1,"step":1}`, 2000)
	require.NoError(t, log.Close())
	reopen()
	defer func() { require.NoError(t, log.Close()) }()
	require.NoError(t, log.RoomForStep())

	free = (roomForSteps + roomForLines) / 2
	write(`,"tenure":1`, 400)
	require.Equal(t, origin, log.Floor())
	require.ErrorIs(t, log.RoomForStep(), errNoRoom)

	free = roomForLines / 2
	write(`,"tenure":1`, 50)
	require.NotEqual(t, origin, log.Floor(), "the data needs the disk more")

	free = 0.5
	write(`,"tenure":1`, 1000)
	left, err := filepath.Glob(filepath.Join(dir, "*"+movedSuffix))
	require.NoError(t, err)
	require.Empty(t, left, "other lines push them out as usual")
}
