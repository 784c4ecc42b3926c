package postgres

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"zoneproof/internal/wal"
)

const promoteFile = dataDir + "/promote"

// ErrNeedsRestart is Promote's refusal of a server for which NeedsRestart holds.
var ErrNeedsRestart = errors.New("PostgreSQL was cut off in a change of timeline; restart it")

// Promote makes this standby the primary of an epoch, on the timeline of that
// number, and returns its history once it accepts writes. It must be settled,
// or at least Ready and cut off. After an error, restart PostgreSQL.
func (s *Server) Promote(ctx context.Context, epoch wal.Epoch) (wal.History, error) {
	err := s.requestPromotion(ctx, epoch)
	if err == nil {
		err = s.awaitPromotion(ctx, epoch)
	}
	if err != nil {
		return nil, fmt.Errorf("promote to epoch %d: %w", epoch, err)
	}
	return s.instance.history(epoch)
}

func (s *Server) requestPromotion(ctx context.Context, epoch wal.Epoch) error {
	position, err := s.SettledPosition(ctx)
	if err != nil {
		return err
	}
	replayed := position.Epoch
	if replayed >= epoch {
		return fmt.Errorf("the WAL is already in epoch %d", replayed)
	}
	if standby, err := s.inRecovery(ctx); err != nil || !standby {
		return errors.Join(errors.New("found no standby to promote"), err)
	}
	switch stale, err := s.instance.knowsEpochAfter(replayed); {
	case err != nil:
		return err
	case stale:
		return ErrNeedsRestart
	}
	// PostgreSQL takes the first number that has no history file.
	if err := s.instance.fillHistories(replayed+1, epoch); err != nil {
		return err
	}
	if err := s.instance.ws.WriteFile(promoteFile, ""); err != nil {
		return err
	}
	return s.process.Signal(syscall.SIGUSR1)
}

func (s *Server) awaitPromotion(ctx context.Context, epoch wal.Epoch) error {
	const patience = 25 * time.Millisecond
	unblockAt := time.Now().Add(patience)
	err := s.process.poll(ctx, func() (bool, error) {
		standby, err := s.inRecovery(ctx)
		if err == nil && standby && time.Now().After(unblockAt) {
			unblockAt, err = time.Now().Add(patience), s.UnblockReplay(ctx)
		}
		return !standby, err
	})
	if err != nil {
		return err
	}
	timeline, err := s.epoch(ctx)
	if err == nil && timeline != epoch {
		s.Kill()
		return fmt.Errorf("PostgreSQL chose timeline %d", timeline)
	}
	return err
}

func (s *Server) inRecovery(ctx context.Context) (bool, error) {
	if !s.accepting() {
		return true, nil
	}
	row, err := s.monitor.row(ctx, "SELECT pg_catalog.pg_is_in_recovery()")
	return err == nil && string(row[0]) == "t", err
}
