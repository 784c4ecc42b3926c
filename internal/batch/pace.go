package batch

import "time"

// Pace follows how often messages come for one link. Many under way do not show that, since a
// slow peer also makes many. It is not safe for concurrent use.
type Pace struct {
	last time.Time
	gap  time.Duration
}

// Gap takes a message's time, and returns the mean time between the last few.
func (p *Pace) Gap(now time.Time) time.Duration {
	const samples = 16
	p.gap += (min(now.Sub(p.last), longestWait) - p.gap) / samples
	p.last = now
	return p.gap
}
