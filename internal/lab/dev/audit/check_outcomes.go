package audit

import (
	"slices"
	"time"
)

// answerLimit is the promised 10 s, and a second for the request's own work on a busy machine.
const answerLimit = 11 * time.Second

func (c *checker) checkOutcomes() {
	for id, rows := range c.applied {
		if c.requests[id] == nil {
			c.broken(TrueRows, "no client wrote %+v", rows)
		}
	}
	for _, r := range c.Requests {
		c.checkApplied(r)
		if !slices.Contains([]string{"", codeRetry, codeUnknown}, r.Code) && !slices.Contains(r.Expects, r.Code) {
			c.broken(Errors, "%v got %s", r, r.Error)
		}
		if waited := r.length(); r.Prompt && waited > answerLimit && waited-c.silence(r) > answerLimit {
			c.broken(InTime, "%v took %.1f s, though its router was answering", r, waited.Seconds())
		}
	}
}

func (c *checker) checkApplied(r *Request) {
	var keys []int64
	for _, row := range c.applied[r.ID] {
		keys = append(keys, row.Key)
	}
	slices.Sort(keys)
	distinct := slices.Compact(slices.Clone(keys))
	switch {
	case len(keys) == 0:
		if r.Outcome == Committed && len(r.Writes) > 0 {
			c.broken(Durable, "nothing is left of %v", r)
		}
	case r.Outcome == NotApplied:
		c.broken(Aborted, "%v wrote %+v, and was told %q", r, c.applied[r.ID], r.Error)
	case len(distinct) < len(keys):
		c.broken(AtMostOnce, "%v wrote %+v", r, c.applied[r.ID])
	case !slices.Equal(keys, slices.Sorted(slices.Values(r.Writes))):
		c.broken(Atomic, "%v wrote the keys %v, and not %v", r, keys, r.Writes)
	}
}

// silence is how much of a request's time its router was frozen or out of reach.
func (c *checker) silence(r *Request) (total time.Duration) {
	for _, s := range c.Silences[r.Router] {
		total += max(0, min(s.End, r.End)-max(s.Start, r.Start))
	}
	return total
}

func (c *checker) checkSequences() {
	drawnBy := map[Draw]*Request{}
	for _, r := range c.Requests {
		for _, draw := range r.Draws {
			if other := drawnBy[draw]; other != nil {
				c.broken(Sequences, "%v and %v both got %d from %s", other, r, draw.Value, draw.Sequence)
			}
			drawnBy[draw] = r
		}
	}
}
