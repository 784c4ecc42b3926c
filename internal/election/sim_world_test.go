package election_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"zoneproof/internal/election"
	"zoneproof/internal/wal"
)

// The simulator runs real Machines and real gate Ledgers inside a model of
// internal/node/seat. A seed decides everything: there is no clock, goroutine or
// iteration over a map. journal/decisions/election.md states the model and its limits.

// millis is simulated time.
type millis int

const (
	tick = millis(election.TickInterval / 1e6)
	// horizon exceeds every delay.
	horizon millis = 4096
	// maxPending bounds the memory of a run that has gone wrong.
	maxPending = 20_000
)

type event struct {
	run  func()
	next *event
}

// world is one shard, its network and its clients.
type world struct {
	rand     *rand.Rand
	now      millis
	calendar [horizon]*event
	pending  int
	trace    *strings.Builder // nil unless the run is a replay

	order [election.Seats]election.Seat
	// seats are the current incarnations. hosts has the former ones too.
	seats [election.Seats]*host
	hosts []*host
	// notaries are each zone's.
	notaries [election.Seats][]*notary

	// demand is the cores that the shard takes wherever it is led.
	demand float32
	// pinned says that a long transaction keeps any slot from being made.
	pinned     bool
	losesGifts bool
	// instalments counts those that were taken.
	instalments int
	weather     weather
	// intercept, if set, may take a heartbeat out of the network.
	intercept func(from, to *host, deliver func()) bool
	oracle    oracle
	counts    counts
}

// weather is how badly the network, the disks and the scheduler behave.
type weather struct {
	lose, repeat, delay int // heartbeats in a hundred
	slow                int // steps in a hundred that take far longer
	crash               int // disk writes in a hundred that a crash follows
}

// counts says how much a run has exercised.
type counts struct {
	Events, Faults, Elections, Gifts, Rewinds, Copies, Moves, Yields, LostDisks, LostPairs, Redemptions, OldRedemptions, Revocations, Writes, Reads, ReplicaReads int
}

// newWorld starts three chartered seats.
func newWorld(seed uint64, shard int, trace *strings.Builder) *world {
	w := &world{rand: rand.New(rand.NewPCG(seed, 0)), order: election.Order(shard), trace: trace}
	for seat := range election.Seat(election.Seats) {
		w.addHost(seat, [election.Seats]uint32{1, 1, 1}).disk.chartered = true
		for range seed / 6 % 4 {
			w.notaries[seat] = append(w.notaries[seat], new(notary))
		}
	}
	for _, h := range w.hosts {
		w.after(w.between(0, 2*tick), h.start)
	}
	return w
}

func (w *world) after(delay millis, run func()) {
	if w.pending++; w.pending > maxPending {
		panic(violation("no progress: the seats flood each other with messages"))
	}
	slot := &w.calendar[(w.now+delay)%horizon]
	*slot = &event{run: run, next: *slot}
}

// run lets time pass.
func (w *world) run(duration millis) {
	for end := w.now + duration; w.now < end; w.now++ {
		for slot := &w.calendar[w.now%horizon]; *slot != nil; w.counts.Events++ {
			e := *slot
			*slot, w.pending = e.next, w.pending-1
			e.run()
		}
	}
}

// runUntil reports whether a condition came true within a limit.
func (w *world) runUntil(limit millis, condition func() bool) bool {
	for end := w.now + limit; !condition(); w.run(tick / 5) {
		if w.now >= end {
			return false
		}
	}
	return true
}

func (w *world) chance(percent int) bool { return percent > 0 && w.rand.IntN(100) < percent }

func (w *world) between(least, most millis) millis {
	return least + millis(w.rand.IntN(int(most-least+1)))
}

// about is the time that a step takes: usually up to most, at times much more.
func (w *world) about(most millis) millis {
	if w.chance(w.weather.slow) {
		return w.between(most, 600)
	}
	return w.between(1, most)
}

func pick[T any](w *world, from []T) T { return from[w.rand.IntN(len(from))] }

func (w *world) logf(who any, format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%6d %v: %s\n", w.now, who, fmt.Sprintf(format, args...))
	}
}

// datagram carries a heartbeat, which may be lost, late or repeated.
func (w *world) datagram(from, to *host, deliver func()) {
	if w.isCut(from, to) || w.chance(w.weather.lose) || w.intercept != nil && w.intercept(from, to, deliver) {
		return
	}
	if w.chance(w.weather.delay) {
		w.after(w.between(1, 2000), deliver)
		return
	}
	w.after(w.between(1, 3)+w.transit(from, to), deliver)
	if w.chance(w.weather.repeat) {
		w.after(w.between(1, 2000), deliver)
	}
}

// segment carries part of a connection, which waits out a cut. All that relays
// say is cumulative, so the order doesn't matter.
func (w *world) segment(from, to *host, deliver func()) {
	if w.isCut(from, to) {
		w.after(min(from.cutUntil[to.seat]-w.now, 2*tick), func() { w.segment(from, to, deliver) })
		return
	}
	w.after(w.about(3)+w.transit(from, to), deliver)
}

func (w *world) isCut(from, to *host) bool { return w.now < from.cutUntil[to.seat] }

// record is one WAL record, and so the whole log that ends with it. Nil is no data.
type record struct {
	wal.Position
	previous *record
	// checkpoint says that it ends a copy, and so changes nothing that a client could read.
	checkpoint bool
}

func (r *record) position() wal.Position {
	if r == nil {
		return wal.Position{}
	}
	return r.Position
}

func (r *record) String() string { return fmt.Sprintf("%d:%d", r.position().Epoch, r.position().LSN) }

func (r *record) extend(epoch wal.Epoch) *record {
	return &record{Position: wal.Position{Epoch: epoch, LSN: r.position().LSN + 1}, previous: r}
}

func (r *record) upTo(lsn wal.LSN) *record {
	for r != nil && r.LSN > lsn {
		r = r.previous
	}
	return r
}

// holds compares records by identity, and so trusts no epoch or LSN.
func (r *record) holds(prefix *record) bool {
	return prefix == nil || r.upTo(prefix.LSN) == prefix
}

func (r *record) shared(other *record) *record {
	r, other = r.upTo(other.position().LSN), other.upTo(r.position().LSN)
	for r != other {
		r, other = r.previous, other.previous
	}
	return r
}

func (r *record) history() (history wal.History) {
	for ; r.previous != nil; r = r.previous {
		if r.previous.Epoch != r.Epoch {
			history = append(history, r.previous.Position)
		}
	}
	slices.Reverse(history)
	return history
}

func longer(a, b *record) *record {
	if a.position().LSN < b.position().LSN {
		return b
	}
	return a
}
