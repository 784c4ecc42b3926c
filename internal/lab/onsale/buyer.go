package onsale

import (
	"context"
	"math/rand/v2"
	"time"

	"zoneproof/internal/chans"
)

// The mean pause before a retry doubles from firstPause to longestPause.
const (
	firstPause   = 2 * time.Millisecond
	longestPause = time.Second
)

// buyer carries one request from its arrival to its final outcome.
type buyer struct {
	*arrival
	seller *seller
	event  *event
	router *router // of an expert's latest attempt
	token  string  // what a checkout was given, or what a read-back presents
	offer  int64   // the seat that a checkout wants, as a count of the event's offers
}

// serve runs a request, and after a checkout reads the order back on another connection.
func (s *seller) serve(ctx context.Context, a *arrival) {
	s.waiting.Add(1)
	defer s.waiting.Add(-1)
	b := &buyer{arrival: a, seller: s, event: &s.events[a.rank]}
	if a.Kind == BuySeat {
		b.offer = b.event.offer(a.behind)
	}
	b.pursue(ctx)
	if done := a.last(); s.cfg.Workload.IsSale() && a.Kind.isCheckout() && done.Outcome.served() {
		// Only a token makes a replica safe to ask. Stock PostgreSQL has none, and a session's token
		// doesn't cover a write that it learned of from a duplicate key.
		replica := s.sale.Zoneproof && done.Outcome == OK
		kind := ReadOrder
		if a.looksUp {
			kind = FindOrders
		}
		a.Request = Request{Kind: kind, Event: a.Event, Order: a.Order, Replica: replica, Due: done.Return}
		b.pursue(ctx)
	}
}

// pursue makes attempts until one serves the buyer, or patience ends, and records them. Every
// failure is safe to retry, since all the attempts of a checkout insert the same key.
func (b *buyer) pursue(ctx context.Context) {
	defer b.seller.log(b.arrival)
	for pause := firstPause; ; {
		a := b.attempt()
		if a.Outcome.served() || a.Return-b.Due > b.seller.cfg.Patience {
			return
		}
		if a.Outcome == Taken {
			b.offer = b.event.offer(0)
			continue
		}
		if !chans.Sleep(ctx, pause/2+rand.N(pause)) {
			return
		}
		pause = min(2*pause, longestPause)
	}
}

func (b *buyer) attempt() *Attempt {
	b.Attempts = append(b.Attempts, Attempt{Call: b.seller.now()})
	a := b.last()
	router, err := b.seller.client.lend(b, func(c *conn) error {
		a.Call = b.seller.now()
		return b.run(c, a)
	})
	a.Router = router
	// A run of attempts that found no router is recorded as one, or an outage would fill the memory.
	if n := len(b.Attempts); router == noRouter && n > 1 && b.Attempts[n-2].Router == noRouter {
		b.Attempts = b.Attempts[:n-1]
		a = b.last()
	}
	a.end(b.seller.now(), err)
	return a
}

// end completes an attempt. One that is not in doubt by now has failed for certain.
func (a *Attempt) end(now time.Duration, err error) {
	a.Return = now
	if err == nil {
		return
	}
	f := asFailure(err)
	a.Code, a.Message = f.code, f.message
	if a.Outcome != Unknown {
		a.Outcome = Failed
	}
}
