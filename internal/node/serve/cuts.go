package serve

import (
	"context"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/wire"
)

// maxCouriers is how many routers are offered an errand. The quickest runs it, so no node needs to know which is near.
const maxCouriers = 3

// offerErrand follows the arrival of a request that may wait for a courier. Its statement's first shard asks for one.
func (j arrival) offerErrand() {
	s := j.server
	if j.Cut == nil || j.Cut.Errand == nil || len(j.Cut.Errand.Shards) == 0 || j.Cut.Errand.Shards[0] != s.config.Shard {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	left := maxCouriers
	for p := range s.peers {
		if left > 0 && p != j.peer && chans.Closed(p.ready) {
			p.conn.Send(wire.KindErrand, j.Cut.Errand)
			left--
		}
	}
}

// answerCut answers the calls of a cut that name no stream (rule 20).
func (s *Server) answerCut(ctx context.Context, call *wire.Call) wire.Answer {
	now, _ := s.config.Seat.Current()
	order := s.orders.Of(now.Primary)
	switch {
	case order == nil:
		return wire.Answer{Unavailable: true}
	case call.RunErrand != nil:
		return order.RunErrand(ctx, call.RunErrand)
	}
	held := order.EndKept(call.EndKeptHold)
	durable, err := duty.Wait(ctx, now.Primary)
	return wire.Answer{HeldReplies: held, Durable: durable, Unavailable: err != nil}
}
