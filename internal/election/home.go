package election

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
	homeMemory = 15 * time.Minute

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
	barred [Seats]bool
	// back is how long each peer has been in touch, and not slow.
	back [Seats]time.Duration
	// How long the leader has had cause to go home, to leave its machine, and to leave its clock.
	homesick, cramped, astray time.Duration
	// unscrubbed is how long it has led with such data.
	unscrubbed time.Duration
}

func (s *settlement) learn(home Home) {
	if home.Seat.valid() && (home.Choice > s.home.Choice || (home.Choice == s.home.Choice && home.Seat > s.home.Seat)) {
		s.home, s.age = home, 0
	}
}

func (s *settlement) recentMoves() int {
	if s.age > homeMemory {
		return 0
	}
	return s.home.Moves
}

func (m *Machine) home() Seat {
	if home := m.settlement.home; home.Choice > 0 {
		return home.Seat
	}
	return m.config.Order[0]
}

// Bar names the seats that must not be given the lead without need, such as drained ones.
func (m *Machine) Bar(barred [Seats]bool) { m.settlement.barred = barred }

// Chose says that a planned failover to the successor is about to happen. One that
// was asked for makes that seat the shard's home.
func (m *Machine) Chose(successor Seat, asked bool) {
	s := &m.settlement
	next := Home{Seat: successor, Choice: s.home.Choice + 1}
	if !asked {
		next.Moves = s.recentMoves() + 1
		if m.home() != m.config.Self {
			next.Seat = m.home() // a shard that a fault has displaced keeps it
		}
	}
	s.learn(next)
}

// settle follows each reading.
func (m *Machine) settle(elapsed time.Duration) {
	s := &m.settlement
	s.age += elapsed
	for _, seat := range m.config.Self.Peers() {
		if s.back[seat] += elapsed; !m.peers[seat].alive() || m.fitnessOf(seat).Slow {
			s.back[seat] = 0
		}
	}
	if s.homesick += elapsed; !m.mayGoHome() {
		s.homesick = 0
	}
	s.astray += elapsed
	if m.phase != Leading || !m.fitness.Astray {
		s.astray = 0
	}
	s.unscrubbed += elapsed
	if m.phase != Leading || !m.unscrubbed {
		s.unscrubbed = 0
	}
	if m.roomierSeat() == Nobody {
		elapsed *= -2
	}
	s.cramped = max(s.cramped+elapsed, 0)
}

// Move returns the seat to which the leader should now make a planned failover, or
// Nobody. If that is postponed, the wait starts afresh.
func (m *Machine) Move() (to Seat, why string) {
	s := &m.settlement
	due := func(waited, least time.Duration) bool {
		return waited >= least<<min(s.recentMoves(), maxDoublings)+m.turn()
	}
	switch {
	case due(s.unscrubbed, unscrubbedAfter) && m.bestFollower(m.welcomes) != Nobody:
		to, why = m.bestFollower(m.welcomes), "its data has yet to pass a scrub"
	case due(s.astray, astrayAfter) && m.comparable():
		to = m.bestFollower(func(seat Seat) bool { return m.welcomes(seat) && m.fitnessOf(seat).Record == 0 })
		why = "its clock is far from both peers'"
	case due(s.homesick, returnAfter) && m.mayGoHome() && m.fitnessOf(m.home()).Record == 0:
		to, why = m.home(), "the shard's home is well again"
	case due(s.cramped-returnAfter, balanceAfter): // by then, shards that were only sheltered here have left
		to, why = m.roomierSeat(), "its machine is much busier than that seat's"
	default:
		return Nobody, ""
	}
	// The usual load is slow to show a machine that has just filled up.
	if to == Nobody || m.fitnessOf(to).Load.share(0) > max(mostWelcome, m.fitness.Load.share(0)+loadBand) {
		return Nobody, ""
	}
	s.homesick, s.cramped, s.astray, s.unscrubbed = 0, 0, 0, 0
	return to, why
}

// turn is this seat's place in the stagger.
func (m *Machine) turn() time.Duration {
	const golden = 0x9e3779b97f4a7c15 // spreads the epochs over it
	return time.Duration((m.config.Run + uint64(m.state.Epoch)*golden) % uint64(stagger))
}

// welcomes says that a follower is well, and may be given the lead.
func (m *Machine) welcomes(seat Seat) bool {
	f := m.fitnessOf(seat)
	return m.phase == Leading && m.canTakeOver(seat) && f.known() && !f.Slow && !f.Astray && !f.Streamless && !f.Unscrubbed && !m.settlement.barred[seat]
}

// loadWith is how busy a follower's machine would be with the lead.
func (m *Machine) loadWith(seat Seat) float64 {
	theirs := m.fitnessOf(seat).Usual
	return theirs.share(theirs.Own + kernelsPart*(m.fitness.Usual.Own-theirs.Own))
}

func (m *Machine) mayGoHome() bool {
	home := m.home()
	return home != m.config.Self && m.comparable() && m.welcomes(home) &&
		m.loadWith(home) < max(mostWelcome, m.fitness.Usual.share(0)+loadBand)
}

// roomierSeat returns a follower whose machine, with this shard's load, would be
// less busy than this one is now. So a shard that is hot by itself stays put.
func (m *Machine) roomierSeat() Seat {
	s, own := &m.settlement, m.fitness.Usual
	if m.phase != Leading || !m.comparable() || (s.home.Choice > 0 && s.home.Moves == 0 && s.age < homeMemory) {
		return Nobody
	}
	here, best, others := own.share(0), Nobody, 0.0
	for _, seat := range m.config.Self.Peers() {
		// When a seat has just returned, its machine is idle and the others busy only
		// until its zone's shards have gone home.
		if s.back[seat] < returnAfter+stagger {
			return Nobody
		}
		theirs := m.fitnessOf(seat).Usual
		others += theirs.share(0) / 2
		if m.welcomes(seat) && float64(own.Own-theirs.Own) > leastGain/2*float64(own.Cores) &&
			m.loadWith(seat) < min(here-leastGain, mostWelcome) && (best == Nobody || m.loadWith(seat) < m.loadWith(best)) {
			best = seat
		}
	}
	if here < max(worthBalancing, busierBy*others) {
		return Nobody
	}
	return best
}
