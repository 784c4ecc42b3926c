package serve

import (
	"sync"
	"time"

	"zoneproof/internal/node/serve/watch"
)

const (
	// slowStatement is the time in PostgreSQL from which a request is logged.
	slowStatement = time.Second
	// slowLines bounds the lines of each second, since one lock can make every statement slow.
	slowLines = 10
)

type slowLog struct {
	mu             sync.Mutex
	second         time.Time
	lines, skipped int
}

// admit says whether there is room for a line, and how many have been skipped since the last.
func (l *slowLog) admit(now time.Time) (skipped int, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.second) >= time.Second {
		l.second, l.lines = now, 0
	}
	if l.lines++; l.lines > slowLines {
		l.skipped++
		return 0, false
	}
	skipped, l.skipped = l.skipped, 0
	return skipped, true
}

// logSlow leaves out constants and parameters, which may be secrets or personal data.
func (j *job) logSlow(took time.Duration) {
	const mostStatements = 3
	skipped, ok := j.server.meters.slow.admit(time.Now())
	if !ok {
		return
	}
	steps := statementsOf(j.Request)
	var texts []string
	for _, step := range steps[:min(len(steps), mostStatements)] {
		texts = append(texts, watch.Mask(step.SQL))
	}
	j.server.config.Log.Info("slow statement", "took", took.Round(time.Millisecond), "role", j.open.Role, "pid", j.open.Session,
		"sql", texts, "skipped", skipped)
}
