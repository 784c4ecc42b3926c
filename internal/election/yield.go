package election

import (
	"cmp"
	"slices"
	"time"
)

// This file decides when a seat is slow, and to whom a slow or sick leader yields.

const (
	// Another seat is clearly better if this one takes twice as long, and margin more.
	margin = 50 * time.Millisecond
	// Each tick adds to the evidence by the square of the excess over that, or takes
	// the shortfall away. So a gross difference convicts about as soon as silence
	// would, a slight one takes seconds, and no single hiccup does.
	mostPerTick, conviction = 100 * time.Millisecond, 600 * time.Millisecond
	// A seat's record stands for probation, doubled for each earlier strike.
	probation, strikesLapse, maxStrikes = 20 * time.Second, time.Hour, 6
	// Cores that have been full for less than this may only be serving a backlog.
	backlogTime = 3 * time.Second
	// loadBand is the width of a band of load. The lowest two count as one.
	loadBand = 0.2
)

// verdict is what a seat has concluded of itself.
type verdict struct {
	// against is the evidence that each peer would serve clearly better.
	against [Seats]time.Duration
	slow    bool
	distant bool // it is slow for its links, and not for its machine
	record  time.Duration
	// strikes counts the times that it has yielded lately.
	strikes int
	since   time.Duration // the last of those
	// convicted is how long the evidence has been enough.
	convicted time.Duration
	// swamped is how long it has fallen behind with a seat away.
	swamped time.Duration
	// strained says that its cores were full, or its links lossy, at some time since the evidence began.
	strained bool
	// full is how long its cores have been, and sheltering how much longer a lost peer explains that.
	full, sheltering time.Duration
}

// weigh follows each reading.
func (m *Machine) weigh(elapsed time.Duration) {
	v, own := &m.verdict, m.delayOf(m.config.Self)
	if v.since += elapsed; v.since > probation<<max(v.strikes-1, 0) {
		v.record = 0
	}
	if v.since > strikesLapse {
		v.strikes = 0
	}
	m.noteCores(elapsed)
	needed := m.evidenceNeeded()
	for _, seat := range m.config.Self.Peers() {
		excess := -mostPerTick
		if own, other := own, m.delayOf(seat); m.comparable() {
			if !m.coresCount(seat) {
				own.machine -= max(m.queueOf(m.config.Self)-m.queueOf(seat), 0)
			}
			if m.phase == Leading {
				other.machine = max(other.machine, m.fitnessOf(seat).Record)
			}
			excess = min(max(own.excessOver(other), -mostPerTick), mostPerTick)
		}
		if excess > 0 {
			excess = time.Duration(float64(excess) * float64(excess) / float64(mostPerTick))
		}
		v.against[seat] = min(max(v.against[seat]+excess, 0), 2*needed)
	}
	most := slices.Max(v.against[:])
	v.strained = most > 0 && (v.strained || m.fitness.Load.isFull() || m.fitness.Lossy)
	v.convicted += elapsed
	if most < needed || m.phase != Leading {
		v.convicted = 0
	}
	switch {
	case most >= needed:
		v.slow, v.distant = true, own.network > own.machine
	case most == 0:
		v.slow = false
	}
	m.fitness.Slow = v.slow
}

func (m *Machine) noteCores(elapsed time.Duration) {
	const fullShare, reliefFactor = 0.9, 4
	v := &m.verdict
	v.sheltering = max(v.sheltering-elapsed, 0)
	for _, seat := range m.config.Self.Peers() {
		if m.peers[seat].silence >= abandonTicks && m.fitnessOf(seat).known() {
			v.sheltering = returnAfter
		}
	}
	if m.fitness.Load.share(0) < fullShare || v.sheltering > 0 {
		elapsed *= -reliefFactor
	}
	v.full = min(max(v.full+elapsed, 0), backlogTime+stagger)
}

// coresCount says whether it is evidence that this machine is fuller than a peer's. A seat that runs late needs none of that.
//
// The machine's other primaries see the same, and would all give way at once. So each waits
// for its turn, and sees what the last one's leaving has done, unless the peer has room for half of them too.
func (m *Machine) coresCount(seat Seat) bool {
	v, here := &m.verdict, m.fitness.Load
	return v.sheltering == 0 && (m.fitnessOf(seat).Load.share((here.Own+here.Busy)/2) < mostWelcome || v.full >= backlogTime+m.turn())
}

// excessOver is by how much a delay is more than clearly worse. A far zone's clients leave it and fill the
// other machines, so those don't count where distance outweighs both them and this seat's own.
func (d delay) excessOver(other delay) time.Duration {
	excess := d.total() - 2*other.total()
	if d.network > max(other.total(), 2*d.machine) {
		excess = max(excess, d.network-2*other.network)
	}
	return excess - margin
}

// evidenceNeeded grows with the time that the peers take to see the same trouble
// and say so. Otherwise trouble that comes to all three would look like the leader's.
func (m *Machine) evidenceNeeded() time.Duration {
	peers := m.config.Self.Peers()
	lag := min(m.fitness.Links[peers[0]], m.fitness.Links[peers[1]])/2 + m.fitness.Flush
	if m.fitness.Lossy {
		lag += lossTicks * TickInterval
	}
	ticks := int(min(lag, time.Second) / TickInterval)
	return conviction + time.Duration(ticks)*mostPerTick
}

