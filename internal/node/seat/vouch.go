package seat

import (
	"context"
	"slices"
	"time"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/postgres"
)

// Vouch implements duty.Seat.
func (s *Seat) Vouch(context.Context) (err error) {
	s.change(func() {
		if err = s.machine.Vouch(); err != nil {
			return
		}
		if s.mark.vouched.Store(true); s.primary != nil {
			s.primary.ahead = ""
		}
	})
	if err == nil {
		s.log.Warn("an operator vouched for this disk")
	}
	return err
}

// allowForLosses follows an election that a vouch may have decided. It may have lost the entries of other shards' rows, and DDL
// that routers remember. All DDL commits on shard 0, so that shard alone keeps its versions from being given again.
func (s *Seat) allowForLosses(ctx context.Context) error {
	s.mu.Lock()
	vouched := s.mark.vouched.Load() || slices.Contains(s.heartbeats.vouched[:], true)
	s.mu.Unlock()
	if !vouched {
		return nil
	}
	conn, err := s.postgres.Connect(ctx, postgres.Superuser, nil)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	if err := schema.MarkEntriesLost(ctx, conn); err != nil || s.process.Index != 0 {
		return err
	}
	return schema.RetireVersions(ctx, conn, time.Now())
}
