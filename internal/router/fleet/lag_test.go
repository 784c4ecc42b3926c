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
		for range lagTicks {
			require.Zero(t, z.lag(), "it is unknown at first")
			z.note(healthy)
		}
		before := z.lag()
		for range c.ticks {
			z.note(c.odd)
		}
		require.Equal(t, c.slower, ClearlySlower(z.lag(), before), name)
		for range lagTicks {
			z.note(healthy)
		}
		require.Equal(t, before, z.lag(), name)
	}
}
