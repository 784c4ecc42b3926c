package preference

import (
	"cmp"
	"slices"
	"time"

	"zoneproof/internal/election/roster"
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
)

// verdict is what a seat has concluded of itself.
type verdict struct {
	// against is the evidence that each peer would serve clearly better.
	against [seats]time.Duration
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
	// behind is how long it has done so on full cores, whatever its peers' state, and starved how long it has been that.
	behind, starved time.Duration
	// strained says that its cores were full, or its links lossy, at some time since the evidence began.
	strained bool
	// full is how long its cores have been, and sheltering how much longer a lost peer explains that.
	full, sheltering time.Duration
}

// weigh follows each reading.
func (a *Advisor) weigh(elapsed time.Duration) {
	v, own := &a.verdict, a.delayOf(a.self)
	if v.since += elapsed; v.since > probation<<max(v.strikes-1, 0) {
		v.record = 0
	}
	if v.since > strikesLapse {
		v.strikes = 0
	}
	a.noteCores(elapsed)
	needed := a.evidenceNeeded()
	for _, seat := range a.self.Peers() {
		excess := -mostPerTick
		if a.comparable() {
			excess = min(max(a.excessOver(seat), -mostPerTick), mostPerTick)
		}
		if excess > 0 {
			excess = time.Duration(float64(excess) * float64(excess) / float64(mostPerTick))
		}
		v.against[seat] = min(max(v.against[seat]+excess, 0), 2*needed)
	}
	most := slices.Max(v.against[:])
	v.strained = most > 0 && (v.strained || a.fitness.Load.isFull() || a.fitness.Lossy)
	v.convicted += elapsed
	if most < needed || !a.leads() {
		v.convicted = 0
	}
	switch {
	case most >= needed:
		v.slow, v.distant = true, own.network > own.machine
	case most == 0:
		v.slow = false
	}
	a.fitness.Slow = v.slow || a.wantsFeeder()
}

func (a *Advisor) noteCores(elapsed time.Duration) {
	const fullShare, reliefFactor = 0.9, 4
	v := &a.verdict
	v.starved = min(accrue(v.starved, elapsed, a.isStarved()), probation)
	v.sheltering = max(v.sheltering-elapsed, 0)
	for _, seat := range a.self.Peers() {
		if a.election.Peer(seat).Gone && a.fitnessOf(seat).known() {
			v.sheltering = returnAfter
		}
	}
	if a.fitness.Load.share(0) < fullShare || v.sheltering > 0 {
		elapsed *= -reliefFactor
	}
	v.full = min(max(v.full+elapsed, 0), backlogTime+stagger)
}

