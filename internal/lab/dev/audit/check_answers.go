package audit

import (
	"slices"
	"time"
)

const (
	// answerLimit is the promised 10 s, and a second for the request's own work on a busy machine.
	answerLimit = 11 * time.Second
	// calmLimit is far longer than a failover, which a calm request doesn't even have to wait for.
	calmLimit = 4 * time.Second
)

// checkAnswers judges each request's error and length, which needs no table.
func (c *checker) checkAnswers() {
	for _, r := range c.Requests {
		fromFailover := r.Code == codeRetry || r.Code == codeUnknown
		switch {
		case r.Code == codeWrong:
			c.broken(RightAnswer, "%v: %s", r, r.Error)
		case r.Code != "" && !fromFailover && !slices.Contains(r.Expects, r.Code) && !c.excused(r):
			c.broken(Errors, "%v got %s", r, r.Error)
		}
		waited := r.length()
		if r.Prompt && waited > answerLimit && waited-c.silence(r)-c.delay(r) > answerLimit {
			c.broken(InTime, "%v took %.1f s, though its router was answering", r, waited.Seconds())
		}
		if r.Calm && (fromFailover || waited > calmLimit) && c.delay(r) == 0 {
			c.broken(Steady, "%v took %.1f s and got %q, long after the last failover", r, waited.Seconds(), r.Error)
		}
	}
}

func (c *checker) excused(r *Request) bool {
	return slices.ContainsFunc(c.Excuses, func(e Excuse) bool { return e.Code == r.Code && e.overlap(r.Span) > 0 })
}

// delay is how much of a request's time it may have waited for something else than a primary.
func (c *checker) delay(r *Request) (total time.Duration) {
	for _, e := range c.Excuses {
		if e.Delays {
			total += e.overlap(r.Span)
		}
	}
	return total
}

// silence is how much of a request's time its router was frozen or out of reach.
func (c *checker) silence(r *Request) (total time.Duration) {
	for _, s := range c.Silences[r.Router] {
		total += s.overlap(r.Span)
	}
	return total
}
