package admission

import "time"

// A backend's first write costs several times as much as a later one, and no replica can rehearse all of it. If a new primary's backlog
// took all its warm backends at once, no transaction would end for 200 ms. Nor would the node's own calls, which other shards wait for.
const (
	rampStart = 2                     // backends for each core
	rampStep  = 40 * time.Millisecond // adds another for each core
)

// ramp lets a new primary's writers onto its backends a few at a time.
type ramp struct {
	// armed says that the next writer is such a primary's first.
	armed bool
	began time.Time
	base  int
}

func (s *scheduler) beginRamp(now time.Time, st *stream) {
	if s.ramp.armed && st.MayWrite {
		s.ramp = ramp{began: now, base: s.held}
	}
}

// rampBars reports whether a class must wait for the ramp. No share is counted from that: a key that
// might take only as many as it left would get two, and the hottest one's backlog would be served last.
func (s *scheduler) rampBars(now time.Time, c *class) bool {
	if !c.mayWrite || c.joins || s.ramp.began.IsZero() {
		return false
	}
	return s.held >= s.ramp.base+max(s.limits.Cores, 2)*(rampStart+int(now.Sub(s.ramp.began)/rampStep))
}
