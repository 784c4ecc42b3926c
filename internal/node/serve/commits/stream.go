package commits

import (
	"sync/atomic"
	"time"

	"zoneproof/internal/footprint"
	"zoneproof/internal/wire"
)

// Work is what a Stream asks of the request at hand.
type Work interface {
	// Wrote is of the transaction so far, and MayWrite of the request's steps.
	Wrote() bool
	MayWrite() bool
	// Admitted says that the steps will run as soon as the wait is over.
	Admitted() bool
	// Abort ends a request that has held up a decided commit for too long. Any goroutine may call it.
	Abort()
	// Reach returns the rows that a transaction may have changed, given those that it has named.
	Reach(named footprint.Footprint) footprint.Footprint
}

// Stream is one transaction's share of the order. Each request calls Arrive, Run and Snapshot in turn.
// One that has joined no order, as on a replica, is held to nothing, and must not call Arrive, Rearrive, Age, Narrow or Prepared.
// It belongs to one goroutine, but any may call EndReplyHold.
type Stream struct {
	order *Order
	hold  *hold
	// errand is set from a request that has one until the next.
	errand *errand
	// exposed is set while a request that uses several keys runs, and used has the keys of all so far.
	exposed *run
	used    footprint.Footprint
	// replyHold is set from a snapshot until the router has the rest of its global snapshot.
	replyHold atomic.Pointer[replyHold]
	// prepares says that the request at hand does, and kept that its reply hold outlasts it.
	prepares, kept bool
	// locksSession says that it holds a session's advisory locks.
	locksSession bool
}

// Join comes before the first request's arrive.
func (s *Stream) Join(order *Order, first *wire.Request) {
	s.order, s.locksSession = order, first.Footprint == footprint.SessionLocks
}

// LocksSession reports whether a request is of the stream that holds a session's advisory locks.
func (s *Stream) LocksSession(r *wire.Request) bool {
	return s.locksSession || r.Footprint == footprint.SessionLocks
}

// Joined is false but on a primary.
func (s *Stream) Joined() bool { return s.order != nil }

// Arrive returns the wait for the commits that a request must see, or nil. One that begins a hold gets its standing instead.
func (s *Stream) Arrive(r *wire.Request, work Work) (Wait, *wire.Standing) {
	switch s.endErrand(); {
	case r.Cut != nil && r.Cut.Errand != nil:
		s.releaseHold()
		s.errand = s.order.beginErrand(r)
		return s.errand.wait, nil
	case r.Cut != nil && r.Cut.Hold > 0:
		s.releaseHold()
		standing := &wire.Standing{}
		s.hold, standing.Stamp = s.order.beginHold(&r.Footprint, r.Cut.Hold)
		if r.Cut.Lasting {
			s.hold.last()
		}
		return nil, standing
	case r.Cut != nil && r.Cut.Stamp != 0 && s.hold != nil:
		return s.hold.fix(r.Cut.Stamp), nil
	}
	s.releaseHold()
	var followed Wait
	if s.used.Add(&r.Footprint); r.End == wire.Commit {
		if followed = s.order.follow(&s.used); followed != nil && !work.Wrote() && !work.MayWrite() {
			followed = nil
		}
	}
	if work.Admitted() && len(r.Steps) > 0 && r.Footprint.SeveralKeys() {
		s.exposed = s.order.beginRun(&r.Footprint, work.Abort)
	}
	return s.order.arrive(&r.Footprint, &r.Routing.Rows).then(followed), nil
}

// Rearrive returns the wait of a request that is about to take new snapshots, or nil.
func (s *Stream) Rearrive(r *wire.Request) Wait { return s.order.arrive(&r.Footprint, &r.Routing.Rows) }

// Age says for how long the oldest participant that concerns a request has been known.
func (s *Stream) Age(r *wire.Request) time.Duration { return s.order.age(&r.Footprint) }

