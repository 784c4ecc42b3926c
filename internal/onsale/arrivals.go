package onsale

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// Of six requests, five arrive: a checkout and four reads. The sixth reads the order back.
	arrivalsPerCheckout = 5
	requestsPerCheckout = 6
	// skew is the Zipf exponent. Of 200 events, the hottest three draw 21%, 10% and 6% of requests.
	skew = 1.1
	// One buyer of a seat in rivalOdds first tries one of the last rivalReach that others were offered.
	rivalOdds  = 10
	rivalReach = 8
	// maxWaiting bounds the requests in progress. Past it they are shed, and recorded as such.
	maxWaiting = 250_000
)

// arrival is a request before it starts.
type arrival struct {
	Request
	rank int    // of the event, by demand
	turn uint32 // chooses the router
	// behind is how many offers back a rival's first choice of seat lies, or 0 for a fresh seat.
	behind int64
}

// schedule draws Poisson arrivals from a seed. Nothing that the database does can change it.
type schedule struct {
	random    *rand.Rand
	demand    *rand.Zipf
	meanGap   float64 // in nanoseconds
	due       float64
	lastOrder int64
}

func newSchedule(sale Sale) *schedule {
	random := rand.New(rand.NewPCG(sale.Seed, 0))
	return &schedule{
		random:  random,
		demand:  rand.NewZipf(random, skew, 1, uint64(sale.Events-1)),
		meanGap: float64(time.Second) * requestsPerCheckout / arrivalsPerCheckout / float64(sale.Rate),
	}
}

func (s *schedule) next() *arrival {
	s.due += s.random.ExpFloat64() * s.meanGap
	a := &arrival{rank: int(s.demand.Uint64()), turn: s.random.Uint32()}
	a.Due = time.Duration(s.due)
	if s.random.IntN(arrivalsPerCheckout) > 0 {
		a.Kind, a.Replica = s.either(ReadSeats, ReadCounter), s.random.IntN(2) == 0
		return a
	}
	s.lastOrder++
	a.Kind, a.Order = s.either(BuySeat, BuyAdmission), s.lastOrder
	if a.Kind == BuySeat && s.random.IntN(rivalOdds) == 0 {
		a.behind = 1 + s.random.Int64N(rivalReach)
	}
	return a
}

func (s *schedule) either(a, b Kind) Kind { return [...]Kind{a, b}[s.random.IntN(2)] }

// sell starts each request when it is due, whatever became of the others, and waits for them all.
func (s *seller) sell(ctx context.Context) *History {
	s.sale.HottestShard = s.events[0].shard
	s.sale.Start = time.Now()
	if s.cfg.Started != nil {
		s.cfg.Started(s.sale)
	}
	var buyers sync.WaitGroup
	room := make(limiter, maxWaiting)
	timer := time.NewTimer(0)
	defer timer.Stop()
	schedule := newSchedule(s.sale)
	for a := schedule.next(); s.await(ctx, timer, a.Due); a = schedule.next() {
		a.Event = s.events[a.rank].id
		select {
		case room <- struct{}{}:
			buyers.Go(func() {
				defer room.release()
				s.serve(ctx, a)
			})
		default:
			a.Attempts = []Attempt{{Router: noRouter, Call: a.Due}}
			a.last().end(s.now(), errShed)
			s.log(&a.Request)
		}
	}
	elapsed := min(s.now(), s.cfg.Duration)
	buyers.Wait()

	history := &History{Sale: s.sale, Requests: slices.Concat(s.requests...)}
	history.Sale.Duration, s.requests = elapsed, nil
	for _, r := range s.routers {
		history.Outages = append(history.Outages, r.outagesSince(s.sale.Start)...)
	}
	return history
}

// await waits until an arrival is due, and reports whether the sale is still on then.
func (s *seller) await(ctx context.Context, timer *time.Timer, due time.Duration) bool {
	timer.Reset(min(due, s.cfg.Duration) - s.now())
	select {
	case <-timer.C:
		return due < s.cfg.Duration
	case <-s.cfg.Stop:
	case <-ctx.Done():
	}
	return false
}
