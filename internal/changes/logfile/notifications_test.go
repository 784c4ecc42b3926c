package logfile_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/logfile"
)

// The log is small enough to begin segments between any two blocks, and to drop them.
func TestNotificationsFollowAnyPositionAndNoConsumerSeesThem(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		dir, err := os.MkdirTemp(t.TempDir(), "")
		require.NoError(r, err)
		log := filled(r, dir, 0)
		defer func() { require.NoError(r, log.Close()) }()
		var notified, lines []changes.Position
		var lost changes.Position
		for n := 1; n <= 30; n++ {
			for ordinal := range rapid.IntRange(0, 3).Draw(r, "notifications") {
				next := changes.Notification{At: at(n, ordinal+1), Channel: "c", Payload: strings.Repeat("x", rapid.SampledFrom([]int{1, 40_000}).Draw(r, "size"))}
				require.NoError(r, log.Notify(next.Append(nil)))
				notified = append(notified, next.At)
			}
			block := transaction(n)
			if rapid.Bool().Draw(r, "has lines") {
				lines = append(lines, at(n, 1), at(n, 2), at(n, 3))
			} else {
				block = changes.NewBlock(changes.KindLines, block.Tip(), nil)
			}
			if rapid.IntRange(0, 19).Draw(r, "loses") == 0 {
				lost = block.Tip().Through
				log.ForgetNotifications(lost)
			}
			require.NoError(r, log.Append(block))
			if rapid.IntRange(0, 9).Draw(r, "restarts") == 0 {
				floor := log.NotifiedAfter()
				require.NoError(r, log.Close())
				log = open(r, dir)
				require.Equal(r, floor, log.NotifiedAfter())
			}
			require.False(r, log.NotifiedAfter().Before(lost))
		}
		after := at(rapid.IntRange(1, 30).Draw(r, "commit"), 0).BeforeCommit()
		following := func(all []changes.Position) []changes.Position {
			return append([]changes.Position(nil), slices.DeleteFunc(all, func(p changes.Position) bool { return !after.Before(p) })...)
		}
		if after.Before(log.Floor()) {
			return
		}
		if !after.Before(log.NotifiedAfter()) {
			require.Equal(r, following(notified), readNotifications(r, log, after))
		}
		require.NoError(r, log.Close())
		require.NoError(r, os.Truncate(filepath.Join(dir, "FFFFFFFFFFFFFFFF-FFFFFFFF.log"), changes.PositionBytes))
		log = open(r, dir)
		reader, err := log.Read(after)
		require.NoError(r, err)
		defer func() { _ = reader.Close() }()
		seen, err := drain(reader)
		require.NoError(r, err)
		require.Len(r, seen, len(following(lines)))
		tip, _ := log.Tip()
		require.Equal(r, tip.Through, log.NotifiedAfter(), "it has no sound mark")
	})
}

func readNotifications(t require.TestingT, log *logfile.Log, after changes.Position) (found []changes.Position) {
	reader, err := log.ReadWithNotifications(after)
	require.NoError(t, err)
	defer func() { _ = reader.Close() }()
	for {
		block, _, err := reader.Next()
		if require.NoError(t, err); block == nil {
			return found
		}
		for line := range block.Batch().Lines() {
			var n changes.Notification
			if require.NoError(t, json.Unmarshal(line, &n)); block.Kind() == changes.KindNotifications {
				found = append(found, n.At)
			}
		}
	}
}
