package election

import (
	"errors"
	"slices"
	"time"

	"zoneproof/internal/wal"
)

// This file is rule 10: a disk may be old or empty.

// examineDisk compares the disk with the mark, once its position is first known.
func (m *Machine) examineDisk() {
	mark, disk := m.config.Mark, m.claim()
	m.state.Lost = m.state.Lost || m.state.Ancestry.refuted() // which is saved first
	if mark.Incarnation == m.incarnation {
		m.highest = max(m.highest, mark.Epoch) // which a leader that was deposed meanwhile may be alone in not knowing
		m.state.Lost = m.state.Lost || m.config.State.Epoch < mark.Epoch || disk.Before(mark.Position)
		for seat, incarnation := range mark.Incarnations {
			m.state.Lost = m.state.Lost || m.config.State.Incarnations[seat] < incarnation
		}
		m.state.Lost = m.state.Lost || mark.Pledge != 0 && mark.Pledge != m.config.State.Pledge.ID
		m.state.Lost = m.state.Lost || m.config.State.Ancestry.Vouch < mark.Vouch
		m.proven, m.remembers = !m.state.Lost && !m.state.Retired, true
	}
	if disk == (wal.Position{}) && !m.config.Chartered {
		m.state.Lost, m.proven = true, false
	}
}

// startOver follows a loss of data under a running node. It begins a new run,
// since what peers said before the loss proves nothing now.
func (m *Machine) startOver() {
	m.remembers = m.remembers || m.proven
	m.state.Lost, m.proven, m.vouched, m.target = true, false, false, wal.Position{}
	m.config.Run++
	for seat := range m.peers {
		p := &m.peers[seat]
		p.heard, p.sound = false, false
	}
	m.pledges.startOver(m.config.Run)
}

// Doubt says that the data may be ahead of its log, and so must not follow or rewind in place.
// Call it before each Settled for as long as that is so.
func (m *Machine) Doubt() { m.needsCopy = true }

// isAnswer says that a message was sent after this seat started, by a peer that
// refuses the seat's former incarnations (rule 11).
func (m *Machine) isAnswer(message *Message) bool {
	self := m.config.Self
	return message.Echo[self].Run == m.config.Run && message.Incarnations[self] == m.incarnation
}

// mayBothHaveForgotten says that this seat has neither its data nor a mark, and that a peer has lost data too. The two
// may have had an epoch that the third never heard of, so this one follows nobody. That ends when the peer is proven,
// as one with a mark will be, or with a vouch.
func (m *Machine) mayBothHaveForgotten() bool {
	return m.state.Lost && !m.remembers && slices.ContainsFunc(m.peers[:], func(p peer) bool { return p.heard && !p.sound })
}

// keepForgottenEpoch saves an epoch that only this seat still knows of, because the
// peer that named it has lost its disk. An unproven seat follows no leader from
// before it, so the leader must hear of it and give way.
func (m *Machine) keepForgottenEpoch() bool {
	peers := m.config.Self.Peers()
	if m.proven || m.highest == max(m.state.Epoch, m.peers[peers[0]].last.Epoch, m.peers[peers[1]].last.Epoch) {
		return false
	}
	m.state.Epoch = m.highest
	m.enter(Searching, Nobody)
	return true
}

// callElection keeps a seat that was vouched for from confirming a leader which the silent peer may know to be
// deposed. That would lose a later epoch with no election, and only a winner allows for such a loss.
func (m *Machine) callElection() bool {
	if m.owesVote = m.owesVote && !m.pledges.informed(); !m.owesVote {
		return false
	}
	m.endEpoch()
	return true
}

// endEpoch makes any leader give way.
func (m *Machine) endEpoch() {
	m.highest++
	m.state.Epoch = m.highest
	m.enter(Searching, Nobody)
}

// mayVoteUnproven lets an unproven seat back a candidate. Such a vote counts
// only together with the third seat's, which is cast once at most.
func (m *Machine) mayVoteUnproven(candidate Seat) bool {
	return m.pledges.informed() && m.peers[candidate].last.Epoch == m.highest
}

// prove makes the seat proven once it has won an election with all three seats or its holder,
// or has caught up with a leader of the highest epoch that its peers know.
func (m *Machine) prove() {
	if m.phase == Following && m.pledges.informed() && m.state.Epoch == m.highest && m.target.Epoch != m.highest {
		// The leader's position covers all that it ever sent to this seat.
		leader := &m.peers[m.subject].last
		if m.isAnswer(leader) && leader.Position.Epoch == m.highest {
			m.target = leader.Position
		}
	}
	caughtUp := m.target.Epoch == m.highest && m.state.Epoch == m.highest && !m.position.Before(m.target)
	if m.phase == Leading || caughtUp || m.vouched {
		m.state.Lost = false
		m.proven = m.state == m.saved
	}
}

