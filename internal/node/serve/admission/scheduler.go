package admission

import (
	"slices"
	"time"
)

const (
	// A stream that waits this long for one thing is slow. It isn't using a core, or
	// else it is one that quick work should not queue behind.
	slowAfter = 25 * time.Millisecond

	slotsPerCore   = 4
	reserveDivisor = 8
	leastShare     = 2
	// flowWidth bounds one key's statements in PostgreSQL.
	flowWidth = 16
	// Each commit of a row wakes all that wait for it, so sixteen writers of one row
	// cost PostgreSQL three times the CPU of four, and commit less.
	rowWidth = 4

	maxQueued      = 32 << 10
	maxQueuedBytes = 256 << 20
)

// scheduler is the step function. Each of its steps takes the time, changes the
// state, and ends some waits by calling their streams' decide.
type scheduler struct {
	limits Limits
	// pause is the time between groups of writes, or zero. The last group was let in at
	// pulsed, and has room for so many more.
	pause     time.Duration
	pulsed    time.Time
	pulseRoom int
	// While there are holds, only streams that join are let in, and none once sealed is set.
	holds  int
	sealed bool
	// open starts to add a backend for a stream. The step opened reports the end.
	open func(*stream)

	roles   map[string]*role
	classes map[classID]*class
	order   order
	// crowded has the flows that were taken off their classes for holding too many backends.
	crowded []*flow
	alarms  queue[*stream]
	rows    map[uint64]*row
	growth
	ramp    ramp
	retries retries

	queued, queuedBytes, parked int
	held, peak, brief, slots    int
	dispatches                  uint64
	// watched counts the streams that are left of those admitted up to the dispatch watchedTo.
	watched   int
	watchedTo uint64
}

func newScheduler(limits Limits, open func(*stream), coresBusy func() float64) *scheduler {
	return &scheduler{
		limits: limits, open: open, growth: growth{coresBusy: coresBusy, strangers: strangers{}},
		roles: map[string]*role{}, classes: map[classID]*class{}, rows: map[uint64]*row{},
	}
}

// arrive queues a stream. Its wait ends with a backend, or with an error.
func (s *scheduler) arrive(now time.Time, st *stream) {
	if s.bars(st) {
		st.decide(ErrHeld)
		return
	}
	s.ring(now)
	s.beginRamp(now, st)
	f := s.flowOf(st)
	if len(f.waiters) == 0 {
		f.moved, f.pace = now, 0
	}
	// Only one who is in a hurry is refused at once.
	hopeless := st.Patience <= hurry && time.Duration(len(f.waiters))*f.pace > st.Patience
	hopeless = hopeless || st.Joins && st.Kind.keyed() && s.refuses(now, &f.siege, len(f.waiters))
	st.flow, st.inFlow.value, st.alarm.value, st.asked = f, st, st, now
	f.class.role.streams++
	f.class.standing.joined = now
	f.waiters.set(&st.inFlow, s.retries.birth(now, st))
	s.move(st, queued, now.Add(st.Patience))
	s.dispatch(now)
	if st.state == queued && (hopeless || s.queued > maxQueued || s.queuedBytes > maxQueuedBytes) {
		s.refuse(st, ErrOverloaded)
	}
}

// rest says that a stream has begun to wait for its client.
func (s *scheduler) rest(now time.Time, st *stream) {
	st.flow.noteEnd(now, st)
	s.leaveRow(now, st)
	s.move(st, resting, now.Add(slowAfter))
	s.step(now)
}

// leave says that a stream is over, and has given back its backend.
func (s *scheduler) leave(now time.Time, st *stream) {
	st.flow.noteEnd(now, st)
	s.leaveRow(now, st)
	s.unlockRows(now, st)
	st.flow.class.role.noteHeld(now, -1)
	st.flow.class.role.supplied()
	s.remove(st)
	if st.admitted <= s.watchedTo {
		s.watched--
	}
	s.returned, s.unclaimed, st.flow.class.ended = now, true, now
	s.step(now)
}

// timedOut says that a stream's first request has waited for a lock for its lock_timeout. Those that have
// been queued behind it for all that time, for want of backends for its key, have used up theirs too.
func (s *scheduler) timedOut(st *stream) {
	f := st.flow
	if !f.stuck || !f.class.kind.keyed() {
		return
	}
	for _, e := range slices.Clone(f.waiters) { // an age may include an earlier try, so it doesn't count
		if !e.value.queuedAt().After(st.started) {
			s.refuse(e.value, ErrLockTimeout)
		}
	}
}

