package seat

import (
	"context"
	"errors"
	"net"
	"sync"

	"zoneproof/internal/election"
	"zoneproof/internal/link"
	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

// rewind works in place, so the machine asks for it only under rule 9. The data
// is consistent only once it has taken some more WAL.
func (s *Seat) rewind(ctx context.Context, task election.Task) error {
	stopping, cancel := context.WithTimeout(ctx, shutdownPatience)
	defer cancel()
	_ = s.stopPostgres(stopping) // Rewind recovers data that wasn't stopped cleanly
	if err := s.postgres.Rewind(ctx, s.source(task)); err != nil {
		return errors.Join(err, errNeedsCopy)
	}
	if err := s.startPostgres(ctx); err != nil {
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
	if err := s.postgres.Copy(ctx, s.source(task)); err != nil {
		return err
	}
	s.killPostgres()
	return s.postgres.Adopt()
}

func (s *Seat) source(task election.Task) postgres.Source {
	return func(ctx context.Context) (net.Conn, error) { return s.dialLeader(ctx, task, link.Tunnel) }
}
