package cpu

import (
	"fmt"
	"os"
	"time"

	"zoneproof/internal/sysmon"
)

// Linux often queues a thread behind the process that it has just woken, while other cores idle. All of a lone
// thread's requests then wait with it, though it uses only half a core (journal/decisions/waiting-threads.md).
const (
	// A lone thread has no rest once it runs, or waits for a core, for restlessShare of the time.
	restlessShare = 0.92
	// On a crowded machine every process waits. A second thread would only add to the work of one that runs for under leastRunning.
	leastRunning = 0.25
)

// coreWaits follows how long this process's threads wait for a core.
type coreWaits struct {
	read func() time.Duration
	// total is as of the last sample, if that was known.
	total time.Duration
	known bool
}

// restless takes the cores that were used in the time since the last sample, and says that one thread would have had no rest.
func (w *coreWaits) restless(cores float64, since time.Duration) bool {
	last := *w
	if w.known = cores >= leastRunning; !w.known {
		return false
	}
	w.total = w.read()
	return last.known && cores+float64(w.total-last.total)/float64(since) > restlessShare
}

// waitedForCores is zero where the kernel keeps no such count.
func waitedForCores() (total time.Duration) {
	for _, thread := range sysmon.OtherThreads() {
		var ran, waited time.Duration
		counts, _ := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/schedstat", thread))
		_, _ = fmt.Sscan(string(counts), &ran, &waited)
		total += waited
	}
	return total
}
