package vouch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/election"
	"zoneproof/internal/wal"
)

func TestPositionsRiseOverVouchesThatLoseEachOtherWhateverTheClock(t *testing.T) {
	var last election.VouchID
	var base wal.LSN
	now := time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
	for _, step := range []time.Duration{0, -time.Hour, 10 * time.Second, time.Hour, 2 * time.Hour} {
		now = now.Add(step)
		last = election.VouchID(Date(now, last).UnixMicro())
		next := changes.Eras{}.Begin(8, 8, Winner{Vouch: last}.recordDate(now.Add(5*time.Second))).LastBase()
		require.Greater(t, next, base, "after a step of %s", step)
		base = next
	}
	require.Equal(t, now.UnixMicro(), int64(last), "a clock that is ahead of every vouch dates the next")
}
