package admission

import (
	"slices"
	"time"
)

// A transaction that comes to a hot row after it has begun under another key holds a backend while it waits, here or on
// another shard. No flow's share counts that, since its first key is its own. So the queue itself is bounded.

const (
	// siegeTime lets a failover's backlog pass.
	siegeTime = 500 * time.Millisecond
	// turnPatience bounds a request's wait for a row that has been under siege.
	turnPatience = 8 * time.Second
)

// siege follows such a queue. Since is when it grew past its bound, or zero once it has halved again.
type siege struct {
	since time.Time
	ever  bool
}

// refuses reports whether a queue is too long for one more. Its bound is what one key's own flow may hold, so that is never refused.
func (s *scheduler) refuses(now time.Time, g *siege, length int) bool {
	most := max(s.limits.Backends/2, leastCrowd)
	switch {
	case length < most/2:
		g.since = time.Time{}
	case length > most && g.since.IsZero():
		g.since, g.ever = now, true
	}
	return length > most && now.Sub(g.since) > siegeTime
}

// relieve refuses the last of a row's queue while that is too long, and the first once they have waited too long.
func (s *scheduler) relieve(now time.Time, r *row) {
	r.countThrong()
	for len(r.waiting) > 0 {
		i := len(r.waiting) - 1
		if !s.refuses(now, &r.siege, r.running+i) {
			if i = 0; !r.overdue(now) {
				return
			}
		}
		st := r.waiting[i]
		st.row, r.waiting = nil, slices.Delete(r.waiting, i, i+1)
		s.move(st, resting, now.Add(slowAfter))
		st.decide(ErrOverloaded)
	}
}

// overdue reports whether the first of a row's queue has waited too long.
func (r *row) overdue(now time.Time) bool {
	waited := now.Sub(r.waiting[0].asked)
	if !r.siege.ever {
		return waited >= turnPatience && r.keepsThrong(now)
	}
	return waited >= turnPatience || r.keepsThrong(now) && r.throng.standing.expels(now, waited)
}
