package election

import "zoneproof/internal/wal"

// Follows reports whether a peer is this seat's leader.
func (m *Machine) Follows(peer Seat) bool { return m.phase == Following && m.subject == peer }

// Suspects reports whether a peer is silent, or does not hear this seat.
func (m *Machine) Suspects(peer Seat) bool { return !m.peers[peer].alive() }

// CouldVote reports whether a peer's vote would count now.
func (m *Machine) CouldVote(peer Seat) bool {
	return m.peers[peer].alive() && m.peers[peer].last.is(Proven)
}

// ThirdCanFollow says that this seat has a leader, and that the third is well and has a part of that leader's WAL and no other.
func (m *Machine) ThirdCanFollow() bool {
	if m.phase != Following {
		return false
	}
	leader, third := &m.peers[m.subject].last, m.third()
	return third.alive() && !third.last.Fitness.Sick && third.last.Position != (wal.Position{}) &&
		!third.last.straysFrom(leader) && leader.History.Contains(third.last.Position, leader.Epoch)
}

// Silence returns the ticks for which a peer has said nothing.
func (m *Machine) Silence(peer Seat) int { return m.peers[peer].silence }

// Overdue says that a peer's heartbeat is late, but that it is not yet suspected.
func (m *Machine) Overdue(peer Seat) bool { return m.peers[peer].silence > 0 && m.peers[peer].alive() }

// Fork returns where the leader of the Follow task left the epoch before its own.
func (m *Machine) Fork() (fork wal.Position) {
	if len(m.history) > 0 {
		fork = m.history[len(m.history)-1]
	}
	return fork
}

// Inherits says how much this seat holds of the log that a peer offers, or zero if it should not lead in that one's place.
// Until it is decided, it has yet to hear that peer or to settle.
func (m *Machine) Inherits(giver Seat, offered wal.Position) (held wal.Position, decided bool) {
	p, third := &m.peers[giver], &m.peers[Seats-m.config.Self-giver]
	switch {
	case third.alive() || !m.proven || !m.warm || m.advisor.Fitness().Sick || m.needsCopy || m.position != m.claim():
		return held, true
	case !p.alive() || m.Outdated(&p.last) || p.last.Eras.of(offered.Epoch) != m.eras().of(offered.Epoch):
		return held, false
	case m.task.Kind == Lead && m.history != nil && (offered == m.Fork() || offered.Epoch == m.task.Epoch):
		return offered, true
	}
	return m.position, m.phase == Searching && m.settled || m.position.Epoch > offered.Epoch
}

// SettleAnew begins another Settle task, in which the log may grow by records of its last epoch. It does so only between elections.
func (m *Machine) SettleAnew() bool {
	if m.phase != Searching || m.task.Kind != Settle {
		return false
	}
	m.Ended(m.task, Finished)
	return true
}

// SetInspecting keeps a seat from standing while it may not start PostgreSQL. Call it before each Settled.
func (m *Machine) SetInspecting(inspecting bool) { m.inspecting = inspecting }
