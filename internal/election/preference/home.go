package preference

import "time"

// This file decides where a shard is best led from when nothing is wrong. Its moves
// are planned failovers, which wait for their moment, and for all three seats.

const (
	// A leader waits so long before it goes home, or leaves a busy machine. The waits
	// are staggered, so that each shard sees what the last one's move has done.
	returnAfter, balanceAfter, stagger = 20 * time.Second, 10 * time.Second, 10 * time.Second
	// A leader's clock has to stay astray for this long.
	astrayAfter = 2 * time.Second
	// A small shard's first scrub ends sooner than this, and needs no failover.
	unscrubbedAfter = 10 * time.Second
	// For this long, load doesn't overrule an operator or the control plane, and
	// each of the seats' own moves doubles the wait before the next.
	homeMemory, maxDoublings = 15 * time.Minute, 4

	// A machine is left once it is busierBy times as busy as the other seats', and
	// over worthBalancing. A move stalls the shard, which only a want of cores is worth.
	busierBy, worthBalancing = 1.15, 0.8
	// A move must gain leastGain, and leave the other machine under mostWelcome.
	leastGain, mostWelcome = 0.03, 0.85
	// A shard's processes don't account for all the work that it makes for the kernel.
	kernelsPart = 1.1
)

// Home is the seat that was last chosen for a shard on purpose. Seats pass it on,
// and keep it only in memory. With none chosen, it is the first in the shard's order.
type Home struct {
	Seat Seat `cbor:"1,keyasint,omitempty"`
	// Choice counts the choices, and the highest holds.
	Choice uint64 `cbor:"2,keyasint,omitempty"`
	// Moves counts the seats' own moves in a row. It is zero for a choice from outside.
	Moves int `cbor:"3,keyasint,omitempty"`
}

// settlement is a seat's knowledge of its shard's home.
type settlement struct {
	home Home
	age  time.Duration // of that choice
	// barred seats are given no lead by this file.
	barred [seats]bool
	// back is how long each peer has been in touch, and not slow.
	back [seats]time.Duration
	// lapses has each peer's last want of cores.
	lapses [seats]lapse
	// How long the leader has had cause to go home, to leave its machine, and to leave its clock.
	homesick, cramped, astray time.Duration
	// unscrubbed is how long it has led with such data, and deprived from such a machine.
	unscrubbed, deprived time.Duration
}

func (s *settlement) learn(home Home) {
	if home.Seat.Valid() && (home.Choice > s.home.Choice || (home.Choice == s.home.Choice && home.Seat > s.home.Seat)) {
		s.home, s.age = home, 0
	}
}

func (s *settlement) recentMoves() int {
	if s.age > homeMemory {
		return 0
	}
	return s.home.Moves
}

// Home is what the seat should tell its peers.
func (a *Advisor) Home() Home { return a.settlement.home }

// LearnHome takes what a peer has told.
func (a *Advisor) LearnHome(home Home) { a.settlement.learn(home) }

func (a *Advisor) homeSeat() Seat {
	if home := a.settlement.home; home.Choice > 0 {
		return home.Seat
	}
	return a.order[0]
}

// Bar names the seats that must not be given the lead without need, such as drained ones.
func (a *Advisor) Bar(barred [seats]bool) { a.settlement.barred = barred }

// Barred says that a seat is one of those.
func (a *Advisor) Barred(seat Seat) bool { return a.settlement.barred[seat] }

// Chose says that a planned failover to the successor is about to happen. One that
// was asked for makes that seat the shard's home.
func (a *Advisor) Chose(successor Seat, asked bool) {
	s := &a.settlement
	next := Home{Seat: successor, Choice: s.home.Choice + 1}
	if !asked {
		next.Moves = s.recentMoves() + 1
		if a.homeSeat() != a.self {
			next.Seat = a.homeSeat() // a shard that a fault has displaced keeps it
		}
	}
	s.learn(next)
}

// settle follows each reading.
func (a *Advisor) settle(elapsed time.Duration) {
	s := &a.settlement
	s.age += elapsed
	for _, seat := range a.self.Peers() {
		if s.back[seat] += elapsed; !a.election.Peer(seat).Alive || a.fitnessOf(seat).Slow {
			s.back[seat] = 0
		}
		a.noteLapse(seat, elapsed)
	}
	if s.homesick += elapsed; !a.mayGoHome() {
		s.homesick = 0
	}
	s.astray += elapsed
	if !a.leads() || !a.fitness.Astray {
		s.astray = 0
	}
	s.unscrubbed += elapsed
	if !a.leads() || !a.unscrubbed {
		s.unscrubbed = 0
	}
	s.cramped = accrue(s.cramped, elapsed, a.roomierSeat() != nobody)
	s.deprived = accrue(s.deprived, elapsed, a.Deprived())
}

