package admission

import (
	"slices"
	"sync"
	"time"
)

// Turns keeps statements that want the same row in order. PostgreSQL doesn't: each
// commit wakes all that wait for the row, and a newcomer usually beats them, so
// one of sixteen can lose for as long as a backlog lasts.
//
// Statements go in groups of laneWidth, and a group starts when the last has the
// row. If none gets it for laneTime, all go: the holder may be among those that
// wait here, and only PostgreSQL can see a deadlock or apply a timeout.
type Turns struct {
	mu   sync.Mutex
	rows map[uint64]*row
}

type row struct {
	// running statements are in PostgreSQL, and began counts the current group.
	running, began int
	waiting        []chan struct{}
	moved          time.Time
}

// Take waits until a statement may run, or interrupt yields. Call Leave once it has run.
func (t *Turns) Take(id uint64, interrupt <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.rows[id]
	if r == nil {
		if t.rows == nil {
			t.rows = map[uint64]*row{}
		}
		r = new(row)
		t.rows[id] = r
	}
	if r.began < laneWidth {
		r.running, r.began = r.running+1, r.began+1
		return
	}
	turn := make(chan struct{})
	if r.waiting = append(r.waiting, turn); len(r.waiting) == 1 {
		r.moved = time.Now()
	}
	for slices.Contains(r.waiting, turn) {
		if interrupted := t.wait(turn, laneTime-time.Since(r.moved), interrupt); interrupted || time.Since(r.moved) >= laneTime {
			r.start(slices.Index(r.waiting, turn) + 1)
		}
	}
}

// wait gives up the lock meanwhile.
func (t *Turns) wait(turn <-chan struct{}, limit time.Duration, interrupt <-chan struct{}) (interrupted bool) {
	t.mu.Unlock()
	defer t.mu.Lock()
	timer := time.NewTimer(limit)
	defer timer.Stop()
	select {
	case <-turn:
	case <-timer.C:
	case <-interrupt:
		return true
	}
	return false
}

// Leave ends a turn.
func (t *Turns) Leave(id uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.rows[id]
	if r.running--; len(r.waiting) > 0 {
		r.moved = time.Now()
	}
	switch {
	case r.running > 0:
	case len(r.waiting) == 0:
		delete(t.rows, id)
	default:
		r.began = 0
		r.start(min(len(r.waiting), laneWidth))
	}
}

func (r *row) start(count int) {
	for _, turn := range r.waiting[:count] {
		close(turn)
	}
	r.waiting = slices.Delete(r.waiting, 0, count)
	r.running, r.began = r.running+count, r.began+count
}
