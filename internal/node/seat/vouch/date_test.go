package vouch

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/election"
	"zoneproof/internal/lab/knownbug"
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

func TestPositionsRiseOverALostVouchOfUnknownDate(t *testing.T) {
	start := time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
	first := election.VouchID(Date(start, 0).UnixMicro())
	base := func(vouch election.VouchID, clock time.Duration) wal.LSN {
		return changes.Eras{}.Begin(8, 8, Winner{Vouch: vouch}.recordDate(start.Add(clock))).LastBase()
	}
	for name, c := range map[string]struct {
		known election.VouchID
		// What the clock shows at the first vouch's record, and at the second vouch.
		recorded, second time.Duration
	}{
		"nobody remembers it":             {0, 0, -time.Hour},
		"its record was late":             {first, 2 * recordDelay, -time.Hour},
		"the clock is before that record": {first, 10 * time.Second, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			second := election.VouchID(Date(start.Add(c.second), c.known).UnixMicro())
			var err error
			if base(second, c.second) <= base(first, c.recorded) {
				err = errors.New("positions do not rise")
			}
			knownbug.Limit(t, "second-vouch-lowers-positions", err, "positions do not rise")
		})
	}
}
