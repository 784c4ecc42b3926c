package election

import (
	"slices"

	"zoneproof/internal/election/preference"
	"zoneproof/internal/wal"
)

// Proof shows that a winner holds every acknowledged write (rule 6).
type Proof struct {
	Epoch    wal.Epoch
	Position wal.Position
	// Votes are one seat's, or both other seats' (rules 10 and 27).
	Votes []Vote
}

// Vote is one voter's part in a Proof.
type Vote struct {
	Seat     Seat
	Position wal.Position
	Proven   bool
	// Kin says that its log is known to be of an era of the winner's, so that its epochs' numbers mean the same.
	Kin bool
}

// Proof returns the proof of the last election that this seat won.
func (m *Machine) Proof() Proof { return m.proof }

// quorum returns the votes by which the candidate wins, or nil. The pre-vote
// asks it of hints, and the election of settled positions.
//
// An acknowledged write is on two seats. So of two proven seats one holds it,
// and of all three one still holds it unless two have lost data. Either way the
// highest position among them contains it.
func quorum(candidate *Message, voters []*Message) []Vote {
	// Only a disk that init made can found a shard, and not one that is merely empty.
	if candidate.is(Rebuilding) || (candidate.is(Lost) && candidate.Position == wal.Position{}) {
		return nil
	}
	var votes []Vote
	lost := 0
	if candidate.is(Lost) {
		lost++
	}
	for _, voter := range voters {
		if voter.From == candidate.From || candidate.isBehind(voter) {
			continue
		}
		vote := Vote{Seat: voter.From, Position: voter.Position, Proven: voter.is(Proven)}
		vote.Kin = voter.era() != Era{} && voter.era() == candidate.Eras.of(voter.Position.Epoch)
		if arePair(candidate, voter) {
			return []Vote{vote}
		}
		votes = append(votes, vote)
		if voter.is(Lost) {
			lost++
		}
	}
	if len(votes) == Seats-1 && (lost < 2 || candidate.is(Overruled)) {
		return votes
	}
	return nil
}

// wouldVote is the pre-vote.
func (m *Message) wouldVote() bool {
	return m.Phase == Searching && m.is(Measured) && (m.is(Proven) || m.is(Informed))
}

// elect moves the seat between phases. All that it has decided so far is saved.
func (m *Machine) elect() {
	if m.phase == Leading {
		m.resumeEras()
		return
	}
	if m.state.Ancestry.refuted() || m.keepForgottenEpoch() || m.joinLeader() || m.joinCandidate() {
		return
	}
	if m.phase == Campaigning {
		m.count()
	} else if m.phase != Searching && !m.supportStands() {
		m.enter(Searching, Nobody)
	}
	if m.phase == Searching {
		m.considerCampaign()
	}
}

// joinLeader follows a living leader, unless an epoch after its own is saved
// here. An unproven seat also refuses one that is behind any epoch it has heard
// of, since it may have voted there and forgotten.
func (m *Machine) joinLeader() bool {
	least := m.state.Epoch
	if !m.proven {
		least = m.highest
	}
	leader := Nobody
	for _, seat := range m.config.Self.Peers() {
		if p := &m.peers[seat]; p.alive() && p.last.Phase == Leading && p.last.Epoch >= least && !m.Outdated(&p.last) {
			leader, least = seat, p.last.Epoch
		}
	}
	if leader == Nobody || m.mayBothHaveForgotten() {
		return false
	}
	if m.callElection() {
		return true
	}
	if m.phase != Following || m.subject != leader || m.state.Epoch != least {
		m.state.Epoch, m.defeats, m.followed = least, 0, leader
		m.enter(Following, leader)
	}
	m.followEras(&m.peers[leader].last)
	return true
}

// joinCandidate votes, in an epoch above the saved one and so once at most
// (rule 5).
func (m *Machine) joinCandidate() bool {
	for _, seat := range m.config.Self.Peers() {
		p := &m.peers[seat]
		if !p.alive() || m.Outdated(&p.last) || p.last.Phase != Campaigning || p.last.Epoch <= m.state.Epoch {
			continue
		}
		if m.proven || m.mayVoteUnproven(seat) {
			m.state.Epoch, m.remembers = p.last.Epoch, m.remembers || p.last.is(Overruled)
			m.enter(Voting, seat)
			return true
		}
	}
	return false
}

