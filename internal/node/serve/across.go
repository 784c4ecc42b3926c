package serve

import (
	"cmp"
	"slices"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/footprint"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve/commits"
	"zoneproof/internal/node/twophase"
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

// orderOf returns a primary's order.
func (s *Server) orderOf(d *duty.Duty) (*commits.Order, error) {
	return s.orders.Load(d.Primary, d.Log, func() ([]string, error) {
		inherited, err := withOwn(s.own, d, schema.ListPrepared)
		if now, _ := s.config.Seat.Current(); err == nil && now.Primary != d.Primary {
			return nil, duty.ErrEnded
		}
		return inherited, err
	})
}

// work is a job as package commits sees it.
type work struct{ job *job }

func (w work) Wrote() bool    { return w.job.wrote }
func (w work) MayWrite() bool { return w.job.mayWrite() }
func (w work) Admitted() bool { return w.job.place != nil }
func (w work) Abort()         { w.job.abort(reasonUnsettled) }

func (w work) Reach(used footprint.Footprint) footprint.Footprint {
	if used.Empty() {
		return footprint.Everything
	}
	judge := w.job.server.judges.current.Load()
	if judge == nil || judge.catalog != used.Tables.Catalog || slices.ContainsFunc(used.Tables.Marks[:], func(mark uint32) bool { return judge.linked[mark] }) {
		used.Tables = footprint.Tables{}
	}
	return used
}

// whenDurable outlasts a gate that gives up, and does nothing if the epoch ends first.
func whenDurable(primary duty.Primary, then func()) {
	primary.Pass(func(_ wal.LSN, err error) {
		if err == nil {
			then()
		} else if !chans.Closed(primary.Done()) {
			time.AfterFunc(twophase.AwaitedPatience, func() { whenDurable(primary, then) })
		}
	})
}

// awaitCommits holds a request until the commits across shards that it must see are
// finished here (rules 19 and 20). It reports whether the job may go on.
func (j arrival) awaitCommits() bool {
	if j.duty.Primary == nil || j.onReplica() || j.peer == nil { // a group's members have waited
		return true
	}
	if !j.commits.Joined() {
		order, err := j.server.orderOf(j.duty)
		if err != nil {
			j.refuseUnserved()
			return false
		}
		j.commits.Join(order, j.Request)
	}
	if !j.awaitShown() {
		return false
	}
	wait, standing := j.commits.Arrive(j.Request, work{j.job})
	j.standing = cmp.Or(standing, j.standing)
	j.offerErrand()
	return j.outlast(wait, j.first)
}

// outlast reports whether a wait for commits has ended. If not, the job has failed or is refused. Unbegun says that the stream has run nothing.
func (j arrival) outlast(wait commits.Wait, unbegun bool) bool {
	if wait == nil || j.sitOutUsual(wait) {
		return true
	}
	// A part that no router can settle has lost its deciding shard. Waits for it would fill applications' pools.
	patience := j.server.preparedPatience() + settlingTime - j.commits.Age(j.Request)
	if unbegun && j.open.Patience > 0 {
		patience = min(patience, j.open.Patience)
	}
	return j.sitOut(wait, patience) || j.giveUpWait(unbegun, reasonUnsettled)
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

// noteSnapshot follows the steps of a request, or those up to its pause.
func (j *job) noteSnapshot() {
	j.standing = j.commits.Snapshot(j.Request, j.standing)
	j.commits.Keep(j.Request, j.standing, j.ok())
	j.standing = cmp.Or(j.standing, j.replicaStanding(j.Request))
}

// outlastCommits comes before a session's advisory locks are freed.
func (st *stream) outlastCommits() {
	if st.backend == nil {
		return
	}
	wait := st.commits.BeforeUnlock()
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

// usualCommit is how long a part may be prepared before it is worth reading PostgreSQL's locks for it.
const usualCommit = 50 * time.Millisecond

// sitOutUsual reports whether a wait ends as soon as commits usually do. If not, the
// rest of it is only for the parts that affect the request's tables.
func (j arrival) sitOutUsual(wait commits.Wait) bool {
	if j.Footprint.Tables.Any() {
		return false
	}
	if j.sitOut(wait, usualCommit-j.commits.Age(j.Request)) {
		return true
	}
	if !j.awaitExamining(wait) {
		return wait() == nil
	}
	defer func() { <-j.server.examining }()
	j.commits.Narrow(j.Request, func() (map[string]footprint.Affected, bool) {
		if !j.mayWait() || wait() == nil {
			return nil, false
		}
		found, err := withOwn(j.server.own, j.duty, schema.AffectedTables)
		if err != nil { // the parts then go on counting for every table
			j.server.config.Log.Warn("cannot tell which tables are in doubt", "err", err)
		}
		return found, true
	})
	return wait() == nil
}

// awaitExamining reports whether a request has got its turn to read PostgreSQL's locks. It leaves that queue
// once its own wait is over, or a crowd would go on reading them, one after another, for ever newer parts.
func (j arrival) awaitExamining(wait commits.Wait) bool {
	timer := time.NewTimer(commitPatience)
	defer timer.Stop()
	for next := wait(); next != nil && j.mayWait(); next = wait() {
		select {
		case j.server.examining <- struct{}{}:
			return true
		case <-next:
		case <-j.wake:
		case <-timer.C:
			return false
		}
	}
	return false
}

// endReplyHold answers the call EndReplyHold.
func (p *peer) endReplyHold(call *wire.EndReplyHold) wire.Answer {
	if st := p.stream(call.Stream); st != nil {
		return wire.Answer{HeldReplies: st.commits.EndReplyHold()}
	}
	return wire.Answer{}
}
