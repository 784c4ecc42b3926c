package seat

import (
	"zoneproof/internal/chans"
	"zoneproof/internal/election"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/seat/vouch"
	"zoneproof/internal/wire"
)

// CheckLog implements duty.Seat.
func (s *Seat) CheckLog(seen wire.Sighting) (own wire.Sighting, holds bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.primary
	if p == nil || !p.established {
		return own, false
	}
	log := vouch.Log{End: wire.Sighting{Term: p.term, Durable: p.Durable()}, History: p.history, Terms: &s.heartbeats.terms, Inherited: s.inherited}
	if log.Lacks(seen) {
		if p.due == 0 {
			go refuteUnlessDeposed(s, p, seen)
		}
		p.due = max(p.due, election.VouchID(seen.Vouch)+1)
		s.publish()
	}
	return log.End, p.due == 0
}

// refuteUnlessDeposed needs a round of the gate that began after the sighting came, which a deposed primary never passes.
func refuteUnlessDeposed(s *Seat, p *primary, lacked wire.Sighting) {
	for {
		if _, err := duty.Wait(p.serving, p); err == nil {
			break
		}
		if !chans.Sleep(p.serving, election.TickInterval) {
			return
		}
	}
	s.log.Error("the shard stops until a vouch, since it lacks WAL that a router has seen in two zones",
		"epoch", p.epoch, "seen_epoch", lacked.Epoch, "seen_position", lacked.Durable)
	s.change(func() { s.machine.Refute(p.due) })
}
