package serve

import (
	"sync"
	"sync/atomic"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/footprint"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve/commits"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

const (
	// settlingTime is ample for a router to settle an orphan.
	settlingTime = time.Second
	// commitPatience bounds how long the end of a session's locks keeps its router waiting.
	commitPatience = 9 * time.Second

	reasonUnsettled = "a transaction across shards that concerns the same rows has not been settled"
)

// orders has the commits.Order of the epoch that the node leads.
type orders struct {
	current atomic.Pointer[epochOrder]
	loading sync.Mutex
	// examining lets one request look up parts' tables for all that wait.
	examining sync.Mutex
}

type epochOrder struct {
	*commits.Order
	primary duty.Primary
}

// loaded returns nil if the duty has no order yet.
func (o *orders) loaded(d *duty.Duty) *commits.Order {
	if current := o.current.Load(); current != nil && current.primary == d.Primary {
		return current.Order
	}
	return nil
}

// orderOf returns a primary's order. Nothing is prepared or finished in an epoch before it has one.
func (s *Server) orderOf(d *duty.Duty) (*commits.Order, error) {
	if order := s.orders.loaded(d); order != nil {
		return order, nil
	}
	s.orders.loading.Lock()
	defer s.orders.loading.Unlock()
	if order := s.orders.loaded(d); order != nil {
		return order, nil
	}
	inherited, err := withOwn(s.own, d, schema.ListPrepared)
	if err != nil {
		return nil, err
	}
	if now, _ := s.config.Seat.Current(); now.Primary != d.Primary {
		return nil, duty.ErrEnded
	}
	order := commits.New(d.Primary.Epoch(), inherited)
	s.orders.current.Store(&epochOrder{order, d.Primary})
	d.Primary.TellReplicas(order.Unsettled)
	return order, nil
}

// whenDurable outlasts a gate that gives up, and does nothing if the epoch ends first.
func whenDurable(primary duty.Primary, then func()) {
	primary.Pass(func(_ wal.LSN, err error) {
		if err == nil {
			then()
		} else if !chans.Closed(primary.Done()) {
			time.AfterFunc(awaitedPatience, func() { whenDurable(primary, then) })
		}
	})
}

// mayRunAtOnce reports whether awaitCommits has nothing to do for a stream's first request.
func (s *Server) mayRunAtOnce(first *wire.Request) bool {
	if first.Open.Epoch == 0 {
		return true
	}
	current := s.orders.current.Load()
	return current != nil && current.primary.Epoch() == first.Open.Epoch && first.Cut == nil && !namesSeveralKeys(first) &&
		current.Arrive(&first.Footprint) == nil
}

// namesSeveralKeys is false of a request that may use any. Every commit would have to follow the parts that overtake it.
func namesSeveralKeys(r *wire.Request) bool {
	return r.Footprint.SeveralKeys() && !r.Footprint.EveryKey()
}

// arrive returns the wait of a request that has no hold.
func (j *job) arrive() commits.Wait {
	var followed commits.Wait
	if j.used.Add(&j.Footprint); j.End == wire.Commit {
		if followed = j.order.Follow(&j.used); followed != nil && !j.wrote && !j.mayWrite() {
			followed = nil
		}
	}
	if j.place != nil && len(j.Steps) > 0 && namesSeveralKeys(j.Request) {
		j.exposed = j.order.Run(&j.Footprint, func() { j.abort(reasonUnsettled) })
	}
	return j.order.Arrive(&j.Footprint).Then(followed)
}

// awaitCommits holds a request until the commits across shards that it must see are
// finished here (rules 19 and 20). It reports whether the job may go on.
func (j *job) awaitCommits() bool {
	if j.duty.Primary == nil || j.onReplica() || j.peer == nil { // a batch's members have waited
		return true
	}
	if j.order == nil {
		var err error
		if j.order, err = j.server.orderOf(j.duty); err != nil {
			j.refuseUnserved()
			return false
		}
		j.locksSession = j.Footprint == footprint.SessionLocks
	}
	var wait commits.Wait
	switch {
	case j.Cut != nil && j.Cut.Hold > 0:
		j.releaseHold()
		j.standing = &wire.Standing{}
		if j.hold, j.standing.Stamp = j.order.Hold(&j.Footprint, j.Cut.Hold); j.Cut.Lasting {
			j.hold.Last()
		}
	case j.Cut != nil && j.Cut.Stamp != 0 && j.hold != nil:
		wait = j.hold.Fix(j.Cut.Stamp)
	default:
		j.releaseHold()
		wait = j.arrive()
	}
	return j.outlast(wait, j.first)
}

// outlast reports whether a wait for commits has ended. If not, the job has failed or is refused. Unbegun says that the stream has run nothing.
func (j *job) outlast(wait commits.Wait, unbegun bool) bool {
	if wait == nil || j.sitOutUsual(wait) {
		return true
	}
	// A part that no router can settle has lost its deciding shard. Waits for it would fill applications' pools.
	patience := j.server.preparedPatience() + settlingTime - j.order.Age(&j.Footprint)
	if unbegun && j.open.Patience > 0 {
		patience = min(patience, j.open.Patience)
	}
	switch over := j.sitOut(wait, patience); {
	case over:
		return true
	case j.abortReason() != "":
		j.refuse(wire.Aborted, j.abortReason())
	case !j.mayWait():
		j.fail(canceledError)
	case unbegun:
		j.refuse(wire.Overloaded, reasonUnsettled)
	default:
		j.refuse(wire.Aborted, reasonUnsettled)
	}
	return false
}

// sitOut reports whether a wait came to its end in time, and before an abort or a cancel.
func (st *stream) sitOut(wait commits.Wait, patience time.Duration) bool {
	meter := &st.server.meters.commits
	defer meter.End(meter.Begin())
	timer := time.NewTimer(patience)
	defer timer.Stop()
	for next := wait(); next != nil; next = wait() {
		if !st.mayWait() {
			return false
		}
		select {
		case <-next:
		case <-st.wake:
		case <-timer.C:
			return false
		}
	}
	return true
}

func (st *stream) releaseHold() (intact bool) {
	intact = st.hold != nil && st.hold.Release()
	st.hold = nil
	return intact
}

// noteSnapshot follows the steps of a request, or those up to its pause.
func (j *job) noteSnapshot() {
	j.exposed.End()
	j.exposed = nil
	if j.Cut == nil || j.order == nil || j.standing != nil {
		return
	}
	j.standing = &wire.Standing{Commits: j.order.Commits()}
	j.standing.Broken = !j.releaseHold() && j.Cut.Stamp != 0
}

// outlastCommits comes before a session's advisory locks are freed. A request that has
// been waiting for one has not waited for what the session has prepared since it arrived.
func (st *stream) outlastCommits() {
	if !st.locksSession || st.backend == nil {
		return
	}
	wait := st.order.Arrive(&footprint.SessionLocks)
	if wait == nil || st.sitOut(wait, commitPatience) {
		return
	}
	// The link must settle first, or its router could not come back to finish them.
	locks := &stream{server: st.server, session: st.session}
	st.backend = nil
	go func() {
		for next := wait(); next != nil; next = wait() {
			select {
			case <-next:
			case <-st.duty.Primary.Done():
				wait = func() <-chan struct{} { return nil }
			}
		}
		locks.returnBackend()
	}()
}
