package election

import (
	"fmt"

	"zoneproof/internal/wal"
)

// Phase returns the seat's phase, and the seat that it follows or backs.
func (m *Machine) Phase() (Phase, Seat) { return m.phase, m.subject }

// Why says what the seat is waiting for and what would end the wait, or nothing
// if it leads or follows. Names are the seats' names for an operator.
func (m *Machine) Why(names [Seats]string) string {
	var silent []string
	for _, seat := range m.config.Self.Peers() {
		if !m.peers[seat].alive() {
			silent = append(silent, names[seat])
		}
	}
	switch {
	case m.state.Retired:
		return "this seat has moved to another machine; stop this node"
	case !m.measured:
		return "reading the position of its disk"
	case m.pledges.awaitsNotaries():
		return fmt.Sprintf("it has pledged to work only with %s, and neither that nor its notaries %v answer: start or reconnect them, "+
			"or run zoneproof vouch for this seat if they have stopped for good",
			names[m.state.Pledge.Holder], m.state.Pledge.Notaries[:filled(m.state.Pledge.Notaries[:])])
	case m.state.Ancestry.refuted():
		return m.whyRefuted(names)
	case m.task.rebuilds():
		return fmt.Sprintf("running a %s from %s", m.task.Kind, names[m.task.Leader])
	case m.pledges.isRedeeming():
		return m.doubt() + ", so it is asking its notaries whether its pledge stands"
	case !m.proven && !m.pledges.informed():
		advice := "or run zoneproof vouch if this disk is current"
		if m.claim() == (wal.Position{}) {
			advice = "since an empty disk takes no vouch, or else retire its machine if that is lost for good"
		}
		return fmt.Sprintf("%s, so it must first hear from both peers, and %v is silent: start it, %s", m.doubt(), silent, advice)
	case !m.proven && m.phase == Following:
		return fmt.Sprintf("%s, so it is catching up with %s before it votes or answers", m.doubt(), names[m.subject])
	case m.phase == Leading && len(silent) == Seats-1:
		return fmt.Sprintf("no replica can acknowledge writes: start or reconnect one of %v", silent)
	case m.phase == Leading || m.phase == Following:
		return ""
	case m.phase != Searching:
		return "an election is under way"
	}
	return m.whyNoElection(names, silent)
}

func (m *Machine) doubt() string {
	if m.state.Lost {
		return "its disk is old or empty"
	}
	return "its disk may be old"
}

// longest is the last word of the seat with the most WAL, or of the first of several.
func (m *Machine) longest() Message {
	longest := m.view()
	for _, seat := range m.config.Self.Peers() {
		if last := m.peers[seat].last; longest.isBehind(&last) || last.is(Measured) && seat < longest.From && !last.isBehind(&longest) {
			longest = last
		}
	}
	return longest
}

func (m *Machine) whyNoElection(names [Seats]string, silent []string) string {
	lost, longest := 0, m.longest()
	if m.state.Lost {
		lost++
	}
	for _, seat := range m.config.Self.Peers() {
		p := &m.peers[seat]
		if p.alive() && p.last.Phase == Following && m.mayBothHaveForgotten() {
			return fmt.Sprintf("%s, and so was that of %s, which must catch up first", m.doubt(), names[seat])
		}
		if p.alive() && p.last.Phase == Following {
			return fmt.Sprintf("it cannot reach the primary that %s follows: mend that link", names[seat])
		}
		if p.last.is(Lost) {
			lost++
		}
	}
	switch {
	case lost == Seats && longest.Position == (wal.Position{}):
		return "all three seats have lost data, and are empty: restore a lost disk, " +
			"or run zoneproof backup restore-shard, accepting that the last writes are lost"
	case lost >= 2:
		return "two seats have lost data, so none provably holds every acknowledged write: restore a lost disk, " +
			"or run zoneproof vouch for " + names[longest.From] + ", which has the most WAL, accepting that writes may be lost"
	case len(silent) > 0:
		return fmt.Sprintf("no two proven seats are in touch, so none provably holds every acknowledged write: "+
			"start or reconnect %v", silent)
	}
	return "waiting for the seat with the most WAL to stand for election"
}
