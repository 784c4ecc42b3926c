package election

import "zoneproof/internal/wal"

// Silence returns the leader that this seat follows, or Nobody, and the ticks
// for which it has said nothing.
func (m *Machine) Silence() (leader Seat, ticks int) {
	if m.phase != Following {
		return Nobody, 0
	}
	return m.subject, m.peers[m.subject].silence
}

// Fork returns where the leader of the Follow task left the epoch before its own.
func (m *Machine) Fork() (fork wal.Position) {
	if len(m.history) > 0 {
		fork = m.history[len(m.history)-1]
	}
	return fork
}
