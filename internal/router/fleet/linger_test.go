package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadsLingerOnlyWhileThatFillsAPacket(t *testing.T) {
	// packets sends 1,200 reads that are each answered a trip after they leave, and returns their longest wait too.
	packets := func(gap, trip time.Duration) (count int, longest time.Duration) {
		var l lingering
		var leaves []time.Time // of those under way
		var last time.Time
		for i, now := -1000, time.Now(); i < 1200; i, now = i+1, now.Add(gap) {
			for ; len(leaves) > 0 && leaves[0].Add(trip).Before(now); leaves = leaves[1:] {
				l.end(trip)
			}
			wait := l.wait(now)
			if i >= 0 {
				if longest = max(longest, wait); now.After(last) {
					count++
				}
			}
			last = now.Add(wait)
			leaves = append(leaves, last)
		}
		return count, longest
	}
	const ms = time.Millisecond
	_, longest := packets(10*ms, ms)
	require.Zero(t, longest, "a sparse link")
	_, longest = packets(5*ms, 40*ms)
	require.Zero(t, longest, "a sparse link to a slow node")
	count, longest := packets(ms, 4*ms)
	require.Less(t, count, 600, "reads that overlap share packets")
	require.LessOrEqual(t, longest, 12*ms)
	count, _ = packets(ms/100, ms)
	require.InDelta(t, 1200/fullPacket, count, 1, "a full packet leaves at once")
}
