package wal

import (
	"sync"
	"time"
)

// Tap lets one watcher at a time see the records that its owner reads anyway. Those may repeat, or have gaps.
type Tap struct {
	// Earlier, if set, is shown the same log since before this one was, though perhaps later.
	Earlier *Tap
	// Held is where the log ended before this one was shown any of it. Earlier's calm counts only once one of them has got there.
	Held LSN

	mu    sync.Mutex
	last  LSN
	visit func(*Record)
	// stirred is when it was last shown a commit in two phases.
	stirred time.Time
	// gap is when it last may have missed one. It has been shown all records after resumed since, unless that is zero.
	gap     time.Time
	resumed LSN

	checkpoints Checkpoints
}

// Show takes a record whose Scanner has kept all of it.
func (t *Tap) Show(r *Record) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if r.Tail {
		t.gap, t.resumed = time.Now(), r.End
		return
	}
	t.checkpoints.Note(r)
	if t.resumed == 0 || r.End > t.last && !r.Follows(t.last) {
		t.gap, t.resumed = time.Now(), r.End
	}
	if r.End > t.last && r.commitsPrepared() {
		t.stirred = time.Now()
	}
	if t.last = r.End; t.visit != nil {
		t.visit(r)
	}
}

// Break says that the log may be another from now on, or may go on elsewhere.
func (t *Tap) Break() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.gap, t.resumed = time.Now(), 0
}

// Calm is how long the log has certainly had no new commit in two phases.
func (t *Tap) Calm() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.calm()
}

func (t *Tap) calm() time.Duration {
	if t.gap.IsZero() {
		t.gap = time.Now()
	}
	known := time.Since(t.gap)
	if t.Earlier != nil && t.resumed != 0 {
		end := t.resumed
		if t.last < t.Held {
			end = max(end, t.Held)
		}
		known = max(known, t.Earlier.calmUpTo(end))
	}
	return min(known, time.Since(t.stirred))
}

func (t *Tap) calmUpTo(end LSN) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.resumed == 0 || t.last < end {
		return 0
	}
	return t.calm()
}

// Checkpoints are those that it has been shown.
func (t *Tap) Checkpoints() Checkpoints {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.checkpoints
}

// Watch has begin make a watcher of all that is shown after some position. That must not block.
func (t *Tap) Watch(begin func(after LSN) (visit func(*Record))) (stop func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.visit = begin(t.last)
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.visit = nil
	}
}

// Follows reports whether the record is the next after one that ends at a position.
func (r *Record) Follows(end LSN) bool {
	if end%pageBytes == 0 {
		end += LSN((&Scanner{at: end}).pageHeaderBytes())
	}
	return r.Start == end
}
