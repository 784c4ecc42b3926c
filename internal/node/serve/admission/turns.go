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
//
// While the last to get it is still open or prepared, that explains the wait, and the rest keep their
// order for explainedFor. Once a crowd is in PostgreSQL, each turn takes over slowAfter.
type row struct {
	id uint64
	// running statements are in PostgreSQL, and began counts the current group.
	running, began int
	waiting        []*stream
	holder         *stream
	// prepared says that the last holder has left with its lock.
	prepared bool
	moved    time.Time
	siege    siege
	throng   throng
}

const (
	// explainedFor outlasts a failover, for which a holder may be waiting.
	explainedFor = 500 * time.Millisecond
	// knownRows is how many of a stream's rows know it as their holder.
	knownRows = 6
)

// run says that a stream has a statement for PostgreSQL. It waits only for its turn
// at a row, and zero names none. The stream may hold locks, so it needs no slot.
func (s *scheduler) run(now time.Time, st *stream, id uint64) {
	r := s.rows[id]
	if id == 0 || r != nil && r.holder == st {
		s.start(now, st, true)
		return
	}
	if r == nil {
		r = &row{id: id}
		s.rows[id] = r
	}
	if s.refuses(now, &r.siege, r.running+len(r.waiting)) && st.state == resting && !st.Timed {
		st.decide(ErrOverloaded)
		return
	}
	// One that joins has queued for this row already, and would otherwise do so twice.
	place := len(r.waiting)
	if st.state == resting || !st.Joins {
		st.asked = now
	}
	for place > 0 && r.waiting[place-1].asked.After(st.asked) {
		place--
	}
	if st.row, r.waiting = r, slices.Insert(r.waiting, place, st); r.began < rowWidth {
		s.startGroup(now, r, 1)
		return
	}
	if len(r.waiting) == 1 {
		r.moved = now
	}
	st.flow.contested, r.throng.standing.joined = now, now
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
	st.row, r.holder, r.prepared, r.moved = nil, nil, false, now
	r.throng.note(now, st)
	if i := slices.Index(st.holding[:], nil); i >= 0 {
		st.holding[i], r.holder = r, st
	}
	if r.running--; r.running == 0 {
		r.began = 0
		s.startGroup(now, r, min(len(r.waiting), rowWidth))
		s.forgetUnused(r)
	}
}

// unlockRows follows the end of a stream's transaction.
func (s *scheduler) unlockRows(now time.Time, st *stream) {
	for _, r := range st.holding {
		if r != nil && r.holder == st {
			r.holder, r.prepared, r.moved = nil, st.prepared, now
			s.forgetUnused(r)
		}
	}
}

func (s *scheduler) forgetUnused(r *row) {
	if r.running == 0 && r.holder == nil {
		delete(s.rows, r.id)
	}
}

func (s *scheduler) freeRows(now time.Time) {
	for _, r := range s.rows {
		if s.relieve(now, r); len(r.waiting) > 0 && now.Sub(r.moved) >= r.patience() && !r.keepsThrong(now) {
			s.startGroup(now, r, len(r.waiting))
		}
	}
}

func (r *row) patience() time.Duration {
	if r.holder == nil && !r.prepared || r.hasTimed() {
		return slowAfter
	}
	return explainedFor
}

func (r *row) hasTimed() bool {
	return slices.ContainsFunc(r.waiting, func(st *stream) bool { return st.Timed })
}
