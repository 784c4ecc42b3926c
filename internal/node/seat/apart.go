package seat

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/changes"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

// setApart gives a shard positions that no other's change stream has, from the start of a winner's epoch on (rule 14).
// It comes before the first round of the gate, so every seat that serves a line of that epoch has the record.
func setApart(ctx context.Context, s *Seat, history wal.History) error {
	if !isToBeSetApart(s, history) {
		return nil
	}
	conn, err := s.postgres.Connect(ctx, postgres.Superuser, map[string]string{"lock_timeout": "100ms"})
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	eras, err := schema.ReadEras(ctx, conn)
	if err == nil && len(eras) == 0 {
		err = schema.RecordEras(ctx, conn, changes.Apart(s.process.Index, history.Fork()))
	}
	if _, undone := errors.AsType[*pgconn.PgError](err); undone {
		s.log.Warn("left it to the next primary to set the change stream's positions apart", "err", err)
		return nil
	}
	return err
}

// isToBeSetApart waits for the end of an upgrade. Release 0.4.0 serves the same lines, but if it led
// before the backups' head had named the era, it would take that for a vouch's and leave a gap.
func isToBeSetApart(s *Seat, history wal.History) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, era := s.Logged(); era != 0 || s.process.Index == 0 || s.health.Withheld() {
		return false
	}
	peers, founding := s.self.Peers(), len(history) == 1
	return founding || s.conditions.peers[peers[0]].KnowsApart && s.conditions.peers[peers[1]].KnowsApart
}
