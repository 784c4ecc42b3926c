package pace

import (
	"sync"
	"time"
)

// Bulk WAL fills a primary's links and disk, while the link between its replicas stays idle. So it looks slow beside
// them, and would yield. That ends the statement, and its next try does the same to the next primary.
// These times count from when the seat began to look slow.
const (
	// The statement is parked between these two, for as long as that lasts.
	trialBegins, trialEnds = 250 * time.Millisecond, longestPark
	// By then the readings no longer tell of its WAL.
	excuseEnds = 3 * time.Second
)

// trial finds out whether a primary is slow without its bulk statements too.
type trial struct {
	mu      sync.Mutex
	accused time.Time // since when, or zero
	bulk    time.Time // when such a statement was last seen
}

func (t *trial) noteBulk(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.bulk = now
}

func (t *trial) accuse(now time.Time, accused bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !accused {
		t.accused = time.Time{}
	} else if t.accused.IsZero() {
		t.accused = now
	}
}

// isBetween says that there is a trial, and that its age is between two times.
func (t *trial) isBetween(now time.Time, least, most time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	age := now.Sub(t.accused)
	return t.bulk.After(t.accused.Add(-calm)) && least <= age && age < most
}

func (t *trial) excuses(now time.Time) bool { return t.isBetween(now, 0, excuseEnds) }
func (t *trial) parks(now time.Time) bool   { return t.isBetween(now, trialBegins, trialEnds) }
