package seat

import (
	"context"
	"errors"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/election"
)

// A seat that acknowledges writes must soon be able to continue the change stream, whatever transactions are open (rule 15).

var errNoSlot = errors.New("PostgreSQL must stop to take the primary's slot of the change stream")

// holdsStream says that the disk has a change log, and a slot that reaches back to it.
func (s *Seat) holdsStream() bool {
	logged, _ := s.Logged()
	confirmed := s.postgres.SavedSlot().Confirmed()
	return confirmed != 0 && confirmed <= logged.LSN
}

// mayBorrowSlot says that the seat has none, and that the shard can do without the seat for a moment.
func (s *Seat) mayBorrowSlot(task election.Task) bool {
	// The primary's may be unsound too, and each try restarts PostgreSQL.
	const pause = 30 * time.Second
	s.mu.Lock()
	streamless := s.machine.Advisor().Fitness().Streamless
	s.mu.Unlock()
	return streamless && time.Since(s.borrowed) > pause && s.postgres.SavedSlot().Confirmed() == 0 && s.isFresh(election.Seats-s.self-task.Leader, task)
}

// borrowSlot reports whether the replica has a loan of its leader's, which it can take now.
func (s *Seat) borrowSlot(ctx context.Context, task election.Task, r *replica) bool {
	const patience = 5 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	loan, err := s.source(task).Borrow(ctx)
	if err != nil {
		s.log.Debug("cannot take the primary's slot", "err", err)
		return false
	}
	if r.Await(ctx, loan.Confirmed()) != nil || !s.mayBorrowSlot(task) {
		loan.Close(ctx)
		return false
	}
	r.loan, s.borrowed = loan, time.Now()
	return true
}

// takeSlot follows a Follow task that has ended for it. It gives up once the shard needs this seat, since the slot's WAL may take minutes.
func (s *Seat) takeSlot(ctx context.Context, task election.Task, r *replica) error {
	s.runner.StopStandby(ctx)
	ctx, cancel := context.WithCancel(ctx)
	watched := make(chan struct{})
	go func() {
		defer close(watched)
		for chans.Sleep(ctx, election.TickInterval) {
			if !s.isFresh(election.Seats-s.self-task.Leader, task) {
				cancel()
			}
		}
	}()
	err := s.postgres.TakeSlot(ctx, r.loan, r.Replayed())
	cancel()
	if <-watched; err == nil {
		s.log.Info("took the primary's slot of the change stream")
	}
	return err
}
