package preference

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// This file is the one measure of a seat: how long a checkout would wait, beyond
// its own work, if that seat led.

const (
	// A checkout waits for the network and for a core once for each of its
	// statements, with rows locked, and for the disks only once.
	statements = 4
	// lossCost is the round trip that is as bad as losing every packet: 1% counts as 15 ms.
	lossCost = 1500 * time.Millisecond
	// Losses are counted over lossTicks at a time, so that one burst spoils few counts.
	lossTicks = 6
	// doubtfulLoss, the cost of 0.5%, is worth measuring more closely than heartbeats can.
	doubtfulLoss = lossCost / 200
	// A checkout's turns on a core take coreTime on an idle machine. As in any
	// queue they take 1/(1-busy) times as long on a busy one, up to fullMachine.
	coreTime, fullMachine = 2200 * time.Microsecond, 0.98
	// usualMemory smooths a machine's load over about a second.
	usualMemory = 0.95
	// unreachable is the round trip to a silent peer.
	unreachable = time.Minute
	// freshEnough is how far behind a successor may be, beyond a round trip.
	freshEnough = time.Second
)

// Readings are what the driver has measured of its seat since the last tick.
type Readings struct {
	// Elapsed is the tick's length, which is greater in a rest.
	Elapsed time.Duration
	Links   [seats]LinkReadings
	// Flush is how long the disk now takes over WAL.
	Flush time.Duration
	// Late is how long the node waited to run, once its tick was due.
	Late time.Duration
	// Staleness is a replica's.
	Staleness time.Duration
	Load      Load
	// Queued counts the transactions that wait to begin.
	Queued int
}

// LinkReadings are of the link to one peer.
type LinkReadings struct {
	// RoundTrip is the last that was measured, or zero if none has been.
	RoundTrip time.Duration
	// Lost may be negative, when packets that were given up for lost turn up.
	Sent, Lost int
	// Skew is how far the peer's clock is known to be from this seat's, as a multiple of what is tolerated.
	Skew float64
	// ZoneLost says that routers have found that since the peer was last heard. On full cores its silence takes up to 2 s to count.
	ZoneLost bool
}

// Load is how a seat's machine is used, in cores.
type Load struct {
	Cores float32 `cbor:"1,keyasint,omitempty"`
	Busy  float32 `cbor:"2,keyasint,omitempty"`
	// Own is the part of Busy that is this seat's. It goes wherever the lead goes.
	Own float32 `cbor:"3,keyasint,omitempty"`
	// Stolen is the part of Busy that a hypervisor withheld.
	Stolen float32 `cbor:"4,keyasint,omitempty"`
}

// share is how busy the machine would be if its seat used so many cores, or more.
func (l Load) share(own float32) float64 {
	if l.Cores == 0 {
		return 0
	}
	return float64((l.Busy + max(own-l.Own, 0)) / l.Cores)
}

// strain is share with the stolen time counted twice, since a hypervisor withholds more as it is asked for more.
func (l Load) strain() float64 {
	l.Busy += l.Stolen
	return l.share(0)
}

// withheld is the share of what the machine asks for that its host keeps back. A host is slow to wake
// an idle core, which says little of a busy one, so a light load counts as a greater one.
func (l Load) withheld() float64 {
	const lightLoad, most = 0.25, 0.9
	if l.Cores == 0 {
		return 0
	}
	return min(float64(l.Stolen/max(l.Busy, lightLoad*l.Cores)), most)
}

// work is what the machine gets done, in cores.
func (l Load) work() float64 { return float64(max(l.Busy-l.Stolen, 0)) }

// with is how busy the machine would be with more work, of which its host would withhold as much as now.
func (l Load) with(work float64) float64 {
	if l.Cores == 0 {
		return 0
	}
	return l.share(0) + work/(float64(l.Cores)*(1-l.withheld()))
}

func (l Load) isFull() bool { return l.share(0) > mostWelcome }

func (l Load) toward(now Load) Load {
	if l.Cores != now.Cores {
		return now
	}
	smooth := func(was, is float32) float32 { return is + (was-is)*usualMemory }
	return Load{Cores: now.Cores, Busy: smooth(l.Busy, now.Busy), Own: smooth(l.Own, now.Own), Stolen: smooth(l.Stolen, now.Stolen)}
}

