package election

// This file is the pledger's side of rule 27, holder.go the other, and pledging.go the machine's use of both.
// journal/decisions/pledges.md has the proof.

// pledgeTicks is how long a seat is silent before the other two pledge. Up to
// pledgeSpread more keep a zone's shards from all asking their notaries at once.
const pledgeTicks, pledgeSpread = 25, 10

// Pledge is a seat's word that it hears nobody but the holder, and so is in no quorum without it.
type Pledge struct {
	// ID tells it from the seat's other pledges. It stays when the rest is cleared.
	ID     uint64 `json:"id"`
	Holder Seat   `json:"holder"`
	// Incarnation is the holder's, and zero once the seat is free.
	Incarnation uint32   `json:"incarnation"`
	Notaries    Notaries `json:"notaries"`
}

func (p *Pledge) binds() bool { return p.Incarnation != 0 }

// Shuns says that the seat must count nothing that a peer says, acknowledgements included.
func (s *State) Shuns(peer Seat) bool {
	return s.Pledge.binds() && (peer != s.Pledge.Holder || s.Incarnations[peer] != s.Pledge.Incarnation)
}

// Notaries name processes that outlive the seat's machine. Some places may be empty.
type Notaries [3]string

// Nonces are what the notaries remember for a seat and its holder. One that didn't answer has zero.
type Nonces [len(Notaries{})]uint64

func filled[T comparable](places []T) (count int) {
	for _, place := range places {
		if place != *new(T) {
			count++
		}
	}
	return count
}

// Inquiry is what to ask the notaries. The driver repeats it, and calls Answered each time, until another replaces it.
type Inquiry struct {
	// ID differs from that of every earlier inquiry.
	ID     uint64
	Kind   InquiryKind
	Pledge Pledge
	// Task is set for Notarize. If it is to Lead, a round of its gate must begin and pass before each call of Answered.
	Task Task
}

// InquiryKind is the aim of an Inquiry.
type InquiryKind uint8

// Revoke has the notaries replace their nonces. The others only read them.
const (
	NoInquiry InquiryKind = iota
	Notarize
	Redeem
	Revoke
)

// Quorum is how many notaries must answer. Those that revoke leave too few for a majority.
func (q *Inquiry) Quorum() int {
	all := filled(q.Pledge.Notaries[:])
	if q.Kind == Revoke {
		return all - all/2
	}
	return all/2 + 1
}

// pledges is what a run knows of its own pledge and of its peers'. Of the seat's State it can change only the Pledge.
type pledges struct {
	self   Seat
	run    uint64
	pledge *Pledge // in the machine's state

	peers    [Seats]pledgePeer
	sent     uint64   // the seat's last message
	notaries Notaries // for a new pledge
	inquiry  Inquiry
	offer    *Deed
	offered  uint64 // the last message that had an offer
	// withdrawing lasts until the seat is free.
	withdrawing bool
	// unanswered says that too few notaries answered the last inquiry.
	unanswered bool
	// redeemed says that the holder has been in every quorum since the pledge. It stands in for the third seat's word.
	redeemed bool
}

// pledgePeer is what pledges knows of another seat.
type pledgePeer struct {
	absence int  // ticks since its last message, even a shunned one
	waived  bool // see noteWaiver

	// These are of its last message: whether that was an answer, and which deed of this seat's it showed.
	answered, invites bool
	shown             *Deed

	deed      *Deed  // of its pledge to this seat
	unoffered uint64 // what this seat had sent when a message last came with no offer
}

// standing is what pledges must know of the election to choose an inquiry.
type standing struct {
	retired, proven bool
	// needsProof says that the seat has read its disk, and has no vouch for it.
	needsProof bool
	saved      Pledge
	task       Task
	// servesWith marks the peers that are this seat's primary, or its replicas.
	servesWith [Seats]bool
}

func (p *pledges) tick() {
	for _, seat := range p.self.Peers() {
		p.peers[seat].absence++
	}
}

// noteLife takes any new message, even a shunned one.
func (p *pledges) noteLife(seat Seat) { p.peers[seat].absence = 0 }

// receive takes one that is not shunned.
func (p *pledges) receive(message *Message, isAnswer, mayHold bool) {
	peer := &p.peers[message.From]
	peer.answered, peer.invites, peer.shown = isAnswer, message.Pledges.Invites, message.Pledges.Holds[p.self]
	p.hold(message, mayHold)
	p.noteWaiver(message)
}

// noteSent follows each of the seat's own messages.
func (p *pledges) noteSent(sequence uint64) {
	if p.sent = sequence; p.offer != nil {
		p.offered = sequence
	}
}

// forget follows a peer's move to another disk.
func (p *pledges) forget(seat Seat) { p.peers[seat] = pledgePeer{} }

