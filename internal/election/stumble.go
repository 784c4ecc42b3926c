package election

import "zoneproof/internal/wal"

// This file lets a sound seat lead when the only one that can win keeps failing to. That one bequeaths
// its WAL, and stands back meanwhile. No rule of voting changes. journal/decisions/promotions.md has the proof.

const (
	// A seat makes way after so many stumbles in a row.
	mostStumbles = 2
	// A primary that has led for steadyTicks doesn't stumble when it stops.
	steadyTicks = 200
	// heirTicks outlasts the longest that an heir waits for a better candidate.
	heirTicks = streamTicks + namedTicks
)

// stumbling counts the wins that have come to nothing since the seat last followed.
type stumbling struct {
	count int
	// reached are the peers' last positions.
	reached [Seats]wal.Position
}

// noteStumble follows a Lead task that has ended by itself.
func (m *Machine) noteStumble(result Result) {
	if m.stumbling.count++; result == Unfit || m.history != nil && m.age > steadyTicks {
		m.stumbling.count = 0
	}
}

func (m *Machine) makesWay() bool { return m.stumbling.count >= mostStumbles && m.task.Kind == Settle }

// makeWay keeps the seat from standing until it has offered its log, and then for as long as a peer's grows.
// If none does it stands again, since its trouble may have passed.
func (m *Machine) makeWay() {
	if m.task.Kind == Follow {
		m.stumbling.count = 0
	}
	waits := !m.settled
	for _, seat := range m.config.Self.Peers() {
		position := m.peers[seat].last.Position
		waits = waits || m.stumbling.reached[seat].Before(position)
		m.stumbling.reached[seat] = position
	}
	if waits && m.makesWay() {
		m.benched = max(m.benched, heirTicks)
	}
}

// Heirs are the peers to which the driver should offer the log now, and end is where that ends.
func (m *Machine) Heirs() (heirs []Seat, end wal.Position) {
	if !m.makesWay() || !m.settled || m.phase != Searching || m.state.Retired {
		return nil, end
	}
	for _, seat := range m.config.Self.Peers() {
		if p := &m.peers[seat]; p.alive() && p.last.Phase == Searching && p.last.is(Measured) && p.last.Position.Before(m.position) {
			heirs = append(heirs, seat)
		}
	}
	return heirs, m.position
}

// Accepts says how much this seat holds of the log that a peer offers, or zero if it should take none. Until it is decided, it has yet to
// hear that peer or to settle. A peer that makes way has settled. Its log may be of a later epoch than this seat's, though of none above its saved one.
func (m *Machine) Accepts(giver Seat, offered wal.Position) (held wal.Position, decided bool) {
	p := &m.peers[giver]
	if !p.last.is(Settled) {
		if held, decided = m.Inherits(giver, offered); held.Epoch != offered.Epoch {
			held = wal.Position{}
		}
		return held, decided
	}
	agree := func(epoch wal.Epoch) bool { return p.last.Eras.of(epoch) == m.eras().of(epoch) }
	switch {
	case m.needsCopy || m.position != m.claim() || m.saved.Epoch < offered.Epoch || m.state.Retired:
		return held, true
	case !p.alive() || m.Outdated(&p.last) || p.last.Position != offered || !agree(offered.Epoch) || !agree(m.position.Epoch):
		return held, false
	case m.phase != Searching || !m.settled:
		return held, false
	}
	return m.position, true
}