// Fitness is a seat's account of how well it could lead. One that has just started
// gives none, and so is neither left nor chosen for its speed.
type Fitness struct {
	// Links are round trips, with the cost of lost packets. Zero is unknown.
	Links [seats]time.Duration `cbor:"1,keyasint,omitzero"`
	Flush time.Duration        `cbor:"2,keyasint,omitempty"`
	Late  time.Duration        `cbor:"3,keyasint,omitempty"`
	Load  Load                 `cbor:"4,keyasint,omitzero"`
	// Usual is the Load, smoothed.
	Usual Load `cbor:"10,keyasint,omitzero"`
	// Record is the wait for its own disk and process that last made it hand over.
	// It may look well again only because the load has left it.
	Record time.Duration `cbor:"5,keyasint,omitempty"`
	// Behind says that it has too much to replay to take over at once.
	Behind bool `cbor:"6,keyasint,omitempty"`
	// Slow says that another seat would serve clearly better.
	Slow bool `cbor:"7,keyasint,omitempty"`
	// Sick says that it can't serve properly at any speed.
	Sick bool `cbor:"8,keyasint,omitempty"`
	// Lossy asks all three seats to send more packets, so that losses can be counted.
	Lossy bool `cbor:"9,keyasint,omitempty"`
	// Streamless says that it could not continue the change stream by itself.
	Streamless bool `cbor:"11,keyasint,omitempty"`
	// Astray says that its clock is far from both peers'.
	Astray bool `cbor:"12,keyasint,omitempty"`
	// Yields counts the times that it has lately given way for slowness.
	Yields int `cbor:"13,keyasint,omitempty"`
	// Unscrubbed says that its data has yet to pass a scrub (rule 26).
	Unscrubbed bool `cbor:"20,keyasint,omitempty"`
}

func (f Fitness) known() bool { return f.Links != [seats]time.Duration{} }

// Reaches says that the seat has measured its link to a peer, and still hears that peer.
func (f Fitness) Reaches(peer Seat) bool { return f.Links[peer] != 0 && f.Links[peer] != unreachable }

// ownWait is the part of a seat's delay that may not show until it leads.
func (f Fitness) ownWait() time.Duration { return f.Flush + statements*f.Late }

// gauges smooth a seat's readings.
type gauges struct {
	links [seats]linkGauge
	late  window
	// worstLate is the most that the seat has lately been.
	worstLate time.Duration
	queued    int
}

type linkGauge struct {
	roundTrips, losses window
	ticks, sent, lost  int // of the count that is under way
	// mislaid are the packets that seemed lost at the last tick. Most were only late, and the peer says so within this one.
	mislaid  int
	zoneLost bool
}

func (g *linkGauge) add(r LinkReadings) {
	g.roundTrips.add(r.RoundTrip)
	g.zoneLost = r.ZoneLost
	g.ticks, g.sent = g.ticks+1, g.sent+r.Sent
	g.lost, g.mislaid = g.lost+g.mislaid+min(r.Lost, 0), max(r.Lost, 0)
	if g.ticks == lossTicks {
		g.losses.add(lossCost * time.Duration(min(max(g.lost, 0), g.sent)) / time.Duration(max(g.sent, 1)))
		g.ticks, g.sent, g.lost = 0, 0, 0
	}
}

// window holds the last few readings, the newest first.
type window [5]time.Duration

func (w *window) add(reading time.Duration) {
	copy(w[1:], w[:])
	w[0] = reading
}

// least is that of the newest three.
func (w *window) least() time.Duration { return slices.Min(w[:3]) }

func (w *window) median() time.Duration {
	sorted := *w
	slices.Sort(sorted[:])
	return sorted[len(w)/2]
}

func (w *window) mean() (mean time.Duration) {
	for _, reading := range w {
		mean += reading / time.Duration(len(w))
	}
	return mean
}

