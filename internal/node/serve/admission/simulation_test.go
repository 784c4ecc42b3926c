package admission

import (
	"cmp"
	"container/heap"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	ms = time.Millisecond
	// What a statement and a new backend cost a simulated core.
	statementCost, openCost = 200 * time.Microsecond, 5 * ms
)

// world runs a scheduler on a fake clock, over a model of PostgreSQL: cores, locks that
// are held until their transaction ends, and backends that take time to open.
type world struct {
	*testing.T
	*scheduler
	random     *rand.Rand
	start, now time.Time
	events     queue[func()]
	ticking    bool

	// busy is what the scheduler is told of the cores.
	busy      float64
	freeCores int
	runnable  []func()
	woken     int                 // of those
	locks     map[string][]func() // those that wait for each lock that is held
	idle      map[string]int      // backends, by role
	backends  int
	openDelay time.Duration // as for a slow disk
	streams   map[*stream]bool

	mostHeld, mostBackends, mostLockWaiters int
}

// load is one kind of transaction, and what became of those that were offered.
type load struct {
	Ticket
	// keys is how many keys it is spread over, from Ticket.Key on.
	keys uint64
	// statements go one after another, each a trip of the client after the last.
	statements int
	trip       time.Duration
	// The last statement but one takes the lock, or the only one does. A shared lock is not kept.
	lock   string
	shared bool
	cost   time.Duration
	// row is the lock's, if its key doesn't tell. prepared is how long the lock outlasts the stream.
	row      uint64
	prepared time.Duration

	waits   []time.Duration // for a backend
	done    int
	refused int
}

func newWorld(t *testing.T, limits Limits, seed uint64) *world {
	w := &world{
		T: t, random: rand.New(rand.NewPCG(seed, 0)), start: time.Unix(1e9, 0), freeCores: limits.Cores,
		locks: map[string][]func(){}, idle: map[string]int{}, streams: map[*stream]bool{},
	}
	w.now, w.scheduler = w.start, newScheduler(limits, w.openBackend, func() float64 { return w.busy })
	return w
}

func (w *world) after(d time.Duration, do func()) {
	heap.Push(&w.events, &entry[func()]{value: do, at: w.now.Add(d)})
}

// runUntil takes a time since the start.
func (w *world) runUntil(end time.Duration) {
	for w.events.due(w.start.Add(end)) {
		e := heap.Pop(&w.events).(*entry[func()])
		w.now = e.at
		e.value()
		if !w.ticking && w.queued+w.parked > 0 {
			w.ticking = true
			w.after(w.tickInterval(), func() { w.ticking = false; w.tick(w.now) })
		}
		w.mostHeld, w.mostBackends = max(w.mostHeld, w.held), max(w.mostBackends, w.backends)
	}
	w.now = w.start.Add(end)
}

// compute shares the cores in slices of a millisecond. As in Linux, work that has slept goes first.
func (w *world) compute(cost time.Duration, then func()) {
	if w.freeCores == 0 {
		at := len(w.runnable)
		if cost <= openCost {
			at, w.woken = w.woken, w.woken+1
		}
		w.runnable = slices.Insert(w.runnable, at, func() { w.compute(cost, then) })
		return
	}
	w.freeCores--
	w.after(min(cost, ms), func() {
		if w.freeCores++; len(w.runnable) > 0 {
			next := w.runnable[0]
			w.runnable, w.woken = w.runnable[1:], max(w.woken-1, 0)
			next()
		}
		if cost > ms {
			w.compute(cost-ms, then)
		} else {
			then()
		}
	})
}

func (w *world) takeLock(name string, then func()) {
	waiters, held := w.locks[name]
	if !held {
		w.locks[name] = nil
		then()
		return
	}
	w.locks[name], w.mostLockWaiters = append(waiters, then), max(w.mostLockWaiters, len(waiters)+1)
}

func (w *world) freeLock(name string) {
	if waiters := w.locks[name]; len(waiters) > 0 {
		w.locks[name] = waiters[1:]
		w.after(0, waiters[0])
	} else {
		delete(w.locks, name)
	}
}

func (w *world) openBackend(st *stream) {
	began := w.now
	w.backends++
	for role, idle := range w.idle {
		if idle > 0 && w.backends > w.limits.Most() {
			w.idle[role]--
			w.backends--
		}
	}
	w.compute(openCost, func() {
		w.after(w.openDelay, func() {
			w.idle[st.Role]++
			w.opened(w.now, st, w.now.Sub(began), nil)
		})
	})
}

