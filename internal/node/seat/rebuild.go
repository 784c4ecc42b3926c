package seat

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/election"
	"zoneproof/internal/link"
	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

// rewind works in place, so the machine asks for it only under rule 9. The data
// is consistent only once it has taken some more WAL.
func (s *Seat) rewind(ctx context.Context, task election.Task) error {
	if err := s.awaitRoom(ctx); err != nil {
		return err
	}
	s.holdWAL(ctx, task)
	s.stopStandby(ctx)
	if err := s.postgres.Rewind(ctx, s.source(task)); err != nil {
		return errors.Join(err, errNeedsCopy)
	}
	if err := s.startPostgres(ctx, s.postgres.Start); err != nil {
		return errors.Join(err, errNeedsCopy)
	}
	running := s.run
	relaying, consistent := running.within(ctx)
	var waiting sync.WaitGroup
	var unready error
	waiting.Go(func() {
		unready = running.Ready(relaying)
		consistent(nil)
	})
	err := s.takeWAL(relaying, task, 0, func(wal.LSN) bool { return false }, func(wal.LSN) {})
	consistent(nil)
	if waiting.Wait(); unready != nil {
		s.killPostgres()
		return errors.Join(unready, err, errNeedsCopy)
	}
	return nil
}

// copy keeps the old data until the new is whole and durable. The new copy holds
// a checkpoint of the leader's epoch, so the position never falls.
func (s *Seat) copy(ctx context.Context, task election.Task) error {
	if !chans.Sleep(ctx, s.countCopy()) {
		return ctx.Err()
	}
	if err := s.awaitRoom(ctx); err != nil {
		return err
	}
	s.holdWAL(ctx, task)
	// A damaged seat leads only if no other can. One bad page is then better than no replica.
	take, damaged := s.postgres.Copy, s.isDamaged(task.Leader)
	if damaged {
		take = s.postgres.CopyDamaged
	}
	if err := take(ctx, s.source(task)); err != nil {
		if errors.Is(err, postgres.ErrDamagedSource) {
			s.change(func() { s.conditions.own.DamageIn = task.Epoch })
		}
		return err
	}
	s.killPostgres()
	if err := s.postgres.Adopt(); err != nil {
		return err
	}
	s.setDamaged(damaged)
	return nil
}

// countCopy returns the pause before a copy. Each costs the primary a checkpoint and
// a read of all its data, so those that don't put the seat on duty grow rarer.
func (s *Seat) countCopy() time.Duration {
	const longest = 30 * time.Second
	s.mu.Lock()
	defer s.mu.Unlock()
	s.copies++
	return min(time.Duration(s.copies-1)*time.Duration(s.copies-1)*time.Second/2, longest)
}

func (s *Seat) source(task election.Task) postgres.Source {
	return func(ctx context.Context) (net.Conn, error) { return s.dialLeader(ctx, task, link.Tunnel) }
}