// Vouch takes an operator's word that this disk holds all that the seat ever
// acknowledged. If that is false, acknowledged writes may be lost. If both other
// seats have lost data, it lets this one win an election all the same.
func (m *Machine) Vouch(now time.Time) error {
	switch {
	case m.state.Retired:
		return errors.New("this seat has moved to another machine")
	case !m.measured:
		return errors.New("the node has not yet read its disk; try again")
	case m.provesItself() && !m.state.Ancestry.refuted():
		return errors.New("it needs no vouch, since it is proving its disk with the seat that kept running")
	case !m.proven && m.claim() == (wal.Position{}):
		return errors.New("this disk is empty; vouch for a seat that holds the data")
	}
	m.vouched, m.overruled, m.owesVote = true, m.PeersAreLost(), m.owesVote || !m.proven
	forgotten := m.mayBothHaveForgotten() || m.isShunned() || m.state.Ancestry.refuted()
	follows := m.task.Kind == Follow // which goes on while its leader is only suspected
	if forgotten || m.mayLoseEpochs() {
		m.issueVouch(now)
	}
	if forgotten {
		m.endEpoch() // only a winner allows for a loss
	} else if follows {
		m.callElection()
	}
	m.advance()
	return nil
}

// WouldPassOver names a peer that has the most WAL, if a vouch would let this seat and the third elect one of themselves without it.
func (m *Machine) WouldPassOver() (_ Seat, would bool) {
	self, longest := m.view(), m.longest()
	if m.proven || !m.measured || !self.isBehind(&longest) || longest.Phase != Searching || !m.peers[longest.From].alive() {
		return Nobody, false
	}
	third := &m.peers[Seats-self.From-longest.From]
	return longest.From, third.alive() && third.last.is(Proven) && third.last.isBehind(&longest)
}

// mayLoseEpochs says that a vouch stands in for a seat that may know of later epochs than this one does.
func (m *Machine) mayLoseEpochs() bool {
	if m.proven {
		return m.overruled && m.phase != Leading
	}
	return !m.pledges.informed() || m.phase != Following
}

// PassLostEpochs comes just before Vouch, with an epoch that has had a primary. Two seats saved that. So if neither this
// seat nor a peer knows of it, one of them has an old disk, which it reports. It then moves past that epoch,
// since routers and release 0.2.0 know an epoch only by its number.
func (m *Machine) PassLostEpochs(led wal.Epoch) (lost bool) {
	hasPeer := slices.ContainsFunc(m.peers[:], func(p peer) bool { return p.alive() && p.last.Epoch != 0 && !p.last.is(Lost) })
	if led <= m.highest || !hasPeer || !m.AwaitsVouch() || m.claim() == (wal.Position{}) {
		return false
	}
	m.highest = led
	m.endEpoch()
	return true
}

// HasLost is for a position that was durable, and so on one of any two disks. It says that neither this seat nor a peer has it now.
func (m *Machine) HasLost(durable wal.Position) bool {
	var peers wal.Position
	for i := range m.peers {
		if p := &m.peers[i]; p.alive() {
			peers = peers.Max(p.last.Position)
		}
	}
	return m.AwaitsVouch() && peers != wal.Position{} && peers.Max(m.claim()).Before(durable)
}

// AwaitsVouch says that only a silent peer could prove this disk.
func (m *Machine) AwaitsVouch() bool {
	peers := m.config.Self.Peers()
	proving := m.provesItself() || m.pledges.withdrawing ||
		m.pledges.informed() && (m.phase != Searching || !slices.ContainsFunc(peers[:], m.Suspects))
	return m.measured && !m.proven && !m.state.Retired && (!proving || m.state.Ancestry.refuted())
}

// VouchAcceptsLoss says that a vouch would now be for a disk that is known to be old, or that alone has data.
func (m *Machine) VouchAcceptsLoss() bool { return m.state.Lost || m.PeersAreLost() }

// isShunned says that this seat leads two that have lost data, and that neither follows.
func (m *Machine) isShunned() bool {
	peers := m.config.Self.Peers()
	return m.phase == Leading && m.PeersAreLost() && m.peers[peers[0]].last.Phase != Following && m.peers[peers[1]].last.Phase != Following
}

// PeersAreLost says that both last spoke of having lost data.
func (m *Machine) PeersAreLost() bool {
	peers := m.config.Self.Peers()
	return m.peers[peers[0]].last.is(Lost) && m.peers[peers[1]].last.is(Lost)
}
