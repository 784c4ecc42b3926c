package wal

import (
	"sync"
	"time"
)

// Tap lets one watcher at a time see the records that its owner reads anyway. Those may repeat, or have gaps.
type Tap struct {
	mu    sync.Mutex
	last  LSN
	visit func(*Record)
	// stirred is when it was last shown a commit in two phases, or may have missed one.
	stirred time.Time

	checkpoints Checkpoints
}

// Show takes a record whose Scanner has kept all of it.
func (t *Tap) Show(r *Record) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if r.Tail {
		t.stirred = time.Now()
		return
	}
	t.checkpoints.Note(r)
	if r.End > t.last && (r.commitsPrepared() || !r.Follows(t.last)) {
		t.stirred = time.Now()
	}
	if t.last = r.End; t.visit != nil {
		t.visit(r)
	}
}

// Calm is how long it has been shown all records, and no new commit in two phases among them.
func (t *Tap) Calm() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stirred.IsZero() {
		t.stirred = time.Now()
	}
	return time.Since(t.stirred)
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
