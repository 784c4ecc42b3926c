package wal

import "sync"

// Tap lets one watcher at a time see the records that its owner reads anyway. Those may repeat, or have gaps.
type Tap struct {
	mu    sync.Mutex
	last  LSN
	visit func(*Record)

	checkpoints Checkpoints
}

// Show takes a record whose Scanner has kept all of it.
func (t *Tap) Show(r *Record) {
	if r.Tail {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.checkpoints.Note(r)
	if t.last = r.End; t.visit != nil {
		t.visit(r)
	}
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