// supportStands says whether the seat that this one follows or voted for is
// still at it.
func (m *Machine) supportStands() bool {
	p := &m.peers[m.subject]
	return m.phase == Voting && p.alive() && p.last.Epoch == m.state.Epoch && p.last.Phase == Campaigning
}

// count wins the election, waits for votes, or gives up.
func (m *Machine) count() {
	var voters []*Message
	undecided := !m.settled
	for _, seat := range m.config.Self.Peers() {
		p := &m.peers[seat]
		backs := p.last.Epoch == m.state.Epoch && p.last.Phase == Voting && p.last.For == m.config.Self && !m.Outdated(&p.last)
		if backs && p.last.is(Settled) {
			voters = append(voters, &p.last)
		} else if p.alive() && (backs || p.last.Epoch < m.state.Epoch) {
			undecided = true
		}
	}
	self := m.view()
	if votes := quorum(&self, voters); votes != nil && m.settled {
		m.proof = Proof{Epoch: m.state.Epoch, Position: m.position, Votes: votes}
		m.defeats, m.state.Lost, m.needsCopy = 0, false, false
		m.leadEras(voters)
		m.enter(Leading, Nobody)
		return
	}
	if !undecided || m.highest > m.state.Epoch || m.age > campaignTicks<<min(m.defeats, maxDoublings) {
		m.defeats++
		m.enter(Searching, Nobody)
	}
}

// considerCampaign starts an election that the pre-vote says this seat can win.
// One bad link, or a seat that returns, therefore deposes nobody.
func (m *Machine) considerCampaign() {
	self := *m.withGift(m.view())
	searching, everyone := []*Message{&self}, true
	for _, seat := range m.config.Self.Peers() {
		switch p := &m.peers[seat]; {
		case !p.alive():
		case p.last.wouldVote():
			searching = append(searching, m.withGift(p.last))
		case p.last.Phase == Leading && p.last.Epoch >= m.highest:
			return
		default:
			everyone = false
		}
	}
	// One that can't settle can't win, and would keep a rival that waits for it from ever standing.
	stuck := m.defeats > 0 && !m.settled
	if m.inspecting || m.benched > 0 || stuck || !self.wouldVote() || quorum(&self, searching) == nil {
		m.electable = 0
		return
	}
	m.electable = max(m.electable, 1)
	ahead, least := 0, 0
	for _, rival := range searching[1:] {
		// Until it has settled, a former leader may claim less WAL than a copy has taken from it.
		understates := rival.From == m.followed && !rival.is(Settled)
		if m.advisor.Compare(rival.asCandidate(searching), self.asCandidate(searching)) <= 0 {
			continue
		}
		electable := quorum(rival, searching) != nil
		if electable {
			ahead++
		}
		if (electable || understates) && preference.CompareStreams(rival.Fitness, self.Fitness) > 0 {
			least = streamTicks
			if understates && quorum(&self, without(searching, rival)) == nil {
				m.electable = 0 // the wait begins once it has settled, since its vote counts only then
			}
		}
	}
	if !everyone {
		ahead++
	}
	if m.electable > max(least, m.successorsLead(searching)+ahead*courtesyTicks<<min(m.defeats, maxDoublings)) {
		m.state.Epoch = m.highest + 1
		m.highest = m.state.Epoch
		m.enter(Campaigning, m.config.Self)
		if m.holdsGift() {
			m.start(Task{Kind: Settle, Leader: Nobody})
		}
	}
}

// successorsLead is how many ticks to leave to a named successor that is alive, unless it has shown that it can't win.
func (m *Machine) successorsLead(searching []*Message) int {
	for _, seat := range searching {
		if !seat.For.Valid() || seat.For == m.config.Self {
			continue
		}
		if p := &m.peers[seat.For]; p.alive() && (!p.last.wouldVote() || quorum(&p.last, searching) != nil) {
			return namedTicks
		}
	}
	return 0
}

func without(seats []*Message, absent *Message) []*Message {
	return slices.DeleteFunc(slices.Clone(seats), func(seat *Message) bool { return seat == absent })
}