// Examine takes the driver's readings. Call it for every tick of the clock, even
// one that doesn't count as a Tick.
func (a *Advisor) Examine(r Readings) {
	f := Fitness{Flush: r.Flush, Load: r.Load, Usual: a.fitness.Usual.toward(r.Load), Record: a.verdict.record, Sick: a.fitness.Sick}
	f.Streamless, f.Astray, f.Unscrubbed = a.fitness.Streamless, a.isAstray(&r), a.unscrubbed
	f.Yields = a.verdict.recentYields()
	a.gauges.late.add(r.Late)
	a.gauges.queued = r.Queued
	f.Late = a.gauges.late.median()
	a.gauges.worstLate = max(f.Late, time.Duration(lateMemory*float64(a.gauges.worstLate)))
	for _, seat := range a.self.Peers() {
		g := &a.gauges.links[seat]
		g.add(r.Links[seat])
		// Distance adds to every round trip, and a queue for the CPU only to some.
		if least := g.roundTrips.least(); !a.election.Peer(seat).Alive {
			f.Links[seat] = unreachable
		} else if least > 0 {
			f.Links[seat] = least + g.losses.median()
			f.Lossy = f.Lossy || g.losses.mean() > doubtfulLoss
		}
	}
	self := a.election.Self()
	f.Behind = self.Following && r.Staleness > freshEnough+f.Links[self.Leader]
	if !self.Leading && !self.Following {
		// Candidates rank each other by their fitness, so it holds still for an election.
		a.settlement.homesick, a.settlement.cramped, a.settlement.astray, a.settlement.deprived = 0, 0, 0, 0
		a.Acquit()
		return
	}
	a.fitness = f
	a.weigh(r.Elapsed)
	a.weighReads(&r)
	a.noteQueue(&r)
	a.settle(r.Elapsed)
}

// SetSick says whether the seat can't serve properly, as with a full disk.
func (a *Advisor) SetSick(sick bool) { a.fitness.Sick = sick }

// SetUnscrubbed says whether the data has yet to pass a scrub. One that ends during an election counts only afterwards.
func (a *Advisor) SetUnscrubbed(unscrubbed bool) {
	a.unscrubbed, a.fitness.Unscrubbed = unscrubbed, a.fitness.Unscrubbed || unscrubbed
}

// SetStreamless says whether the seat's slot fails to reach back to its change log. The Advisor
// knows by itself that new data has no slot.
func (a *Advisor) SetStreamless(streamless bool) {
	a.fitness.Streamless = streamless || a.election.Self().Rebuilding
}

// isAstray blames this seat's clock only once both peers differ from it, and until one of them clearly agrees.
func (a *Advisor) isAstray(r *Readings) bool {
	far := 0
	for _, seat := range a.self.Peers() {
		switch skew := r.Links[seat].Skew; {
		case !a.election.Peer(seat).Alive:
		case skew < 0.5:
			return false
		case skew > 1:
			far++
		}
	}
	return far == seats-1 || a.fitness.Astray
}

// Lossy says that the driver should send many more packets to both peers. A full machine sends none, since they would add to its losses.
func (a *Advisor) Lossy() bool {
	if a.fitness.Load.isFull() {
		return false
	}
	peers := a.self.Peers()
	return a.fitness.Lossy || slices.ContainsFunc(peers[:], func(seat Seat) bool { return a.election.Peer(seat).Alive && a.fitnessOf(seat).Lossy })
}

// delay is how long a checkout would wait with one seat as the primary.
type delay struct{ network, machine time.Duration }

func (d delay) total() time.Duration { return d.network + d.machine }

// delayOf takes this seat's own use of the CPU along. So a shard that fills a
// machine by itself finds every other as full.
func (a *Advisor) delayOf(seat Seat) delay {
	f := a.fitnessOf(seat)
	// A commit needs only the better replica.
	roundTrip, flush := unreachable, unreachable
	for _, peer := range seat.Peers() {
		other := a.fitnessOf(peer)
		if link := max(f.Links[peer], other.Links[seat]); statements*link+other.Flush < statements*roundTrip+flush {
			roundTrip, flush = link, other.Flush
		}
	}
	return delay{network: statements*roundTrip + flush, machine: f.ownWait() + a.queueOf(seat)}
}

func (a *Advisor) queueOf(seat Seat) time.Duration {
	return time.Duration(float64(coreTime) / (1 - min(a.fitnessOf(seat).Load.share(a.fitness.Load.Own), fullMachine)))
}

// Delays says how long a checkout would wait with each seat as the primary.
func (a *Advisor) Delays(names [seats]string) string {
	var all []string
	for seat := range Seat(seats) {
		d := a.delayOf(seat)
		all = append(all, fmt.Sprintf("%s %v for replicas and %v for its machine",
			names[seat], d.network.Round(time.Millisecond), d.machine.Round(time.Millisecond)))
	}
	return strings.Join(all, ", ")
}
