package seat

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAMoveThatWasAskedForHoldsWritesForLong(t *testing.T) {
	holds := func(p plan) (tried []time.Duration) {
		for hold, again := firstHold, true; again && len(tried) < 3; {
			tried = append(tried, hold)
			hold, again = p.holdAfter(hold, func() time.Duration { return longestHold })
		}
		return tried
	}
	require.Equal(t, []time.Duration{firstHold, longestHold, longestHold}, holds(plan{asked: true}))
	require.Equal(t, []time.Duration{firstHold, pressingHold}, holds(plan{pressing: true}))
	require.Equal(t, []time.Duration{firstHold, firstHold, firstHold}, holds(plan{}))
}