// coresCount says whether it is evidence that this machine is fuller than a peer's. A seat that runs late needs none of that.
//
// The machine's other primaries see the same, and would all give way at once. So each waits
// for its turn, and sees what the last one's leaving has done, unless the peer has room for half of them too.
func (a *Advisor) coresCount(seat Seat) bool {
	v, here := &a.verdict, a.fitness.Load
	return v.sheltering == 0 && (a.fitnessOf(seat).Load.share((here.Own+here.Busy)/2) < mostWelcome || v.full >= backlogTime+a.turn())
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
func (a *Advisor) evidenceNeeded() time.Duration {
	peers := a.self.Peers()
	lag := min(a.fitness.Links[peers[0]], a.fitness.Links[peers[1]])/2 + a.fitness.Flush
	if a.fitness.Lossy {
		lag += lossTicks * roster.TickInterval
	}
	ticks := int(min(lag, time.Second) / roster.TickInterval)
	return conviction + time.Duration(ticks)*mostPerTick
}

// comparable says that all three seats are at work and measured. With two, every
// commit needs both, whichever leads.
func (a *Advisor) comparable() bool {
	for _, seat := range a.self.Peers() {
		if !a.election.Peer(seat).Working || !a.fitnessOf(seat).known() || a.fitness.Links[seat] == 0 {
			return false
		}
	}
	return true
}

// Accused says that there is some evidence of this seat's slowness.
func (a *Advisor) Accused() bool {
	return a.verdict.against != [seats]time.Duration{} || a.verdict.swamped > 0 || a.verdict.starved > 0
}

// Acquit drops that evidence.
func (a *Advisor) Acquit() {
	v := &a.verdict
	v.against, v.swamped, v.starved = [seats]time.Duration{}, 0, 0
}

// Slow says that another seat would serve clearly better, and for which reason.
func (a *Advisor) Slow() (machine, links bool) {
	v := &a.verdict
	return v.slow && !v.distant, v.slow && v.distant
}

// ShortOfCores says that waiting for them is a large part of this seat's delay. That lengthens its round trips too.
func (a *Advisor) ShortOfCores() bool {
	own := a.delayOf(a.self)
	return 4*(own.machine-a.fitness.Flush) > own.total() || a.verdict.swamped > 0 || a.verdict.starved > 0 || a.fitness.Usual.withheld() > deprivedBy
}

// Hears says that a peer is alive, and that routers have not found its zone lost.
func (a *Advisor) Hears(peer Seat) bool {
	return a.election.Peer(peer).Alive && !a.gauges.links[peer].zoneLost
}

// IsOnlyFollower says that the third seat could not acknowledge a peer's writes, if that one led.
func (a *Advisor) IsOnlyFollower(peer Seat) bool {
	third := seats - a.self - peer
	return !a.Hears(third) || !a.election.Peer(third).Ready
}

// IsSlow says that a peer has found itself slow.
func (a *Advisor) IsSlow(peer Seat) bool { return a.fitnessOf(peer).Slow }

// Successor returns the seat to which a slow or sick leader should yield now,
// whatever is under way, or Nobody.
func (a *Advisor) Successor() Seat {
	if seat := a.feeder(); seat != nobody {
		return seat
	}
	if seat := a.reliever(); seat != nobody {
		return seat
	}
	needed := a.evidenceNeeded()
	if !a.leads() || (!a.fitness.Sick && slices.Max(a.verdict.against[:]) < needed) {
		return nobody
	}
	return a.bestFollower(func(seat Seat) bool {
		return a.fitness.Sick || a.verdict.against[seat] >= needed/2 && a.verdict.convicted >= a.patience(seat) &&
			a.streamOutlivesHandover() && (a.unscrubbed || !a.fitnessOf(seat).Unscrubbed)
	})
}

// bestFollower chooses among the wanted seats that could take over at once.
func (a *Advisor) bestFollower(wanted func(Seat) bool) Seat {
	var able []Candidate
	for _, seat := range a.self.Peers() {
		if a.canTakeOver(seat) && wanted(seat) {
			able = append(able, Candidate{Seat: seat, Fitness: a.fitnessOf(seat)})
		}
	}
	if len(able) == 0 {
		return nobody
	}
	return slices.MaxFunc(able, func(x, y Candidate) int {
		return cmp.Or(CompareStreams(x.Fitness, y.Fitness), compareHealth(x.Fitness, y.Fitness), a.compareRoom(x, y))
	}).Seat
}

// streamOutlivesHandover says that the change stream doesn't hang on this leader's slot, which a rewind would lose.
func (a *Advisor) streamOutlivesHandover() bool {
	peers := a.self.Peers()
	return a.fitness.Streamless || !a.fitnessOf(peers[0]).Streamless || !a.fitnessOf(peers[1]).Streamless
}

func (a *Advisor) canTakeOver(seat Seat) bool {
	f := a.fitnessOf(seat)
	return a.Hears(seat) && a.election.Peer(seat).Ready && !f.Behind && !f.Sick
}

// Yielded follows a handover. If slowness follows the shard wherever it goes,
// the records stop it once it has tried each seat.
func (a *Advisor) Yielded() {
	if v := &a.verdict; v.slow || v.swamped >= swampedAfter || v.starved >= leastStarved {
		v.record, v.strikes, v.since = a.fitness.ownWait()+a.burden().network, min(v.strikes+1, maxStrikes), 0
		a.fitness.Record = v.record
	}
}
