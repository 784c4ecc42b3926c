package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLagShowsWhatLastsAndNotWhatPasses(t *testing.T) {
	healthy := lagTick{wait: time.Millisecond, sent: doubtfulProbes}
	lossy := lagTick{wait: time.Millisecond, sent: doubtfulProbes, lost: 1}
	for name, c := range map[string]struct {
		odd    lagTick
		ticks  int
		slower bool
	}{
		"one pause":         {lagTick{wait: longestProbe}, 2, false},
		"one lost packet":   {lossy, 1, false},
		"a little farther":  {lagTick{wait: 3 * time.Millisecond}, lagTicks, false},
		"40 ms for 250 ms":  {lagTick{wait: 40 * time.Millisecond}, 5, true},
		"3% of the packets": {lossy, 5, true},
	} {
		var z zoneLag
		lag := func() time.Duration {
			lag, _ := z.lag()
			return lag
		}
		for range lagTicks {
			require.Zero(t, lag(), "it is unknown at first")
			z.note(healthy)
		}
		before := lag()
		for range c.ticks {
			z.note(c.odd)
		}
		require.Equal(t, c.slower, ClearlySlower(lag(), before), name)
		for range lagTicks {
			z.note(healthy)
		}
		require.Equal(t, before, lag(), name)
	}
}

func TestLuckMakesNoRouterLookQuickerWhenAllLosePackets(t *testing.T) {
	var lucky, unlucky zoneLag
	for i := range lagTicks {
		lucky.note(lagTick{wait: time.Millisecond, sent: doubtfulProbes, lost: i / (lagTicks - 1)})
		unlucky.note(lagTick{wait: time.Millisecond, sent: doubtfulProbes, lost: i % 3 / 2})
	}
	own, _ := unlucky.lag()
	other, otherAtWorst := lucky.lag()
	require.True(t, ClearlySlower(own, other))
	require.False(t, ClearlySlower(own, otherAtWorst))
}