// Narrow lets a request's wait pass the participants that affect none of its tables. It calls look only if that is not known of some.
func (s *Stream) Narrow(r *wire.Request, look func() (byGID map[string]footprint.Affected, looked bool)) {
	gids := s.order.unexamined(&r.Footprint)
	if len(gids) == 0 {
		return
	}
	if found, looked := look(); looked {
		for _, gid := range gids {
			s.order.narrow(gid, found[gid])
		}
	}
}

// Run surrounds a request's steps, which may begin a reply hold, or commit what those of other statements must hide.
func (s *Stream) Run(r *wire.Request, work Work, steps func()) {
	s.EndReplyHold()
	s.used.Add(&r.Footprint)
	s.prepares, s.kept = r.End == wire.Prepare, false
	if s.order != nil && r.Cut != nil && r.Cut.ReplyHold > 0 {
		s.replyHold.Store(s.order.holdReplies(reading{Rows: r.Footprint, Lasting: r.Cut.Lasting}, r.Cut.ReplyHold))
	}
	if (s.hold != nil || s.errand != nil) && r.Cut != nil && !r.Cut.Lasting && len(r.Steps) > 0 && r.Footprint.SeveralKeys() {
		s.exposed.end()
		s.exposed = s.order.beginStampedRun(&r.Footprint)
	}
	if s.order != nil && r.End == wire.Commit && (work.Wrote() || len(r.Steps) > 0 && work.MayWrite()) {
		span := wire.Span{Rows: work.Reach(s.used)}
		if r.Span != nil {
			span.Written = r.Span.Written
		}
		defer s.order.replies.write(span)()
	}
	steps()
}

// Snapshot follows the steps of a request, or those up to its pause. It returns the request's standing, given any that it has.
func (s *Stream) Snapshot(r *wire.Request, standing *wire.Standing) *wire.Standing {
	s.exposed.end()
	s.exposed = nil
	if r.Cut == nil || s.order == nil || standing != nil {
		return standing
	}
	standing = s.order.Standing()
	standing.Broken = !s.releaseHold() && r.Cut.Stamp != 0
	if e := s.errand; e != nil {
		standing.Token, standing.Broken = e.token, !e.release(s.replyHold.Load())
	}
	return standing
}

// Prepared must come before the router hears that a request has prepared its participant. It returns the standing.
func (s *Stream) Prepared(r *wire.Request, work Work) *wire.Standing {
	if r.Span != nil {
		s.order.noteSpan(r.GID, wire.Span{Rows: work.Reach(r.Span.Rows), Shards: r.Span.Shards, Written: r.Span.Written})
	}
	standing := &wire.Standing{Stamp: s.order.Prepared(r.GID)}
	s.order.confine(r.GID, r.Share)
	return standing
}

// Prompt says that the next reply waits for no reply hold. The statements that have those
// could be waiting for two kinds: a Prepare's, and those of a statement's own global snapshot.
func (s *Stream) Prompt() bool { return s.prepares || s.kept || s.replyHold.Load() != nil }

// EndReplyHold reports whether the stream had one that had lasted until now.
func (s *Stream) EndReplyHold() wire.HeldReplies { return s.replyHold.Swap(nil).end() }

// End follows the last request.
func (s *Stream) End() {
	s.endErrand()
	s.releaseHold()
	s.EndReplyHold()
}

// BeforeUnlock returns the wait that comes before a session's advisory locks are freed, or nil. A request
// that has been waiting for one has not waited for what the session has prepared since it arrived.
func (s *Stream) BeforeUnlock() Wait {
	if !s.locksSession {
		return nil
	}
	return s.order.arrive(&footprint.SessionLocks, anyRows)
}

func (s *Stream) endErrand() {
	if s.errand != nil {
		s.errand.end()
		s.errand = nil
	}
}

func (s *Stream) releaseHold() (intact bool) {
	intact = s.hold != nil && s.hold.release()
	s.hold = nil
	return intact
}

// ArrivesTwice reports whether a first request must call Arrive again once it is admitted. One with a hold keeps its place.
func (s *Stream) ArrivesTwice(r *wire.Request) bool {
	return r.Footprint.SeveralKeys() && (r.Cut == nil || len(r.Steps) > 0 && s.hold == nil && s.errand == nil)
}
