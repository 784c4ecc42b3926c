package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"zoneproof/internal/wal"
)

const promoteFile = dataDir + "/promote"

// ErrNeedsRestart is Promote's refusal of a standby for which NeedsRestart holds.
var ErrNeedsRestart = errors.New("PostgreSQL was cut off in a change of timeline; restart it")

// Promote makes this standby the primary of an epoch, on the timeline of that
// number, and returns its history once it accepts writes. at is the instance's
// Position, and no primary may be relayed to it. It first replays its backlog.
//
// After an error, restart PostgreSQL. If it forked before at all the same, the data
// has been set aside: it would outrank seats that hold more.
func (s *Server) Promote(ctx context.Context, epoch wal.Epoch, at wal.Position) (wal.History, error) {
	history, err := s.promote(ctx, epoch, at)
	if err != nil {
		return nil, fmt.Errorf("promote to epoch %d: %w", epoch, err)
	}
	s.monitor.close(ctx) // a primary has no use for it
	return history, nil
}

func (s *Server) promote(ctx context.Context, epoch wal.Epoch, at wal.Position) (wal.History, error) {
	if at.Epoch >= epoch {
		return nil, fmt.Errorf("the WAL is already in epoch %d", at.Epoch)
	}
	switch stale, err := s.instance.NeedsRestart(at); {
	case err != nil:
		return nil, err
	case stale:
		return nil, ErrNeedsRestart
	}
	if err := s.AwaitReplay(ctx, at.LSN); err != nil {
		return nil, err
	}
	if err := s.requireReplayable(ctx, at); err != nil {
		return nil, err
	}
	if err := s.leaveRecovery(ctx, at.Epoch, epoch); err != nil {
		s.Kill()
		return nil, err
	}
	return s.checkFork(epoch, at)
}

// requireReplayable checks the files of a standby that can't say how far it has replayed.
func (s *Server) requireReplayable(ctx context.Context, at wal.Position) error {
	if s.Accepting() {
		return s.AwaitReplay(ctx, at.LSN)
	}
	redo, err := s.Redo()
	if err == nil {
		err = wal.Dir(s.instance.WALDir()).Check(ctx, redo, at)
	}
	if err != nil {
		return fmt.Errorf("its WAL lacks %s: %w", at, err)
	}
	return nil
}

func (s *Server) checkFork(epoch wal.Epoch, at wal.Position) (wal.History, error) {
	history, err := wal.Dir(s.instance.WALDir()).History(epoch)
	if err == nil && (len(history) == 0 || history[len(history)-1].Before(at)) {
		s.Kill()
		return nil, errors.Join(fmt.Errorf("PostgreSQL's history %v lacks %s", history, at), s.instance.setAside(dataDir))
	}
	return history, err
}

// AwaitReplay waits until replay reaches lsn, or until a standby that refuses
// connections (see Instance.Position) has run out of WAL. Any sooner, it might
// not have chosen its timeline yet, and would take an empty history file's.
func (s *Server) AwaitReplay(ctx context.Context, lsn wal.LSN) error {
	// A walreceiver may start a moment before connections are accepted.
	const patience = 50 * time.Millisecond
	var exhausted time.Time
	return s.pollUnblocking(ctx, func() (bool, error) {
		if s.Accepting() {
			replayed, err := s.Replayed(ctx)
			return replayed >= lsn, err
		}
		if exhausted.IsZero() && slices.ContainsFunc(childrenOf(s.process.cmd.Process.Pid), isWalreceiver) {
			exhausted = time.Now()
		}
		return !exhausted.IsZero() && time.Since(exhausted) > patience, nil
	})
}

func isWalreceiver(pid int) bool { return isProgramWith(pid, ": walreceiver") }

func (s *Server) leaveRecovery(ctx context.Context, from, to wal.Epoch) error {
	// PostgreSQL takes the first number that has no history file.
	if err := s.instance.fillHistories(from+1, to); err != nil {
		return err
	}
	if err := errors.Join(s.instance.ws.WriteFile(promoteFile, ""), s.process.Signal(syscall.SIGUSR1)); err != nil {
		return err
	}
	return s.pollUnblocking(ctx, func() (bool, error) {
		if !s.Accepting() {
			return false, nil
		}
		row, err := s.monitor.row(ctx, "SELECT pg_catalog.pg_is_in_recovery()")
		return err == nil && string(row[0]) == "f", err
	})
}

// pollUnblocking waits for something that depends on replay.
func (s *Server) pollUnblocking(ctx context.Context, try func() (bool, error)) error {
	const interval = 25 * time.Millisecond
	unblocked := time.Now()
	return s.process.poll(ctx, func() (bool, error) {
		done, err := try()
		if !done && err == nil && time.Since(unblocked) > interval {
			err = s.UnblockReplay(ctx)
			unblocked = time.Now()
		}
		return done, err
	})
}