// startOver begins a new run, to which no peer has yet answered.
func (p *pledges) startOver(run uint64) {
	p.run, p.offer, p.redeemed = run, nil, false
	for seat := range p.peers {
		peer := &p.peers[seat]
		peer.answered, peer.waived, peer.deed = false, false, nil
	}
}

// inquire replaces the inquiry, if another is now called for.
func (p *pledges) inquire(now *standing) {
	next := p.wantedInquiry(now)
	next.ID = p.inquiry.ID
	if next != p.inquiry {
		next.ID++
		p.inquiry, p.unanswered = next, false
	}
}

func (p *pledges) wantedInquiry(now *standing) Inquiry {
	switch {
	case now.retired:
	case p.withdrawing:
		return Inquiry{Kind: Revoke, Pledge: *p.pledge}
	case !now.proven:
		if deed := p.returnedDeed(); deed != nil && now.needsProof && !p.informed() {
			return Inquiry{Kind: Redeem, Pledge: deed.Pledge}
		}
	case p.pledge.binds():
		if *p.pledge == now.saved && now.servesWith[p.pledge.Holder] {
			return Inquiry{Kind: Notarize, Pledge: *p.pledge, Task: now.task}
		}
	default: // the notaries are tried first, so that no seat binds itself to those that can't free it
		for _, seat := range p.self.Peers() {
			if p.peers[seat].invites && p.isAbsent(Seats-p.self-seat) && now.servesWith[seat] {
				return Inquiry{Kind: Notarize, Pledge: Pledge{Holder: seat, Notaries: p.notaries}, Task: now.task}
			}
		}
	}
	return Inquiry{}
}

func (p *pledges) isAbsent(seat Seat) bool {
	return p.peers[seat].absence >= pledgeTicks+int(p.run%pledgeSpread)
}

// takeAnswer takes the notaries' answer to the current inquiry, and says whether that has redeemed a pledge.
func (p *pledges) takeAnswer(nonces Nonces, incarnations [Seats]uint32) (redeems bool) {
	if p.inquiry.Kind == Redeem {
		nonces = p.returnedDeed().unchanged(nonces)
	}
	p.unanswered = filled(nonces[:]) < p.inquiry.Quorum()
	switch pledge := p.inquiry.Pledge; {
	case p.unanswered:
	case p.inquiry.Kind == Revoke:
		p.release()
	case p.inquiry.Kind == Redeem:
		*p.pledge, p.redeemed = pledge, true
		return true
	case pledge.binds():
		p.offer = &Deed{Pledge: pledge, Nonces: nonces}
	default:
		pledge.ID, pledge.Incarnation = p.run+p.inquiry.ID, incarnations[pledge.Holder]
		*p.pledge = pledge
	}
	return false
}

// withdraw asks the holder and the notaries at once. Either can free the seat.
func (p *pledges) withdraw() { p.withdrawing, p.offer = true, nil }

func (p *pledges) release() {
	*p.pledge = Pledge{ID: p.pledge.ID}
	p.withdrawing, p.redeemed = false, false
}

// noteWaiver looks for a peer's word that it has no deed of this seat's, and will take none that is on its way.
func (p *pledges) noteWaiver(message *Message) {
	peer := &p.peers[message.From]
	if !peer.answered || peer.shown != nil || message.Echo[p.self].Sequence <= p.offered {
		return
	}
	peer.waived = true
	if p.withdrawing {
		p.release()
	}
}

// informed says that both peers have spoken since this seat started, so that the machine's
// highest covers any epoch in which it voted before, and that neither has a deed
// which it may have forgotten. A redeemed pledge does as well.
func (p *pledges) informed() bool {
	peers := p.self.Peers()
	return p.peers[peers[0]].waived && p.peers[peers[1]].waived || p.redeemed
}

// returnedDeed is the one that a peer has shown to this run, if any.
func (p *pledges) returnedDeed() *Deed {
	for _, seat := range p.self.Peers() {
		if peer := &p.peers[seat]; peer.shown != nil && peer.answered {
			return peer.shown
		}
	}
	return nil
}

// isHeld says that the holder shows the deed that this seat offers, and that the notaries still answer.
func (p *pledges) isHeld() bool {
	deed := p.peers[p.pledge.Holder].shown
	return p.inquiry.Kind == Notarize && !p.unanswered && p.offer != nil && deed != nil && *deed == *p.offer
}

func (p *pledges) isRedeeming() bool { return p.inquiry.Kind == Redeem && !p.unanswered }

// awaitsNotaries says that only a pledge keeps this seat from a peer, and that neither holder nor notaries have answered.
func (p *pledges) awaitsNotaries() bool { return p.withdrawing && p.unanswered }
