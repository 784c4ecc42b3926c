package serve

import "zoneproof/internal/wire"

// place takes the part that a router's stream has prepared out of the order of commits, or puts it back for good.
// It needs no gate, since a later primary has every prepared part in its order.
func (p *peer) place(aside *wire.Aside) wire.Answer {
	now, _ := p.server.config.Seat.Current()
	order, ps := p.server.orders.loaded(now), &p.server.prepared
	ps.mu.Lock()
	defer ps.mu.Unlock()
	held, ok := ps.of(p, aside.Stream)
	switch {
	case !ok || order == nil:
		return wire.Answer{Unavailable: true}
	case aside.Back:
		held.back = true
		ps.held[held.gid] = held
		return wire.Answer{Stamp: order.Prepared(held.gid)}
	case !held.back: // calls can pass each other
		order.SetAside(held.gid)
	}
	return wire.Answer{}
}