// accrue counts the time for which something has held, less twice that for which it has not.
func accrue(total, elapsed time.Duration, holds bool) time.Duration {
	if holds {
		return total + elapsed
	}
	return max(total-2*elapsed, 0)
}

// Move returns the seat to which the leader should now make a planned failover, or
// Nobody. If that is postponed, the wait starts afresh.
func (a *Advisor) Move() (to Seat, why string) {
	s := &a.settlement
	due := func(waited, least time.Duration) bool {
		return waited >= least<<min(s.recentMoves(), maxDoublings)+a.turn()
	}
	switch {
	case due(s.unscrubbed, unscrubbedAfter) && a.bestFollower(a.welcomes) != nobody:
		to, why = a.bestFollower(a.welcomes), "its data has yet to pass a scrub"
	case due(s.astray, astrayAfter) && a.comparable():
		to = a.bestFollower(func(seat Seat) bool { return a.welcomes(seat) && a.fitnessOf(seat).Record == 0 })
		why = "its clock is far from both peers'"
	case s.deprived >= a.staggered(deprivedAfter, s.recentMoves()):
		to, why = a.refuge(), "its machine's host withholds so much CPU that it could not bear a zone's loss"
	case due(s.homesick, returnAfter) && a.mayGoHome() && a.fitnessOf(a.homeSeat()).Record == 0:
		to, why = a.homeSeat(), "the shard's home is well again"
	case due(s.cramped-returnAfter, balanceAfter): // by then, shards that were only sheltered here have left
		to, why = a.roomierSeat(), "its machine is much busier than that seat's"
	default:
		return nobody, ""
	}
	// The usual load is slow to show a machine that has just filled up.
	if to == nobody || a.fitnessOf(to).Load.share(0) > max(mostWelcome, a.fitness.Load.share(0)+loadBand) {
		return nobody, ""
	}
	s.homesick, s.cramped, s.astray, s.unscrubbed, s.deprived = 0, 0, 0, 0, 0
	return to, why
}

// turn is this seat's place in the stagger.
func (a *Advisor) turn() time.Duration {
	return time.Duration(a.election.Self().Lot % uint64(stagger))
}

// welcomes says that a follower is well, and may be given the lead.
func (a *Advisor) welcomes(seat Seat) bool {
	f := a.fitnessOf(seat)
	return a.leads() && a.canTakeOver(seat) && f.known() && !f.Slow && !f.Astray && !f.Streamless && !f.Unscrubbed && !a.settlement.barred[seat]
}

// loadWith is how busy a follower's machine would be with the lead.
func (a *Advisor) loadWith(seat Seat) float64 {
	theirs := a.fitnessOf(seat).Usual
	return theirs.with(kernelsPart * float64(max(a.fitness.Usual.Own-theirs.Own, 0)))
}

func (a *Advisor) mayGoHome() bool {
	home := a.homeSeat()
	return home != a.self && a.comparable() && a.welcomes(home) && !a.isDeprived(home, a.self) && a.isTried(home) &&
		a.loadWith(home) < max(mostWelcome, a.fitness.Usual.share(0)+loadBand)
}

// roomierSeat returns a follower whose machine, with this shard's load, would be
// less busy than this one is now. So a shard that is hot by itself stays put.
func (a *Advisor) roomierSeat() Seat {
	s, own := &a.settlement, a.fitness.Usual
	if !a.leads() || !a.comparable() || (s.home.Choice > 0 && s.home.Moves == 0 && s.age < homeMemory) {
		return nobody
	}
	here, best, others := own.share(0), nobody, 0.0
	for _, seat := range a.self.Peers() {
		// When a seat has just returned, its machine is idle and the others busy only
		// until its zone's shards have gone home.
		if s.back[seat] < returnAfter+stagger {
			return nobody
		}
		theirs := a.fitnessOf(seat).Usual
		others += theirs.share(0) / 2
		if a.welcomes(seat) && float64(own.Own-theirs.Own) > leastGain/2*float64(own.Cores) &&
			a.loadWith(seat) < min(here-leastGain, mostWelcome) && (best == nobody || a.loadWith(seat) < a.loadWith(best)) {
			best = seat
		}
	}
	if here < max(worthBalancing, busierBy*others) {
		return nobody
	}
	return best
}
