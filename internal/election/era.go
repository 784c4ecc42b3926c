package election

import (
	"slices"
	"time"

	"zoneproof/internal/wal"
)

// This file keeps the epochs that a vouch has lost apart from those that follow it, which may have
// the same numbers, or lower ones (rule 10). journal/decisions/eras.md has the proof.

// VouchID orders vouches. It is above all that the vouched seat knew of, and no less than
// its clock, in microseconds since 1970. Zero comes before any vouch.
type VouchID uint64

// Era is the part of a log that was written under one vouch. It names the election
// that began it, and so all the log before that too. The zero Era is unknown.
type Era struct {
	Vouch VouchID   `json:"vouch,omitempty" cbor:"1,keyasint,omitempty"`
	First wal.Epoch `json:"first,omitempty" cbor:"2,keyasint,omitempty"`
}

var foundingEra = Era{First: wal.FoundingEpoch}

// Eras are a log's last few, the newest first. They are all unknown while release 0.2.0 has a part in the shard.
type Eras [6]Era

// upTo gives those of a log that ends in an epoch.
func (e *Eras) upTo(epoch wal.Epoch) (begun Eras) {
	if i := slices.IndexFunc(e[:], func(era Era) bool { return era.First <= epoch }); i >= 0 {
		copy(begun[:], e[i:])
	}
	return begun
}

func (e *Eras) of(epoch wal.Epoch) Era { return e.upTo(epoch)[0] }

// Ancestry is what a seat has saved of vouches.
type Ancestry struct {
	// Vouch is the latest that it has heard of.
	Vouch VouchID `json:"vouch"`
	Eras  Eras    `json:"eras"`
	// Due is the least Vouch under which the shard may serve. See Refute.
	Due VouchID `json:"due,omitempty"`
	// Copied replaces Eras once the log is in epoch CopiedIn, which only a copy can
	// bring about. So the eras change at the same instant as the data.
	Copied   Eras      `json:"copied,omitzero"`
	CopiedIn wal.Epoch `json:"copied_in,omitempty"`
}

// eras are those of the seat's log, and of its floor.
func (m *Machine) eras() *Eras {
	a := &m.state.Ancestry
	if a.CopiedIn != 0 && m.position.Epoch >= a.CopiedIn {
		return &a.Copied
	}
	return &a.Eras
}

func (m *Message) era() Era { return m.Eras.of(m.Position.Epoch) }

// isBehind compares two seats' positions, by their eras first.
func (m *Message) isBehind(other *Message) bool {
	if own, theirs := m.era(), other.era(); own != (Era{}) && theirs != (Era{}) && own.Vouch != theirs.Vouch {
		return own.Vouch < theirs.Vouch
	}
	return m.Position.Before(other.Position)
}

// isStray says that the number of a log's last epoch means another epoch to a leader.
// Neither its history nor PostgreSQL can then tell where the two logs part.
func isStray(eras *Eras, last wal.Epoch, leader *Message) bool {
	era := eras.of(last)
	return era != Era{} && leader.Eras[0] != Era{} && era != leader.Eras.of(last)
}

func (m *Message) straysFrom(leader *Message) bool { return isStray(&m.Eras, m.Position.Epoch, leader) }

func (m *Machine) straysFrom(leader *Message) bool { return isStray(m.eras(), m.claim().Epoch, leader) }

// Outdated says that a message's sender had yet to save a vouch that this seat knows of. Its epoch may be a lost one.
func (m *Machine) Outdated(message *Message) bool {
	return message.KeepsEras && message.Vouch < m.state.Ancestry.Vouch
}

// MayFeed says that a peer which names this leader's epoch means no lost one of that number.
func (m *Machine) MayFeed(peer Seat) bool {
	p := &m.peers[peer]
	return m.state.Ancestry.Vouch == 0 || p.heard && !m.Outdated(&p.last)
}

// LastVouch is the highest id that the seat knows to have been given.
func (m *Machine) LastVouch() VouchID {
	return max(m.state.Ancestry.Vouch, max(m.state.Ancestry.Due, 1)-1)
}

func (m *Machine) issueVouch(now time.Time) {
	m.learnVouch(max(m.state.Ancestry.Vouch+1, m.state.Ancestry.Due, VouchID(max(now.UnixMicro(), 0))))
}

// learnVouch ends all that the seat did under an earlier one.
func (m *Machine) learnVouch(vouch VouchID) {
	if vouch <= m.state.Ancestry.Vouch {
		return
	}
	m.state.Ancestry.Vouch, m.target = vouch, wal.Position{}
	m.standDown()
}

// standDown stops the seat's task, even one that would outlast a suspected leader.
func (m *Machine) standDown() {
	m.enter(Searching, Nobody)
	if m.task.Kind != Settle {
		m.start(Task{Kind: Settle, Leader: Nobody})
	}
}

// leadEras gives a leader's epoch its era. Its backers have saved its vouch, unless they keep no eras.
func (m *Machine) leadEras(backers []*Message) {
	vouch, eras := m.state.Ancestry.Vouch, m.eras().upTo(max(m.position.Epoch, wal.FoundingEpoch))
	switch {
	case slices.ContainsFunc(backers, func(backer *Message) bool { return !backer.KeepsEras }):
		eras = Eras{}
	case eras[0].Vouch != vouch:
		copy(eras[1:], eras[:])
		eras[0] = Era{Vouch: vouch, First: m.state.Epoch}
	case eras[0] == Era{} && len(backers) == Seats-1: // no seat knows of any vouch
		eras[0] = foundingEra
	}
	m.state.Ancestry = Ancestry{Vouch: vouch, Due: m.state.Ancestry.Due, Eras: eras}
}

// resumeEras lets a leader whose eras are unknown begin them, as soon as an upgrade has reached both replicas.
func (m *Machine) resumeEras() {
	if m.eras()[0] != (Era{}) {
		return
	}
	peers := m.config.Self.Peers()
	backers := []*Message{&m.peers[peers[0]].last, &m.peers[peers[1]].last}
	if !slices.ContainsFunc(backers, func(b *Message) bool { return b.Phase != Following || b.Epoch != m.state.Epoch || m.Outdated(b) }) {
		m.leadEras(backers)
	}
}

// followEras saves a leader's eras before the seat takes any of its data.
func (m *Machine) followEras(leader *Message) {
	vouch := m.state.Ancestry.Vouch
	switch {
	case !m.settled && m.task.Epoch != leader.Epoch: // another leader's data may still be arriving
	case !m.straysFrom(leader):
		m.state.Ancestry = Ancestry{Vouch: vouch, Due: m.state.Ancestry.Due, Eras: leader.Eras}
	case m.claim().Epoch < leader.Epoch:
		m.state.Ancestry = Ancestry{Vouch: vouch, Due: m.state.Ancestry.Due, Eras: *m.eras(), Copied: leader.Eras, CopiedIn: leader.Epoch}
	default: // a copy would look like the data that it replaces
		m.highest = max(m.highest, m.claim().Epoch)
		m.endEpoch()
	}
}
