package admission

import "time"

// Past capacity, a queue that is served oldest first lets everybody in at their deadline, and stays long after the load has fallen.
// But a quick refusal is no cure. Its connection comes straight back with another try, and those tries take the cores.
//
// So once a queue has proved too long, those who have waited briefly go first. The others are set aside: they get whatever
// room is left over, and otherwise a refusal, while there is still time to run. Meanwhile they cost nothing.

const (
	// A queue is too long once somebody has waited in it for overloadProof, all the while that it moved. That is
	// over what a failover's backlog takes on full cores, whose longest wait is least if all keep their order.
	// From then on nobody keeps a place in it for longer than overloadWait.
	overloadProof, overloadWait = 4 * time.Second, time.Second
	// hurry is the most patience of one who is refused at once if it would miss its deadline.
	hurry = 2 * time.Second
	// It is long if those who leave it have waited for longWait, and moves if one does in each longestGap.
	longWait, longestGap = 4 * slowAfter, time.Second
	// leastCrowd is how many it must hold. Fewer are waiting for slow work, and not for the node.
	leastCrowd = 2 * flowWidth
	// asideDelay puts one behind all who are not set aside.
	asideDelay = time.Hour
)

// standing follows a queue while it is long, and moves. A wait for a lock or a primary proves nothing, since nothing moves then.
type standing struct {
	since, moved time.Time
	// joined is when somebody last came, and proved when it last turned out too long.
	joined, proved time.Time
}

// note takes one who is let in.
func (g *standing) note(now time.Time, waited time.Duration) {
	if waited < longWait {
		return
	}
	if now.Sub(g.moved) > longestGap {
		g.since = now
	}
	g.moved = now
}

// expels reports whether the first of a queue loses its place. None does while nobody comes who could take it.
func (g *standing) expels(now time.Time, waited time.Duration) bool {
	limit := overloadProof
	if now.Sub(g.proved) < longestGap {
		limit = overloadWait
	}
	if max(now.Sub(g.moved), now.Sub(g.joined)) > longestGap || min(waited, now.Sub(g.since)) <= limit {
		return false
	}
	g.proved = now
	return true
}

// losesPlace is asked of a stream whose turn has come.
func (st *stream) losesPlace(now time.Time) bool {
	c := st.flow.class
	return !st.aside && c.queued > leastCrowd && c.standing.expels(now, st.queuedFor(now))
}

// setAside leaves a stream a third of its patience to run in. One that joins would keep another shard's backend meanwhile, so it is refused.
func (s *scheduler) setAside(now time.Time, st *stream) {
	queuedAt, patience := st.queuedAt(), st.Patience*2/3
	if st.Joins || st.queuedFor(now) >= patience {
		s.refuse(st, ErrOverloaded)
		return
	}
	st.aside, st.Patience = true, patience
	st.flow.waiters.set(&st.inFlow, st.inFlow.at.Add(asideDelay))
	s.move(st, queued, queuedAt.Add(patience))
}
