package seat

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/config"
	"zoneproof/internal/election"
	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

// errNeedsCopy is joined to a task's error to make its result election.NeedsCopy.
var errNeedsCopy = errors.New("this copy cannot be brought up to date in place")

const (
	// failurePause keeps a fault that persists, such as a full disk, from
	// filling the log. A new task ends it early.
	failurePause = 500 * time.Millisecond
	// A standby that keeps exiting has data that PostgreSQL can't recover.
	maxEarlyExits = 3
)

// runTasks runs the machine's tasks, one at a time. It alone starts and stops
// PostgreSQL, so a task that has returned has left nothing behind that could
// still add to the WAL, except a promoted PostgreSQL, which Settle kills.
func (s *Seat) runTasks(ctx context.Context) {
	defer s.shutDown(ctx)
	defer s.releaseWAL()
	var last election.Task
	for {
		select {
		case <-s.taskWanted:
		case <-ctx.Done():
			return
		}
		s.mu.Lock()
		task := s.output.Task
		taskCtx, cancel := context.WithCancel(ctx)
		s.cancelTask = cancel
		s.mu.Unlock()
		if task != last {
			last = task
			s.runTask(taskCtx, task)
		}
		cancel()
	}
}

func (s *Seat) runTask(ctx context.Context, task election.Task) {
	var err error
	if task.Kind != election.Settle {
		s.log.Info("starting to "+task.Kind.String(), "epoch", task.Epoch, "leader", s.names[task.Leader])
		if s.hold != nil && s.hold.epoch != task.Epoch {
			s.releaseWAL()
		}
	}
	switch task.Kind {
	case election.Settle:
		err = s.settle(ctx, task)
	case election.Follow:
		err = s.follow(ctx, task)
	case election.Rewind:
		err = s.rewind(ctx, task)
	case election.Copy:
		err = s.copy(ctx, task)
	case election.Lead:
		err = s.lead(ctx, task)
	}
	if err != nil {
		s.releaseWAL()
	}
	if ctx.Err() != nil {
		return
	}
	if err != nil {
		s.log.Warn("stopped trying to "+task.Kind.String(), "epoch", task.Epoch, "err", err)
		s.noteSetback(task, err)
		if task.Kind == election.Settle {
			chans.Sleep(ctx, failurePause)
		}
	}
	result := election.Finished
	if errors.Is(err, errNeedsCopy) {
		result = election.NeedsCopy
	}
	s.step(func(m *election.Machine) { m.Ended(task, result) })
}

// noteSetback keeps, for the operator, a failure that may well recur.
func (s *Seat) noteSetback(task election.Task, err error) {
	if task.Kind == election.Copy || errors.Is(err, postgres.ErrExited) {
		s.change(func() { s.setback = err })
	}
}

// settle reads the position from the WAL's files, so a vote waits neither for
// replay nor for PostgreSQL to start. It then keeps a standby running.
func (s *Seat) settle(ctx context.Context, task election.Task) error {
	if s.run != nil && (s.run.promoted || s.run.ctx.Err() != nil) {
		s.killPostgres()
	}
	position, err := s.readPosition()
	if err != nil {
		return err
	}
	s.settledAt = position
	s.step(func(m *election.Machine) { m.Settled(task, position) })
	if position == (wal.Position{}) {
		<-ctx.Done()
		return nil
	}
	if err := s.revokeCharter(); err != nil {
		return err
	}
	if err := s.readyStandby(ctx, position); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return nil
	case <-s.run.ctx.Done():
		return s.postgresExit()
	}
}

// readPosition discards data that never was a copy of the shard: a founding that
// was not promoted, or a rewind that didn't finish, for which the floor answers.
func (s *Seat) readPosition() (wal.Position, error) {
	if !s.postgres.HasData() {
		return wal.Position{}, nil
	}
	position, err := s.postgres.Position()
	if errors.Is(err, postgres.ErrInconsistent) || (err == nil && position.Epoch == wal.FoundingEpoch) {
		s.killPostgres()
		return wal.Position{}, s.postgres.Discard()
	}
	return position, err
}

// revokeCharter sees to it that a disk that has held data never founds a shard.
func (s *Seat) revokeCharter() error {
	if err := os.Remove(config.CharterPath(s.process.Data)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
