package postgres

import (
	"context"
	"errors"
	"fmt"
	"time"

	"zoneproof/internal/wal"
)

// ErrInconsistent says that rewound or copied data still needs WAL from the
// primary that it came from. Until then it has no position and can't be promoted.
var ErrInconsistent = errors.New("the data is not consistent yet; it needs WAL from the primary")

// SettledPosition is Position for a settled standby, one whose walreceiver has
// connected and is being held, but it doesn't need Ready.
//
// A standby that starts while its WAL shows an open transaction with over 64
// subtransactions refuses connections until a primary ends that transaction.
// If all seats waited for Ready, a client could so prevent every election.
func (s *Server) SettledPosition(ctx context.Context) (wal.Position, error) {
	// Before it has a status, a postmaster would drop a request to promote.
	if err := s.process.poll(ctx, func() (bool, error) { return s.pidFileLine(statusLine) != "", nil }); err != nil {
		return wal.Position{}, err
	}
	// Ready trails the walreceiver's connection by a moment, and asking is far
	// cheaper than reading the WAL.
	brief, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
	defer cancel()
	switch err := s.Ready(brief); {
	case err == nil:
		return s.Position(ctx)
	case ctx.Err() != nil || errors.Is(err, ErrExited):
		return wal.Position{}, err
	}
	position, err := s.instance.positionOnDisk()
	if err != nil {
		return wal.Position{}, fmt.Errorf("read the position from disk: %w", err)
	}
	return position, nil
}

func (i *Instance) positionOnDisk() (wal.Position, error) {
	control, err := i.readControl()
	if err != nil {
		return wal.Position{}, err
	}
	if control.inBackup || i.exists(dataDir+"/backup_label") {
		return wal.Position{}, ErrInconsistent
	}
	start, err := i.lastFork(control.checkpoint.Epoch)
	if err != nil {
		return wal.Position{}, err
	}
	end, err := i.endOfWAL(start.Max(control.checkpoint))
	if err == nil && end.Before(control.minRecovery) {
		return wal.Position{}, ErrInconsistent
	}
	return end, err
}

// NeedsRestart reports whether this settled standby has heard of an epoch of
// which it holds no record. It then aims for that timeline until it restarts:
// it can't follow another, and promoting it could lose WAL. Its position is right.
func (s *Server) NeedsRestart(ctx context.Context) (bool, error) {
	position, err := s.SettledPosition(ctx)
	if err != nil {
		return false, err
	}
	return s.instance.knowsEpochAfter(position.Epoch)
}