// comparable says that all three seats are at work and measured. With two, every
// commit needs both, whichever leads.
func (m *Machine) comparable() bool {
	for _, seat := range m.config.Self.Peers() {
		p := &m.peers[seat]
		if !p.alive() || p.last.Epoch != m.state.Epoch || !p.last.is(Proven|Warm) || !p.last.Fitness.known() || m.fitness.Links[seat] == 0 {
			return false
		}
	}
	return true
}

// Accused says that there is some evidence of this seat's slowness.
func (m *Machine) Accused() bool {
	return m.verdict.against != [Seats]time.Duration{} || m.verdict.swamped > 0
}

// Acquit drops that evidence.
func (m *Machine) Acquit() { m.verdict.against, m.verdict.swamped = [Seats]time.Duration{}, 0 }

// Slow says that another seat would serve clearly better, and for which reason.
func (m *Machine) Slow() (machine, links bool) {
	v := &m.verdict
	return v.slow && !v.distant, v.slow && v.distant
}

// ShortOfCores says that waiting for them is a large part of this seat's delay. That lengthens its round trips too.
func (m *Machine) ShortOfCores() bool {
	own := m.delayOf(m.config.Self)
	return 4*(own.machine-m.fitness.Flush) > own.total()
}

// IsSlow says that a peer has found itself slow.
func (m *Machine) IsSlow(peer Seat) bool { return m.fitnessOf(peer).Slow }

// Successor returns the seat to which a slow or sick leader should yield now,
// whatever is under way, or Nobody.
func (m *Machine) Successor() Seat {
	if seat := m.reliever(); seat != Nobody {
		return seat
	}
	needed := m.evidenceNeeded()
	if m.phase != Leading || (!m.fitness.Sick && slices.Max(m.verdict.against[:]) < needed) {
		return Nobody
	}
	return m.bestFollower(func(seat Seat) bool {
		return m.fitness.Sick || m.verdict.against[seat] >= needed/2 && m.verdict.convicted >= m.patience(seat) &&
			m.streamOutlivesHandover() && (m.unscrubbed || !m.fitnessOf(seat).Unscrubbed)
	})
}

// bestFollower chooses among the wanted seats that could take over at once.
func (m *Machine) bestFollower(wanted func(Seat) bool) Seat {
	var able []*Message
	for _, seat := range m.config.Self.Peers() {
		if m.canTakeOver(seat) && wanted(seat) {
			able = append(able, &m.peers[seat].last)
		}
	}
	if len(able) == 0 {
		return Nobody
	}
	return slices.MaxFunc(able, func(a, b *Message) int {
		return cmp.Or(compareStreams(a, b), compareHealth(a, b), m.compareRoom(a, b))
	}).From
}

// streamOutlivesHandover says that the change stream doesn't hang on this leader's slot, which a rewind would lose.
func (m *Machine) streamOutlivesHandover() bool {
	peers := m.config.Self.Peers()
	return m.fitness.Streamless || !m.fitnessOf(peers[0]).Streamless || !m.fitnessOf(peers[1]).Streamless
}

func compareStreams(a, b *Message) int {
	return compareFlaws(a.Fitness.Streamless, b.Fitness.Streamless)
}

func (m *Machine) canTakeOver(seat Seat) bool {
	p := &m.peers[seat]
	return p.alive() && p.last.Phase == Following && p.last.Position.Epoch == m.state.Epoch && p.last.is(Proven|Warm) &&
		!p.last.Fitness.Behind && !p.last.Fitness.Sick
}

// noteYield follows a handover. If slowness follows the shard wherever it goes,
// the records stop it once it has tried each seat.
func (m *Machine) noteYield() {
	if v := &m.verdict; v.slow || v.swamped >= swampedAfter {
		v.record, v.strikes, v.since = m.fitness.ownWait(), min(v.strikes+1, maxStrikes), 0
		m.fitness.Record = v.record
	}
}

// compareHealth prefers a seat that isn't sick, then one that is scrubbed, then one that isn't slow, and then one with a right clock.
func compareHealth(a, b *Message) int {
	if !a.Fitness.known() || !b.Fitness.known() {
		return compareFlaws(a.Fitness.Unscrubbed, b.Fitness.Unscrubbed) // a seat that has just started knows no more of itself
	}
	return cmp.Or(compareFlaws(a.Fitness.Sick, b.Fitness.Sick), compareFlaws(a.Fitness.Unscrubbed, b.Fitness.Unscrubbed),
		compareFlaws(a.Fitness.Slow, b.Fitness.Slow), compareFlaws(a.Fitness.Astray, b.Fitness.Astray))
}

// compareRoom prefers a seat whose machine is in a lower band of load, and then the
// shard's order. Bands are fixed, so that seats which hear different rivals still agree.
func (m *Machine) compareRoom(a, b *Message) int {
	band := func(seat *Message) int { return max(int(seat.Fitness.Usual.share(0)/loadBand), 1) }
	if a.Fitness.known() && b.Fitness.known() && band(a) != band(b) {
		return cmp.Compare(band(b), band(a))
	}
	order := m.config.Order[:]
	return cmp.Compare(slices.Index(order, b.From), slices.Index(order, a.From))
}

// compareFlaws prefers the seat without the flaw.
func compareFlaws(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return 1
	}
	return -1
}
