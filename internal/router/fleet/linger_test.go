package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadsLingerOnlyWhileThatFillsAPacket(t *testing.T) {
	// packets sends 1,200 reads on a busy machine, and returns their longest wait too.
	packets := func(gap time.Duration) (count int, longest time.Duration) {
		var l lingering
		var leaves time.Time
		for i, now := -100, time.Now(); i < 1200; i, now = i+1, now.Add(gap) {
			wait := l.wait(now, func(most time.Duration) time.Duration { return most })
			if i >= 0 {
				longest = max(longest, wait)
				if now.After(leaves) {
					count++
				}
			}
			leaves = now.Add(wait)
		}
		return count, longest
	}
	_, longest := packets(10 * time.Millisecond)
	require.Zero(t, longest, "a sparse link")
	count, longest := packets(800 * time.Microsecond)
	require.Equal(t, maxLinger, longest)
	require.Equal(t, 300, count)
	count, _ = packets(10 * time.Microsecond)
	require.Equal(t, 1200/fullPacket, count, "a full packet leaves at once")
}
