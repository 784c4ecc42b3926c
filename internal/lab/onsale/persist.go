package onsale

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"zoneproof/internal/chans"
)

// persist runs job(0) to job(count-1), which must be safe to repeat, on connections of their own.
// It rides out failovers, trying each router in turn, for up to RecoveryWait a job.
func (s *seller) persist(ctx context.Context, count int, job func(*conn, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var started atomic.Int64
	for turn := range min(count, parallelSetup, max(1, s.cfg.Connections)) {
		group.Go(func() error {
			w := s.newWorker(s.share.nth(turn))
			defer w.hangUp()
			for i := int(started.Add(1)) - 1; i < count; i = int(started.Add(1)) - 1 {
				if err := w.insist(ctx, func(c *conn) error { return job(c, i) }); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// worker is one connection of persist.
type worker struct {
	seller *seller
	turn   int
	conn   *conn
}

func (s *seller) newWorker(turn int) *worker {
	return &worker{seller: s, turn: s.healthy[turn%len(s.healthy)]}
}

func (w *worker) insist(ctx context.Context, job func(*conn) error) error {
	for start := time.Now(); ; w.turn++ {
		err := w.try(ctx, job)
		if err == nil {
			return nil
		}
		w.hangUp()
		if code := asFailure(err).code; code != codeUnanswered && !transient(code, false) {
			return err
		}
		if wait := w.seller.cfg.RecoveryWait; time.Since(start) > wait {
			return fmt.Errorf("the database did not come back in %s: %w", wait, err)
		}
		if !chans.Sleep(ctx, healthInterval) {
			return context.Cause(ctx)
		}
	}
}

func (w *worker) try(ctx context.Context, job func(*conn) error) (err error) {
	if w.conn == nil {
		routers := w.seller.writers
		if w.conn, err = dial(ctx, routers[w.turn%len(routers)].config); err != nil {
			return err
		}
	}
	return job(w.conn)
}

func (w *worker) hangUp() {
	if w.conn != nil {
		w.conn.close()
		w.conn = nil
	}
}
