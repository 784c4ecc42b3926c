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

// NeedsRestart reports whether this standby has heard of an epoch of which it
// has replayed no record. It then aims for that timeline until it restarts: it
// can't follow another, and promoting it could lose WAL. Its Position is right.
//
// Ask once it has replayed all it has, with no primary relayed to it.
func (s *Server) NeedsRestart(ctx context.Context) (bool, error) {
	replayed, err := s.epoch(ctx)
	if err != nil {
		return false, err
	}
	return s.instance.knowsEpochAfter(replayed)
}

// Promote makes this standby the primary of an epoch, on the timeline of that
// number, and returns its history once it accepts writes. All local WAL must be
// replayed, and no primary relayed to it. After an error, restart PostgreSQL.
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
	if err := s.Ready(ctx); err != nil {
		return err
	}
	if standby, err := s.inRecovery(ctx); err != nil || !standby {
		return errors.Join(errors.New("found no standby to promote"), err)
	}
	replayed, err := s.epoch(ctx)
	if err != nil {
		return err
	}
	if replayed >= epoch {
		return fmt.Errorf("the WAL is already in epoch %d", replayed)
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
	row, err := s.monitor.row(ctx, "SELECT pg_catalog.pg_is_in_recovery()")
	return err == nil && string(row[0]) == "t", err
}
