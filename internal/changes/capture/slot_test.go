package capture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAReplicasSlotKeepsUpWithHeavyWrites(t *testing.T) {
	// Each advance reads what was written during the last one and its rest, this many times as fast.
	for _, speed := range []time.Duration{2, 10, 100} {
		var advance, lag time.Duration
		for range 100 {
			lag = advance + restAfter(advance)
			advance = lag / speed
			require.LessOrEqual(t, lag, 10*time.Second, "at %d times the speed of the writes", speed)
		}
	}
}
