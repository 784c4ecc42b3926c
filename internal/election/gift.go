package election

import "zoneproof/internal/wal"

// This file lets the better placed of two replicas win, though the other got a little more of their lost leader's WAL.
// A gift counts only in the pre-vote, until a Settle task has found it on the disk. journal/decisions/gifts.md has the proof.

const (
	// giftBytes is few enough not to hold up the heartbeats behind them.
	giftBytes = wal.SegmentBytes / 2
	// giftTicks is when a leader is late enough for a gift to be worth sending.
	giftTicks = 2
)

// Gift names the WAL by which one replica's log is longer than the other's.
type Gift struct {
	Era        Era
	After, End wal.Position
}

// extends says that a log of some era ends within the gift.
func (g Gift) extends(era Era, end wal.Position) bool {
	return g.Era == era && g.End.Epoch == end.Epoch && !end.Before(g.After) && end.Before(g.End)
}

// tradesGifts is Message.Gifts.
func (m *Machine) tradesGifts() bool {
	return m.config.Gifts && m.proven && m.warm && m.defeats == 0 && !m.needsCopy && !m.advisor.Fitness().Sick &&
		m.position == m.claim() && (m.task.Kind == Settle || m.task.Kind == Follow)
}

// GiftFor names the WAL that the driver should send to a peer now, or is zero.
func (m *Machine) GiftFor(seat Seat) Gift {
	p := &m.peers[seat]
	if orphaned := m.phase == Searching || m.phase == Following && m.Silence(m.subject) >= giftTicks; !orphaned || !p.alive() {
		return Gift{}
	}
	self, level := m.view(), p.last
	gift := Gift{Era: self.era(), After: level.Position, End: self.Position}
	possible := self.Gifts && level.Gifts && gift.Era != Era{} && gift.extends(level.era(), level.Position) && gift.End.LSN-gift.After.LSN <= giftBytes
	level.Position = gift.End
	if !possible || level.Fitness.Behind || m.advisor.Barred(seat) {
		return Gift{}
	}
	if namers := m.namers(); m.advisor.Compare(level.asCandidate(namers), self.asCandidate(namers)) <= 0 {
		return Gift{}
	}
	return gift
}

// namers are the peers that may have named a successor.
func (m *Machine) namers() (searching []*Message) {
	for _, seat := range m.config.Self.Peers() {
		if p := &m.peers[seat]; p.alive() && p.last.wouldVote() {
			searching = append(searching, &p.last)
		}
	}
	return searching
}

// Given reports a gift that the driver has verified, and now holds in place of any other.
func (m *Machine) Given(gift Gift) {
	m.gift = gift
	m.advance()
}

// TakesGift says, once, that a Settle task should add that gift to the log, which it has found to end at a position.
func (m *Machine) TakesGift(task Task, end wal.Position) bool {
	if task != m.task || m.phase != Campaigning {
		return false
	}
	gift := m.gift
	m.gift = Gift{}
	return m.tradesGifts() && !end.Before(m.position) && gift.extends(m.eras().of(end.Epoch), end)
}

func (m *Machine) holdsGift() bool {
	return m.tradesGifts() && m.gift.extends(m.eras().of(m.position.Epoch), m.position)
}

// withGift is a seat's message, with the position from which it could stand.
func (m *Machine) withGift(seat Message) *Message {
	if seat.From != m.config.Self {
		seat.Position = seat.Position.Max(m.GiftFor(seat.From).End)
	} else if m.holdsGift() {
		seat.Position = m.gift.End
	}
	return &seat
}
