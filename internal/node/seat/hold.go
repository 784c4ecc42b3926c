package seat

import (
	"context"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/election"
	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

// A standby asks for WAL only once it has replayed all that it has. After a copy, a
// rewind or a crash, a busy primary may write more than wal_keep_size meanwhile. So a
// seat has the leader hold WAL from before such work until it is fresh.

// hold outlasts the task that took it.
type hold struct {
	epoch   wal.Epoch
	release func()
}

// holdWAL makes sure of a hold on the task's leader. Without one the task may still succeed.
func (s *Seat) holdWAL(ctx context.Context, task election.Task) {
	if s.hold != nil {
		return
	}
	held, err := postgres.HoldWAL(ctx, s.source(task))
	if err != nil {
		s.log.Info("the primary holds no WAL for this seat", "err", err)
		return
	}
	holding, release := context.WithCancel(context.WithoutCancel(ctx))
	released := make(chan struct{})
	s.hold = &hold{task.Epoch, func() { release(); <-released }}
	go func() {
		defer close(released)
		defer held.Release()
		for chans.Sleep(holding, time.Second) {
			if held.Advance(holding, s.reachedIn(task.Epoch)) != nil {
				return
			}
		}
	}()
}

// reachedIn is how much of an epoch's WAL this seat has, or zero.
func (s *Seat) reachedIn(epoch wal.Epoch) wal.LSN {
	if reached := s.postgres.Copied().Max(s.Report().Position); reached.Epoch == epoch {
		return reached.LSN
	}
	return 0
}

// releaseWAL ends the hold, if there is one.
func (s *Seat) releaseWAL() {
	if s.hold != nil {
		s.hold.release()
		s.hold = nil
	}
}
