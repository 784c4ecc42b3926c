// Package holds keeps writers out of a slice of hashes while a step moves it (rule 30). It does no I/O.
package holds

import (
	"maps"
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
	// Transaction, if set, can be ended for a step's sake.
	Transaction interface{ EndForStep() }
	// Midway says that it may have locks already, here or on another shard.
	Midway bool
	// Waits says that its next request is proved to wait for any row that it finds locked.
	Waits bool

	entered bool
	hashes  owners.Range
}

// Keeps says which writers a hold keeps out.
type Keeps int

// A step takes these in turn. A writer that is Midway may be what another shard's hold is waiting for.
const (
	Nobody Keeps = iota
	Newcomers
	Everybody
	// Skippers follows a step that was given up, until its deletes are undone. It keeps out whoever might take their locks for a client's.
	Skippers
)

// Hold is that of one slice.
type Hold struct {
	of    *Holds
	slice owners.Range
	keeps Keeps
	// older are the writers that it must outlast. They pass it.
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

var newcomer = Writer{Waits: true}

// Ahead returns what Enter would for a new writer that waits, and admits none.
func (h *Holds) Ahead(hashes ...owners.Range) <-chan struct{} {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.ahead(&newcomer, hashes)
}

func (h *Holds) ahead(w *Writer, hashes []owners.Range) <-chan struct{} {
	for _, hold := range h.holds {
		kept := hold.keeps == Everybody || hold.keeps == Newcomers && !w.Midway || hold.keeps == Skippers && !w.Waits
		if _, older := hold.older[w]; kept && !older && slices.ContainsFunc(hashes, hold.slice.Overlaps) {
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
func (h *Holds) Begin(slice owners.Range, keeps Keeps) *Hold {
	h.mu.Lock()
	defer h.mu.Unlock()
	hold := &Hold{of: h, slice: slice, keeps: keeps, older: map[*Writer]struct{}{}, outlasted: make(chan struct{}), lifted: make(chan struct{})}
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

// EndOlder ends the transactions that it has yet to outlast. They leave soon after.
func (h *Hold) EndOlder() {
	h.of.mu.Lock()
	older := slices.Collect(maps.Keys(h.older))
	h.of.mu.Unlock()
	for _, w := range older {
		if w.Transaction != nil {
			w.Transaction.EndForStep()
		}
	}
}

// Lift must be called once.
func (h *Hold) Lift() {
	h.of.mu.Lock()
	defer h.of.mu.Unlock()
	h.of.holds = slices.DeleteFunc(h.of.holds, func(other *Hold) bool { return other == h })
	close(h.lifted)
}