// interrupt ends a stream's wait, if it still has one.
func (s *scheduler) interrupt(now time.Time, st *stream) {
	switch st.state {
	case queued:
		s.refuse(st, ErrInterrupted)
	case parked:
		s.startGroup(now, st.row, slices.Index(st.row.waiting, st)+1)
	}
}

// hold turns away new transactions, queued or arriving, until holds is lowered again.
func (s *scheduler) hold() {
	s.sealed = s.sealed && s.holds > 0
	s.holds++
	s.refuseBarred()
}

// seal extends a hold to streams that join a transaction.
func (s *scheduler) seal() {
	s.sealed = true
	s.refuseBarred()
}

func (s *scheduler) bars(st *stream) bool { return s.holds > 0 && (s.sealed || !st.Joins) }

func (s *scheduler) refuseBarred() {
	for _, e := range slices.Clone(s.alarms) {
		if e.value.state == queued && s.bars(e.value) {
			s.refuse(e.value, ErrHeld)
		}
	}
}

// watch starts to count down the streams that hold a backend now.
func (s *scheduler) watch() { s.watched, s.watchedTo = s.held, s.dispatches }

// tick must come every tickInterval while a stream is queued or parked.
func (s *scheduler) tick(now time.Time) {
	s.freeRows(now)
	for _, f := range s.crowded {
		f.file()
	}
	s.crowded = slices.Delete(s.crowded, 0, len(s.crowded))
	s.step(now)
}

func (s *scheduler) tickInterval() time.Duration {
	const usual = slowAfter / 5
	if s.pause > 0 {
		return min(max(s.pause, time.Millisecond), usual)
	}
	return usual
}

func (s *scheduler) step(now time.Time) {
	s.ring(now)
	s.dispatch(now)
}

// ring deals with the streams whose time has come.
func (s *scheduler) ring(now time.Time) {
	for s.alarms.due(now) {
		st := s.alarms.first().value
		if st.state == queued {
			s.refuse(st, ErrOverloaded)
			continue
		}
		s.count(st, -1)
		st.slow, st.slotted = true, false
		s.count(st, 1)
		s.alarms.drop(&st.alarm)
		if f := st.flow; st.Timed && st.state == running && !f.flowed.After(st.started) {
			f.stuck = true
		}
		st.flow.file()
	}
}

// dispatch admits all that can go, the best first. What it passes over is bounded by the backends, and not by the waiters.
func (s *scheduler) dispatch(now time.Time) {
	s.dispatches++
	defer s.order.restore()
	isOpen := func(c *class) bool { return s.isOpen(now, c) }
	for c := s.order.best(isOpen, s.mostStrangers()); c != nil; c = s.order.best(isOpen, s.mostStrangers()) {
		f, free := c.ready.first().value, s.limitFor(c)-s.held
		switch {
		case c.kind != Unkeyed && c.slow >= max((reserveDivisor-1)*free, leastShare):
			s.order.passOver(c) // slow streams of one kind leave an eighth of the backends to the others
		case c.kind != Unkeyed && f.held >= f.share(now, free):
			s.crowded = append(s.crowded, f) // it is looked at again in the next tick
			c.ready.drop(&f.inClass)
			c.file()
		case f.waiters.first().value.losesPlace(now):
			s.setAside(now, f.waiters.first().value)
		default:
			s.lend(now, f.waiters.first().value)
		}
	}
}

// isOpen reports whether the node has room for a class. The answer is the same for all of one way.
func (s *scheduler) isOpen(now time.Time, c *class) bool {
	return s.held < s.limitFor(c) && !s.rampBars(now, c) && (c.joins || s.slots < s.limits.slots()) && (!c.mayWrite || s.mayWrite(now))
}

// lend admits a stream, or passes its class over for want of a backend.
func (s *scheduler) lend(now time.Time, st *stream) {
	c := st.flow.class
	if spare := s.spareFor(now, c); !st.Supply.Lend(spare) {
		if s.grow(now, st); spare == 0 {
			s.order.noteLack(c.line)
		}
		s.order.passOver(c)
		return
	}
	if c.mayWrite && s.pause > 0 {
		s.pulseRoom--
	}
	st.flow.notePace(now)
	c.standing.note(now, st.queuedFor(now))
	st.admitted, c.line.lacking = s.dispatches, false
	c.role.noteHeld(now, 1)
	s.start(now, st, true)
	s.peak, s.unclaimed = max(s.peak, s.held), false
}

