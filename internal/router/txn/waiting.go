package txn

import "time"

// waiting gives all that a client sends before a Sync one deadline (rule 13). The time
// for which its statements run doesn't count, or a slow one would doom the next.
type waiting struct {
	spent time.Duration
	// since is spent before the present wait began, or zero if there is none.
	since time.Time
}

// arrival is when a request would have arrived, had it waited for all that was spent.
func (w *waiting) arrival() time.Time {
	if w.since.IsZero() {
		return time.Now().Add(-w.spent)
	}
	return w.since
}

// Begin starts a wait, unless it is part of another. Pass its result to end.
func (w *waiting) Begin() (outermost bool) {
	outermost, w.since = w.since.IsZero(), w.arrival()
	return outermost
}

// cover counts all the time since a request arrived, for one that has lost its primary. It may have waited there unseen.
func (w *waiting) cover(arrived time.Time) {
	if w.since.IsZero() {
		w.spent = max(w.spent, time.Since(arrived))
	}
}

func (w *waiting) End(outermost bool) {
	if outermost {
		*w = waiting{spent: time.Since(w.since)}
	}
}
