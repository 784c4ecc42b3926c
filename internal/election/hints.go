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
