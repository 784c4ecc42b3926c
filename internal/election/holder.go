package election

import "slices"

// Deed is a pledge with the nonces that its notaries had for it. Only the holder's process keeps it.
type Deed struct {
	Pledge Pledge
	Nonces Nonces
}

// unchanged leaves out the nonces that differ from the deed's.
func (d *Deed) unchanged(nonces Nonces) Nonces {
	for i := range nonces {
		if nonces[i] != d.Nonces[i] {
			nonces[i] = 0
		}
	}
	return nonces
}

// Pledges is rule 27's part of a Message. It is zero while the shard is whole, and from release 0.2.0.
type Pledges struct {
	// Invites says that the seat misses a peer, and would hold the other's deed.
	Invites bool  `cbor:",omitempty"`
	Offer   *Deed `cbor:",omitempty"`
	// Keep names the peers that should keep any deed that they have of this seat's.
	Keep [Seats]bool `cbor:",omitzero"`
	// Holds are the peers' deeds.
	Holds [Seats]*Deed `cbor:",omitzero"`
	// RedeemedBy names the holder with which this seat is a quorum, although it is not yet proven.
	RedeemedBy [Seats]bool `cbor:",omitzero"`
}

// same ignores what can wait for the next heartbeat.
func (p *Pledges) same(other *Pledges) bool {
	return p.Offer == other.Offer && p.Keep == other.Keep &&
		slices.EqualFunc(p.Holds[:], other.Holds[:], func(a, b *Deed) bool { return (a == nil) == (b == nil) })
}

// hold takes, keeps or drops a peer's deed. An offer counts only if it was sent after
// the last message that had none, so that a late one can't undo a waiver.
func (p *pledges) hold(message *Message, mayHold bool) {
	peer := &p.peers[message.From]
	if !message.Pledges.Keep[p.self] {
		peer.deed = nil
	}
	offer := message.Pledges.Offer
	if offer == nil || offer.Pledge.Holder != p.self {
		peer.unoffered = p.sent
		return
	}
	if mayHold && peer.answered && message.Echo[p.self].Sequence > peer.unoffered {
		peer.deed = offer
	}
}

// view is for the seat's next message. One that is unproven, and has not heard both peers, may have forgotten a deed.
func (p *pledges) view(proven, heardBoth bool) Pledges {
	view := Pledges{Offer: p.offer}
	for _, seat := range p.self.Peers() {
		view.Invites = view.Invites || proven && p.isAbsent(seat)
		view.Keep[seat], view.Holds[seat] = !proven && !heardBoth, p.peers[seat].deed
		if p.pledge.binds() && p.pledge.Holder == seat {
			view.Keep[seat] = !p.withdrawing
		}
		view.RedeemedBy[seat] = p.redeemed && p.pledge.Holder == seat
	}
	return view
}

// arePair says that two seats hold every acknowledged write between them: both are proven, or one is the other's proven holder.
func arePair(a, b *Message) bool {
	counts := func(seat, other *Message) bool { return seat.is(Proven) || seat.Pledges.RedeemedBy[other.From] }
	return counts(a, b) && counts(b, a) && (a.is(Proven) || b.is(Proven))
}
