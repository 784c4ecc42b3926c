package admission

import "time"

// state is what a stream is waiting for.
type state uint8

const (
	outside state = iota
	queued        // for a backend
	running       // for PostgreSQL
	parked        // for its turn at a row
	resting       // for its client
)

// stream is a Ticket in the scheduler.
type stream struct {
	Ticket
	flow  *flow
	state state
	// slow says that it has been in its state for slowAfter, and slotted that it takes a slot.
	slow, slotted bool
	// row is the one that it wants now, and holding the first that it got.
	row     *row
	holding [knownRows]*row
	// prepared says that its rows stay locked after it has left.
	prepared bool
	// aside says that it has lost its place in a queue that is too long.
	aside bool
	// admitted is the dispatch that gave it a backend.
	admitted uint64
	// started is when its last request went to PostgreSQL, and asked when that began to wait for its row.
	started, asked time.Time
	// inFlow orders it by age while it is queued. alarm is its deadline then, and later
	// the time at which it turns slow.
	inFlow, alarm entry[*stream]
	// decide is called when a wait ends.
	decide func(error)
}

// role counts one role's streams.
type role struct {
	streams, slots, held int
	// returned is when one of its backends last came back.
	returned time.Time
	// lines has one for each way in which its streams have come.
	lines []*line
}

type classID struct {
	role      string
	statement uint64
	kind      Kind
	way
}

// class is the streams that begin alike, whatever their keys. When a table is locked or a
// query is costly, it is a class that turns slow.
type class struct {
	classID
	role  *role
	flows map[uint64]*flow
	// ready has the flows that have a waiter and room for it, by that waiter's age.
	ready              queue[*flow]
	line               *line
	inLine             entry[*class]
	queued, held, slow int
	// ended is when one of its streams last did.
	ended    time.Time
	standing standing
	// passed says that its first waiter cannot go in this dispatch.
	passed bool
}

// flow is the streams of a class that have one key.
type flow struct {
	class   *class
	key     uint64
	waiters queue[*stream]
	inClass entry[*flow]
	// Of the streams that hold a backend, busy counts those that aren't waiting for
	// their client, and quick those of them that aren't slow.
	held, busy, quick, parked int
	// pace is the usual time between admissions while it has waiters, and moved the last.
	pace  time.Duration
	moved time.Time
	// flowed is when one of its requests last ended quickly. Stuck says that a Timed
	// one has turned slow with no such end meanwhile.
	flowed time.Time
	stuck  bool
	// contested is when one of its streams last had to wait for its turn at a row.
	contested time.Time
	siege     siege
}

// noteEnd takes the end of a stream's request.
func (f *flow) noteEnd(now time.Time, st *stream) {
	if st.state == running && !st.slow {
		f.flowed, f.stuck = now, false
	}
}

// hasRoom limits a flow by what it has in PostgreSQL. Streams that wait for their
// clients take no part in the fight for a row, so they don't count. A flow
// that is stuck has no fight either, and its waiters' timeouts must start to run.
func (f *flow) hasRoom() bool {
	if f.stuck {
		return true
	}
	switch f.class.kind {
	case Unkeyed:
		return true
	case KeyWrite:
		return f.busy < flowWidth && f.quick < rowWidth
	}
	return f.busy < flowWidth
}

// share is how many backends a flow may hold. No key takes more than it leaves. One that queues
// for a row takes few, since those of its streams that wait for their clients are on their way there too.
func (f *flow) share(now time.Time, free int) int {
	if f.parked > 0 || now.Sub(f.contested) < 4*slowAfter {
		free = min(free, 2*rowWidth)
	}
	return max(free, leastShare)
}

// file keeps the flow's place in the order true. It follows every change to one of its streams.
func (f *flow) file() {
	if len(f.waiters) > 0 && f.hasRoom() {
		f.class.ready.set(&f.inClass, f.waiters.first().at)
	} else {
		f.class.ready.drop(&f.inClass)
	}
	f.class.file()
}

// notePace takes an admission from the flow's queue. A lock that stops the flow for long
// says little about the pace that will follow.
func (f *flow) notePace(now time.Time) {
	const samples = 64
	f.pace += (min(now.Sub(f.moved), slowAfter) - f.pace) / samples
	f.moved = now
}
