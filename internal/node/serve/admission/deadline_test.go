package admission

import (
	"fmt"
	"testing"
	"time"

	"zoneproof/internal/lab/knownbug"
)

// What is admitted must have time left to run.
func TestAQueueThatIsTooLongRefusesEarly(t *testing.T) {
	w, crowd := newWorld(t, machine, 1), reads(1, 1e6)
	crowd.cost = 10 * ms
	w.offer(crowd, 1600, 15*time.Second)
	w.runUntil(time.Minute)
	var late error
	if waited := crowd.longestWait(); waited > 8*time.Second {
		late = fmt.Errorf("one was admitted at its deadline, after %v", waited)
	}
	knownbug.Expect(t, "reads-across-shards-outlast-ten-seconds", late, "at its deadline")
}
