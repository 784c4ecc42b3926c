// Package holds keeps writers out of a slice of hashes while a step moves it (rule 30). It does no I/O.
package holds

import (
	"slices"
	"sync"

	"zoneproof/internal/owners"
)

// Holds knows which hashes a shard's open transactions may have written. The zero value is ready.
type Holds struct {
	mu      sync.Mutex
	writers map[*Writer]struct{}
	holds   []*Hold
}

// Writer is one transaction, and belongs to its goroutine. The zero value has written nothing.
type Writer struct {
	entered bool
	hashes  owners.Range
}

// Hold is that of one slice.
type Hold struct {
	of *Holds
	// slice is nil for one that only watches.
	slice *owners.Range
	// older are the writers that it must outlast. Only they pass it.
	older             map[*Writer]struct{}
	outlasted, lifted chan struct{}
}

// Enter lets a writer use some hashes until it leaves, and returns nil. Otherwise it returns what to wait for before the next try.
func (h *Holds) Enter(w *Writer, hashes ...owners.Range) <-chan struct{} {
	h.mu.Lock()
	defer h.mu.Unlock()
	if lifted := h.ahead(w, hashes); lifted != nil {
		return lifted
	}
	for _, r := range hashes {
		if !w.entered {
			if h.writers == nil {
				h.writers = map[*Writer]struct{}{}
			}
			h.writers[w], w.entered, w.hashes = struct{}{}, true, r
		}
		w.hashes = w.hashes.Hull(r)
	}
	return nil
}

// Ahead returns what Enter would for a new writer, and admits none.
func (h *Holds) Ahead(hashes ...owners.Range) <-chan struct{} {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.ahead(nil, hashes)
}

func (h *Holds) ahead(w *Writer, hashes []owners.Range) <-chan struct{} {
	for _, hold := range h.holds {
		if _, passes := hold.older[w]; !passes && hold.slice != nil && slices.ContainsFunc(hashes, hold.slice.Overlaps) {
			return hold.lifted
		}
	}
	return nil
}

// Leave follows a writer's commit, rollback or prepare.
func (h *Holds) Leave(w *Writer) {
	if !w.entered {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	w.entered = false
	delete(h.writers, w)
	for _, hold := range h.holds {
		if _, awaited := hold.older[w]; awaited {
			delete(hold.older, w)
			hold.noteProgress()
		}
	}
}

// Begin holds a slice until Lift.
func (h *Holds) Begin(slice owners.Range) *Hold { return h.begin(slice, &slice) }

// Watch is a Begin that keeps nobody waiting. It outlasts only the present writers.
func (h *Holds) Watch(slice owners.Range) *Hold { return h.begin(slice, nil) }

func (h *Holds) begin(slice owners.Range, held *owners.Range) *Hold {
	h.mu.Lock()
	defer h.mu.Unlock()
	hold := &Hold{of: h, slice: held, older: map[*Writer]struct{}{}, outlasted: make(chan struct{}), lifted: make(chan struct{})}
	for w := range h.writers {
		if w.hashes.Overlaps(slice) {
			hold.older[w] = struct{}{}
		}
	}
	h.holds = append(h.holds, hold)
	hold.noteProgress()
	return hold
}

func (h *Hold) noteProgress() {
	if len(h.older) == 0 {
		close(h.outlasted)
	}
}

// Outlasted is closed once the writers that were there at its start have left.
func (h *Hold) Outlasted() <-chan struct{} { return h.outlasted }

// Lift must be called once.
func (h *Hold) Lift() {
	h.of.mu.Lock()
	defer h.of.mu.Unlock()
	h.of.holds = slices.DeleteFunc(h.of.holds, func(other *Hold) bool { return other == h })
	close(h.lifted)
}
