package seat

import (
	"context"
	"slices"
	"time"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

// Vouch implements duty.Seat.
func (s *Seat) Vouch(ctx context.Context) (err error) {
	var waiting *primary // elected before the vouch, and kept from serving by lost WAL
	s.change(func() {
		lossy := s.machine.VouchAcceptsLoss()
		if err = s.machine.Vouch(); err != nil {
			return
		}
		if s.mark.vouched.Store(true); s.primary != nil && s.primary.ahead != "" {
			waiting = s.primary
		}
		if lossy || waiting != nil {
			s.mark.lossy.Store(true)
		}
	})
	if err != nil {
		return err
	}
	s.log.Warn("an operator vouched for this disk")
	if waiting != nil {
		if err := s.allowForLosses(ctx, waiting.fork); err != nil {
			return err
		}
		s.change(func() { waiting.ahead = "" })
	}
	return nil
}

// allowForLosses follows an election that a vouch may have decided. The WAL that was lost from fork on may have had changes
// that consumers have seen, the entries of other shards' rows, and DDL that routers remember. All DDL commits on shard 0, so that
// shard alone keeps its versions from being given again.
func (s *Seat) allowForLosses(ctx context.Context, fork wal.LSN) error {
	s.mu.Lock()
	vouched := s.mark.vouched.Load() || slices.Contains(s.heartbeats.vouched[:], true)
	lossy := s.mark.lossy.Load() || slices.Contains(s.heartbeats.lossy[:], true)
	s.mu.Unlock()
	if !vouched {
		return nil
	}
	conn, err := s.postgres.Connect(ctx, postgres.Superuser, nil)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	if err := schema.BeginEra(ctx, conn, fork, time.Now()); err != nil {
		return err
	}
	if lossy { // this stops inserts, so it is not done for a disk that the operator knows to be current
		if err := schema.StopSequences(ctx, conn); err != nil {
			return err
		}
	}
	if err := schema.MarkEntriesLost(ctx, conn); err != nil || s.process.Index != 0 {
		return err
	}
	return schema.RetireVersions(ctx, conn, time.Now())
}
