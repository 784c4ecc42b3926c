package admission

import (
	"slices"
	"time"
)

// row keeps statements that want the same row in order. PostgreSQL doesn't: each
// commit wakes all that wait for the row, and a newcomer usually beats them, so
// one of sixteen can lose for as long as a backlog lasts.
//
// Statements go in groups of rowWidth, and a group starts when the last has the
// row. If none gets it for slowAfter, all go: the holder may be among those that
// wait here, and only PostgreSQL can see a deadlock or apply a timeout.
type row struct {
	id uint64
	// running statements are in PostgreSQL, and began counts the current group.
	running, began int
	waiting        []*stream
	moved          time.Time
}

// run says that a stream has a statement for PostgreSQL. It waits only for its turn
// at a row, and zero names none. The stream may hold locks, so it needs no slot.
func (s *scheduler) run(now time.Time, st *stream, id uint64) {
	if id == 0 {
		s.start(now, st, true)
		return
	}
	r := s.rows[id]
	if r == nil {
		r = &row{id: id}
		s.rows[id] = r
	}
	if st.row, r.waiting = r, append(r.waiting, st); r.began < rowWidth {
		s.startGroup(now, r, 1)
		return
	}
	if len(r.waiting) == 1 {
		r.moved = now
	}
	s.move(st, parked, now.Add(slowAfter))
}

// startGroup gives a slot to the first only, since the others will wait for its lock.
func (s *scheduler) startGroup(now time.Time, r *row, count int) {
	for _, st := range r.waiting[:count] {
		s.start(now, st, r.running == 0)
		r.running, r.began = r.running+1, r.began+1
	}
	r.waiting = slices.Delete(r.waiting, 0, count)
}

func (s *scheduler) leaveRow(now time.Time, st *stream) {
	r := st.row
	if r == nil {
		return
	}
	st.row, r.moved = nil, now
	switch r.running--; {
	case r.running > 0:
	case len(r.waiting) == 0:
		delete(s.rows, r.id)
	default:
		r.began = 0
		s.startGroup(now, r, min(len(r.waiting), rowWidth))
	}
}

func (s *scheduler) freeRows(now time.Time) {
	for _, r := range s.rows {
		if now.Sub(r.moved) >= slowAfter {
			s.startGroup(now, r, len(r.waiting))
		}
	}
}
