package serve

import (
	"time"

	"zoneproof/internal/node/serve/watch"
)

// slowStatement is the time in PostgreSQL from which a request is logged.
const slowStatement = time.Second

// logSlow leaves out constants and parameters, which may be secrets or personal data.
func (j *job) logSlow(took time.Duration) {
	const mostStatements = 3
	skipped, ok := j.server.meters.slow.Admit(time.Now())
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
