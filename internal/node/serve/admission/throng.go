package admission

import "time"

// On full cores a row changes hands so slowly that it seems to stand still. If a crowd of many keys' transactions were then let
// into PostgreSQL, it would wait there with no order and no deadline. So it stays in the row's queue, which has both.

// stillPatience replaces turnPatience if the row does come to stand still, since its holder may be waiting for one of the crowd.
const stillPatience = turnPatience / 2

// throng is such a crowd.
type throng struct {
	present bool
	// passed is when the row last changed hands.
	passed   time.Time
	standing standing
}

// note takes a statement that has got the row.
func (t *throng) note(now time.Time, st *stream) {
	t.passed = now
	t.standing.note(now, st.started.Sub(st.asked))
}

// countThrong leaves out a key's own crowd, which its flow bounds.
func (r *row) countThrong() {
	keys := 0
	for _, st := range r.waiting {
		if st.flow.parked == 1 {
			keys++
		}
	}
	r.throng.present = keys > leastCrowd || r.throng.present && r.running+len(r.waiting) > leastCrowd/2
}

// keepsThrong reports whether a row's waiters stay out of PostgreSQL. Those who all wait for one holder don't, however long it takes.
func (r *row) keepsThrong() bool {
	return r.throng.present && r.throng.passed.After(r.waiting[0].asked) && !r.hasTimed()
}
