package protocol

import (
	"sync"
	"time"

	"zoneproof/internal/batch"
)

const (
	// A message waits for one part in lingerShare of the time that a request takes, and for longestLinger at most.
	lingerShare, longestLinger = 32, 2 * time.Millisecond
	// Each request moves the estimate of that time by one part in medianSteps, so that a few long ones count for little.
	medianSteps = 32
)

// Lingering decides for one end of a link how long a message may wait to share a packet. Where
// requests are quick, or messages few, none waits. The zero Lingering is ready for use.
type Lingering struct {
	mu     sync.Mutex
	pace   batch.Pace
	median time.Duration
}

// Took takes the time from a request to its answer.
func (l *Lingering) Took(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if step := max(l.median/medianSteps, 10*time.Microsecond); took > l.median {
		l.median = min(l.median+step, lingerShare*longestLinger)
	} else {
		l.median -= step
	}
}

// Patience takes each message, with the cost of its lane's last bookmark. A session that may hold locks never waits.
func (l *Lingering) Patience(now time.Time, cost Cost) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if patience := l.median / lingerShare; l.pace.Gap(now) < 2*patience && cost == Free {
		return patience
	}
	return 0
}