// spareFor is how many idle backends a class must leave. One that only takes them has new
// ones opened for it, so that those who give them back never wait for an opening.
func (s *scheduler) spareFor(now time.Time, c *class) int {
	const spare = 4
	if c.joins || c.held < spare || now.Sub(c.ended) < slowAfter {
		return 0
	}
	return min(spare, (s.limitFor(c)-s.held)/spare)
}

func (s *scheduler) limitFor(c *class) int {
	switch kept := s.limits.forBrief(); {
	case c.joins:
		return s.limits.Most() - kept
	case c.brief:
		return max(s.limits.Backends, min(s.held+kept-s.brief, s.limits.Most()))
	}
	return s.limits.Backends
}

// mayWrite lets in the writes that have gathered during a pause, up to one for each slot.
func (s *scheduler) mayWrite(now time.Time) bool {
	if s.pause == 0 || s.pause == Endless {
		return s.pause == 0
	}
	if now.Sub(s.pulsed) >= s.pause {
		s.pulsed, s.pulseRoom = now, s.limits.slots()
	}
	return s.pulsed.Equal(now) && s.pulseRoom > 0
}

// start ends a stream's wait, and lets it run.
func (s *scheduler) start(now time.Time, st *stream, slotted bool) {
	s.count(st, -1)
	st.state = outside
	st.slotted, st.started = slotted, now
	s.move(st, running, now.Add(slowAfter))
	st.decide(nil)
}

func (s *scheduler) refuse(st *stream, reason error) {
	s.remove(st)
	st.decide(reason)
}

// move changes a stream's state, and sets its alarm.
func (s *scheduler) move(st *stream, to state, alarm time.Time) {
	s.count(st, -1)
	st.state, st.slow, st.slotted = to, false, st.slotted && to == running
	s.count(st, 1)
	if to != queued {
		st.flow.waiters.drop(&st.inFlow)
	}
	s.alarms.set(&st.alarm, alarm)
	st.flow.file()
}

func (s *scheduler) remove(st *stream) {
	f, c := st.flow, st.flow.class
	s.count(st, -1)
	st.state = outside
	s.alarms.drop(&st.alarm)
	f.waiters.drop(&st.inFlow)
	if f.file(); f.held+len(f.waiters) == 0 {
		delete(c.flows, f.key)
	}
	if len(c.flows) == 0 {
		delete(s.classes, c.classID)
	}
	if c.role.streams--; c.role.streams == 0 {
		delete(s.roles, st.Role)
	}
}

// count adds a stream to the totals, or takes it off them.
func (s *scheduler) count(st *stream, n int) {
	f, c := st.flow, st.flow.class
	switch st.state {
	case outside:
		return
	case queued:
		s.queued, s.queuedBytes, c.queued = s.queued+n, s.queuedBytes+n*st.Bytes, c.queued+n
		return
	case parked:
		s.parked, f.parked = s.parked+n, f.parked+n
	}
	s.held, c.held, f.held = s.held+n, c.held+n, f.held+n
	if c.brief {
		s.brief += n
	}
	if st.slow {
		c.slow += n
	}
	if st.slotted {
		s.slots, c.role.slots = s.slots+n, c.role.slots+n
	}
	if st.state != resting {
		if f.busy += n; !st.slow {
			f.quick += n
		}
	}
}

func (s *scheduler) flowOf(st *stream) *flow {
	id := classID{st.Role, st.Statement, st.Kind, way{st.Joins, st.MayWrite, st.Brief}}
	c := s.classes[id]
	if c == nil {
		if s.roles[st.Role] == nil {
			s.roles[st.Role] = new(role)
		}
		c = &class{classID: id, role: s.roles[st.Role], flows: map[uint64]*flow{}}
		c.line, c.inLine.value, s.classes[id] = s.order.lineOf(c.role, id.way), c, c
	}
	f := c.flows[st.Key]
	if f == nil {
		f = &flow{class: c, key: st.Key}
		f.inClass.value, c.flows[st.Key] = f, f
	}
	return f
}
