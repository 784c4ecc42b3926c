package admission

import "time"

// On full cores a row changes hands so slowly that it seems to stand still. If a crowd of many keys' transactions were then let
// into PostgreSQL, it would wait there with no order and no deadline. So it stays in the row's queue, which has both.

// stillPatience is how long the row may stand still before they do go in. Its holder may be slow, or be waiting for one of them.
const stillPatience = 2 * time.Second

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
	r.throng.present = keys > leastCrowd || r.throng.present && len(r.waiting) > 0
}

// keepsThrong reports whether a row's waiters stay out of PostgreSQL.
func (r *row) keepsThrong(now time.Time) bool {
	t := &r.throng
	return t.present && t.passed.After(r.waiting[0].asked) && now.Sub(t.passed) < stillPatience && !r.hasTimed() && !r.holderWaitsHere(now)
}

// holderWaitsHere must hold before PostgreSQL looks for the holder's deadlock, which it does only once. A cycle
// that it found later would fail each waiter in turn, in place of the holder.
func (r *row) holderWaitsHere(now time.Time) bool {
	h := r.holder
	return h != nil && h.state != resting && now.Sub(h.started) >= explainedFor
}