type simulatedSupply struct {
	*world
	role string
}

func (s simulatedSupply) Open() error { panic("only a Door calls it") }

func (s simulatedSupply) Lend(spare int) bool {
	if s.idle[s.role] <= spare {
		return false
	}
	s.idle[s.role]--
	return true
}

// offer starts transactions at random moments, so many a second, for a while.
func (w *world) offer(l *load, rate float64, span time.Duration) {
	gap := time.Duration(w.random.ExpFloat64() / rate * float64(time.Second))
	if gap < span {
		w.after(gap, func() {
			w.begin(l)
			w.offer(l, rate, span-gap)
		})
	}
}

func (w *world) burst(l *load, count int) {
	for range count {
		w.after(0, func() { w.begin(l) })
	}
}

func (w *world) begin(l *load) *stream {
	st, arrived := &stream{Ticket: l.Ticket}, w.now
	st.Key += w.random.Uint64N(max(l.keys, 1))
	st.Supply = simulatedSupply{w, st.Role}
	if st.Patience == 0 {
		st.Patience = 9 * time.Second
	}
	w.streams[st] = true
	st.decide = func(err error) {
		require.LessOrEqual(w, w.now.Sub(arrived), st.Patience+slowAfter, "a wait ends by its deadline")
		if err != nil {
			l.refused++
			delete(w.streams, st)
			return
		}
		l.waits = append(l.waits, w.now.Sub(arrived))
		w.after(0, func() { w.execute(l, st, 1) })
	}
	w.arrive(w.now, st)
	return st
}

func (l *load) locksAt(statement int) bool {
	return l.lock != "" && statement == max(l.statements-1, 1)
}

func (w *world) execute(l *load, st *stream, statement int) {
	work := func() { w.compute(max(l.cost, statementCost), func() { w.answer(l, st, statement) }) }
	if !l.locksAt(statement) {
		work()
		return
	}
	w.takeLock(l.lock, func() {
		if l.shared {
			w.freeLock(l.lock)
		}
		work()
	})
}

func (w *world) answer(l *load, st *stream, statement int) {
	if statement >= l.statements {
		if st.prepared = l.prepared > 0; st.prepared {
			w.after(l.prepared, func() { w.freeLock(l.lock) })
		} else if l.lock != "" && !l.shared {
			w.freeLock(l.lock)
		}
		l.done++
		w.end(st)
		return
	}
	w.rest(w.now, st)
	w.after(l.trip, func() {
		st.decide = func(err error) {
			if err != nil {
				l.refused++
				w.after(0, func() { w.end(st) })
			} else {
				w.after(0, func() { w.execute(l, st, statement+1) })
			}
		}
		var row uint64
		if l.locksAt(statement + 1) {
			row = cmp.Or(l.row, 1+st.Key)
		}
		w.run(w.now, st, row)
	})
}

func (w *world) end(st *stream) {
	w.idle[st.Role]++
	delete(w.streams, st)
	w.leave(w.now, st)
}

func (l *load) longestWait() time.Duration { return slices.Max(l.waits) }

// audit counts everything again from the streams.
func (w *world) audit() {
	var queuedNow, parkedNow, held, slots int
	busy := map[*flow]int{}
	for st := range w.streams {
		switch st.state {
		case queued:
			queuedNow++
			continue
		case parked:
			parkedNow++
		}
		if held++; st.slotted {
			slots++
		}
		if st.state != resting {
			busy[st.flow]++
		}
	}
	require.Equal(w, []int{queuedNow, parkedNow, held, slots}, []int{w.queued, w.parked, w.held, w.slots})
	for st := range w.streams {
		require.Equal(w, busy[st.flow], st.flow.busy)
	}
	require.LessOrEqual(w, w.held, w.limits.Most())
}

func (w *world) requireEmpty() {
	w.audit()
	require.Empty(w, w.streams)
	require.Zero(w, len(w.roles)+len(w.classes)+w.order.lines()+len(w.alarms)+len(w.rows)+w.opening+w.queuedBytes)
}

func (o *order) lines() (count int) {
	for _, l := range o.lanes {
		count += len(l.fresh) + len(l.lacking)
	}
	return count
}
