package waits

import (
	"sync"
	"time"
)

// linesPerSecond bounds a log of long waits, since one lock can make every request slow.
const linesPerSecond = 10

// LogQuota counts such a log's lines. The zero LogQuota is ready for concurrent use.
type LogQuota struct {
	mu             sync.Mutex
	second         time.Time
	lines, skipped int
}

// Admit says whether there is room for a line, and how many have been skipped since the last.
func (q *LogQuota) Admit(now time.Time) (skipped int, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if now.Sub(q.second) >= time.Second {
		q.second, q.lines = now, 0
	}
	if q.lines++; q.lines > linesPerSecond {
		q.skipped++
		return 0, false
	}
	skipped, q.skipped = q.skipped, 0
	return skipped, true
}
