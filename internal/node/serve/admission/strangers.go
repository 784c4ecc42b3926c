package admission

import "time"

// A backend serves one role. So those that come back are of no use to a role that has none of them, and it has nothing to make do with.
// Such a role has one opened at a time with no rest, and as many roles as there are cores do so at once.

// strangers has the stream for which each such role's backend is being opened.
type strangers map[string]*stream

// isStranger reports whether a role has no backend in use, or sees only other roles' come back.
func (s *scheduler) isStranger(r *role) bool {
	return r.held == 0 || s.returned.Sub(r.returned) > slowAfter
}

// welcome opens a backend for a stranger, if it may. It returns how many of the role's streams that will provide for, sooner or later.
func (s *scheduler) welcome(st *stream) (provided int) {
	c := st.flow.class
	switch {
	case s.strangers[st.Role] != nil:
	case !s.isStranger(c.role):
		return 0
	case len(s.strangers) < s.mostStrangers() && s.mayOpen(c):
		s.strangers[st.Role] = st
		s.open(st)
	}
	return 1
}

func (s *scheduler) mostStrangers() int { return max(s.limits.Cores, maxOpening) }

func (s *scheduler) mayOpen(c *class) bool {
	return s.held+s.opening+len(s.strangers) < s.limitFor(c)
}

// noteHeld follows a role's backends, of which the first starts its wait for one to come back.
func (r *role) noteHeld(now time.Time, change int) {
	if change < 0 || r.held == 0 {
		r.returned = now
	}
	r.held += change
}
