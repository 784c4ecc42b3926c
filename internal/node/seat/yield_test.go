package seat

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAYieldToTheOnlyFollowerIsCalledOffUnlessThatSeatWouldWin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		levelAfter := func(wait time.Duration) func() bool {
			began := time.Now()
			return func() bool { return time.Since(began) >= wait }
		}
		require.NoError(t, requireSmooth(t.Context(), true, nil, levelAfter(yieldPatience/2)))
		require.ErrorIs(t, requireSmooth(t.Context(), true, errStillOpen, levelAfter(0)), errStillOpen)

		began := time.Now()
		require.ErrorIs(t, requireSmooth(t.Context(), true, nil, levelAfter(time.Hour)), errNotLevel)
		require.Equal(t, yieldPatience, time.Since(began))
		require.NoError(t, requireSmooth(t.Context(), false, errStillOpen, levelAfter(time.Hour)), "the other two need nothing of this seat")
	})
}

func TestALongShortageOfCoresIsExplainedEverMoreRarely(t *testing.T) {
	var e excuses
	now := time.Now()
	lines := func(why string, length time.Duration) (count int) {
		for end := now.Add(length); now.Before(end); now = now.Add(50 * time.Millisecond) {
			if e.due(why, now) {
				count++
			}
		}
		return count
	}
	require.Equal(t, 4, lines("short", 2*time.Second))
	require.Less(t, lines("short", time.Hour), 70)
	require.Zero(t, lines("", time.Hour))
	require.Equal(t, 4, lines("short", 2*time.Second))
}
