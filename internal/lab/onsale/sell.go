package onsale

import (
	"context"
	"slices"
	"sync"
	"time"
)

// maxWaiting bounds the requests in progress. Past it they are shed, and recorded as such.
const maxWaiting = 250_000

// sell runs the arrivals, and waits for every request.
func (s *seller) sell(ctx context.Context, start time.Time) *History {
	s.sale.HottestShard = s.events[0].shard
	s.sale.Start = start
	if s.cfg.Started != nil {
		s.cfg.Started(s.sale)
	}
	var buyers, reporter sync.WaitGroup
	selling, end := context.WithCancel(ctx)
	reporter.Go(func() { s.reportProgress(selling) })
	if s.cfg.Clients > 0 {
		s.closedLoop(ctx, &buyers)
	} else {
		s.openLoop(ctx, &buyers)
	}
	elapsed := min(s.now(), s.cfg.Duration)
	buyers.Wait()
	end()
	reporter.Wait()

	history := &History{Sale: s.sale, Requests: slices.Concat(s.requests...)}
	history.Sale.Duration, s.requests = elapsed, nil
	for _, r := range s.routers {
		history.Outages = append(history.Outages, r.outagesSince(s.sale.Start)...)
	}
	return history
}

// openLoop starts each request when it is due, whatever became of the others.
func (s *seller) openLoop(ctx context.Context, buyers *sync.WaitGroup) {
	room := make(limiter, maxWaiting)
	timer := time.NewTimer(0)
	defer timer.Stop()
	schedule := newSchedule(s.sale, s.share)
	for a := schedule.next(); s.await(ctx, timer, a.Due); a = schedule.next() {
		if !s.admit(a) {
			continue
		}
		select {
		case room <- struct{}{}:
			buyers.Go(func() {
				defer room.release()
				s.serve(ctx, a)
			})
		default:
			a.Attempts = []Attempt{{Router: noRouter, Call: a.Due}}
			a.last().end(s.now(), errShed)
			s.log(a)
		}
	}
}

// closedLoop has each client start a request when its last one ends.
func (s *seller) closedLoop(ctx context.Context, buyers *sync.WaitGroup) {
	open, end := context.WithCancel(ctx)
	defer end()
	var mu sync.Mutex
	schedule := newSchedule(s.sale, s.share)
	for range s.share.part(s.cfg.Clients) {
		buyers.Go(func() {
			for open.Err() == nil {
				mu.Lock()
				a := schedule.next()
				mu.Unlock()
				if a.Due = s.now(); s.admit(a) {
					s.serve(ctx, a)
				}
			}
		})
	}
	timer := time.NewTimer(0)
	defer timer.Stop()
	s.await(ctx, timer, s.cfg.Duration)
}

// admit names an arrival's event, and reports whether that is on sale yet.
func (s *seller) admit(a *arrival) bool {
	a.Event = s.events[a.rank].id
	return a.rank > 0 || a.Due >= s.cfg.HottestOpens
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
