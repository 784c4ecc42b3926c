package commits

import (
	"maps"
	"slices"
	"sync"
	"time"

	"zoneproof/internal/wire"
)

// replyHolds keeps a primary from telling anyone of a commit that a statement's snapshot lacks, until
// the statement's other shards have theirs (rule 20). So nothing that they show can have followed from it.
type replyHolds struct {
	mu sync.Mutex
	// changes rises whenever a snapshot may differ from the one before.
	changes uint64
	writes  map[*wire.Span]struct{}
	// open and waiting are in the order of begun.
	begun   uint64
	open    []*replyHold
	waiting []answer
}

// replyHold is one statement's.
type replyHold struct {
	of       *replyHolds
	reads    reading
	serial   uint64
	deadline time.Time
	// missed says that a commit which it might read has been under way since it began.
	missed bool
	// tellers are as in wire.HeldReplies, and leaked says that there may be more.
	tellers []int
	leaked  bool
	timer   *time.Timer
	// ended is what its first end found.
	ended *wire.HeldReplies
}

// answer waits for the reply holds that began before it was ready.
type answer struct {
	after uint64
	send  func()
}

// begin must come before the statement's snapshot. An answer that still waits when the patience is over breaks the reply hold.
func (s *replyHolds) begin(reads reading, patience time.Duration) *replyHold {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.begun++
	h := &replyHold{of: s, reads: reads, serial: s.begun, deadline: time.Now().Add(patience)}
	for write := range s.writes {
		h.missed = h.missed || h.reads.heeds(write)
	}
	h.timer = time.AfterFunc(patience, func() { s.update(func() {}) })
	s.open = append(s.open, h)
	return h
}

// end reports whether the reply hold had lasted until it was first ended. It does nothing to nil.
func (h *replyHold) end() wire.HeldReplies { return h.endFor(0) }

// endFor is end by a courier, which gives its sum of tokens.
func (h *replyHold) endFor(tokens uint64) (ended wire.HeldReplies) {
	if h != nil {
		h.timer.Stop()
		h.of.update(func() {
			if h.ended == nil {
				h.ended = &wire.HeldReplies{Intact: slices.Contains(h.of.open, h) && !h.leaked, Tellers: h.tellers, Tokens: tokens}
			}
			ended = *h.ended
			h.of.remove(h)
		})
	}
	return ended
}

func (s *replyHolds) remove(h *replyHold) {
	s.open = slices.DeleteFunc(s.open, func(other *replyHold) bool { return other == h })
}

// write must come before PostgreSQL is sent what may commit changes, and done after it has answered.
func (s *replyHolds) write(changes wire.Span) (done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writes == nil {
		s.writes = map[*wire.Span]struct{}{}
	}
	s.writes[&changes] = struct{}{}
	for _, h := range s.open {
		h.missed = h.missed || h.reads.heeds(&changes)
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.writes, &changes)
		s.changes++
	}
}

// countChanges gives the same count twice only if no write was under way at any time from the first call to the second.
func (s *replyHolds) countChanges() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.writes) > 0 {
		s.changes++
	}
	return s.changes
}

// answer calls send, which must not block, once no reply hold stands in its way. Answers keep their order.
func (s *replyHolds) answer(send func()) {
	s.update(func() { s.waiting = append(s.waiting, answer{s.begun, send}) })
}

func (s *replyHolds) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	sent := 0
	for ; sent < len(s.waiting) && !s.holds(s.waiting[sent]); sent++ {
		s.waiting[sent].send()
	}
	s.waiting = slices.Delete(s.waiting, 0, sent)
}

// holds breaks the reply holds that are out of time, and reports whether another keeps an answer back.
func (s *replyHolds) holds(a answer) bool {
	for {
		switch i := slices.IndexFunc(s.open, func(h *replyHold) bool { return h.missed && h.serial <= a.after }); {
		case i < 0:
			return false
		case time.Now().Before(s.open[i].deadline):
			return true
		default:
			s.remove(s.open[i])
		}
	}
}

// WritesUnderWay returns a test of whether those that may be committing now are over. Every later snapshot then has each commit that is in the WAL now.
func (o *Order) WritesUnderWay() (over func() bool) {
	s := &o.replies
	s.mu.Lock()
	defer s.mu.Unlock()
	writes := slices.Collect(maps.Keys(s.writes))
	return func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return !slices.ContainsFunc(writes, func(write *wire.Span) bool { _, open := s.writes[write]; return open })
	}
}
