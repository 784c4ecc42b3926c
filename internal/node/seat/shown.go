package seat

import (
	"sync"
	"time"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/wal"
)

// shown is a replica's gate (rule 3). PostgreSQL replays a record as soon as it has flushed it,
// which may be before the mark says so. If the disk then lost it, nobody would know.
type shown struct {
	mu sync.Mutex
	// given ends the last record that PostgreSQL may have, and marked the last that the mark covers.
	given, marked wal.LSN
	waiting       []reader
	ended         bool
}

// reader is an answer that may show the WAL up to some position.
type reader struct {
	upTo    wal.LSN
	release func(wal.LSN, error)
	expired bool
	timer   *time.Timer
}

// give comes before PostgreSQL can have a record.
func (s *shown) give(end wal.LSN) { s.update(func() { s.given = max(s.given, end) }) }

func (s *shown) mark(end wal.LSN) { s.update(func() { s.marked = max(s.marked, end) }) }

func (s *shown) end() { s.update(func() { s.ended = true }) }

// Pass is that of duty.Replica. A disk that takes longer than a replica stays fresh fails the answer.
func (s *shown) Pass(release func(wal.LSN, error)) {
	s.update(func() {
		r := reader{upTo: s.given, release: release}
		timed := len(s.waiting) > 0 && s.waiting[len(s.waiting)-1].upTo == r.upTo // and those leave together
		if r.upTo > s.marked && !timed {
			r.timer = time.AfterFunc(freshLimit, func() { s.expire(r.upTo) })
		}
		s.waiting = append(s.waiting, r)
	})
}

func (s *shown) expire(upTo wal.LSN) {
	s.update(func() {
		for i := range s.waiting {
			s.waiting[i].expired = s.waiting[i].expired || s.waiting[i].upTo <= upTo
		}
	})
}

// update releases under the lock, which keeps the answers in order.
func (s *shown) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	for ; len(s.waiting) > 0; s.waiting[0], s.waiting = (reader{}), s.waiting[1:] {
		switch r := s.waiting[0]; {
		case r.upTo <= s.marked:
			r.release(r.upTo, nil)
		case r.expired || s.ended:
			r.release(0, duty.ErrEnded)
		default:
			return
		}
		if timer := s.waiting[0].timer; timer != nil {
			timer.Stop()
		}
	}
}
