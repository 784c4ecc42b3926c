package seat

import (
	"context"
	"errors"

	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

// A standby must match its primary's postgres.Limits, and any seat may be the next
// primary. So all three run with the highest that any of them is configured with.
// Replicas restart in turn to get there, and the next failover puts it in force.

var errNewLimits = errors.New("PostgreSQL must restart with other limits, to match the shard's seats")

// wantedLimits are those that the shard's next primary should have. They stay as they
// are while a peer's release would not follow a change.
func (s *Seat) wantedLimits() postgres.Limits {
	wanted, mute := s.postgres.ConfiguredLimits(), false
	s.mu.Lock()
	for _, peer := range s.conditions.peers {
		wanted, mute = wanted.Max(peer.Limits), mute || peer.mute
	}
	s.mu.Unlock()
	if mute {
		if required, err := s.postgres.RequiredLimits(); err == nil {
			return required
		}
	}
	return wanted
}

// offerLimits is told the limits of a PostgreSQL that has started.
func (s *Seat) offerLimits(running postgres.Limits) {
	if configured := s.postgres.ConfiguredLimits(); running.Covers(configured) {
		s.change(func() { s.conditions.own.Limits = configured })
	}
}

// refit is a restart for the sake of limits.
type refit struct {
	epoch  wal.Epoch
	limits postgres.Limits
}

// dueRefit says whether a standby should restart. It tries each once: a restart may
// replay the higher limits of an earlier epoch, and so end where it began.
func (s *Seat) dueRefit(epoch wal.Epoch, running *run) (_ refit, due bool) {
	required, err := s.postgres.RequiredLimits()
	next := refit{epoch, s.wantedLimits().Max(required)}
	return next, err == nil && next.limits != running.Limits() && next != s.lastRefit
}

// mayLowerLimits says whether a winner should take the time to restart. It doesn't
// when a seat is missing, since clients have then waited already.
func (s *Seat) mayLowerLimits() bool {
	if s.wantedLimits().Covers(s.run.Limits()) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, peer := range s.self.Peers() {
		if s.machine.Silence(peer) > lateTicks || !s.conditions.peers[peer].present() {
			return false
		}
	}
	return true
}

// promoteLower is a promotion that lowers the shard's limits.
func (s *Seat) promoteLower(ctx context.Context, epoch wal.Epoch, at wal.Position) (wal.History, error) {
	s.log.Info("restarting PostgreSQL to lower its limits", "to", s.wantedLimits())
	if err := errors.Join(s.run.AwaitReplay(ctx, at.LSN), s.stopPostgres(ctx)); err != nil {
		return nil, err
	}
	start := func(ctx context.Context) (*postgres.Server, error) { return s.postgres.StartPromoted(ctx, epoch, at) }
	if err := s.startPostgres(ctx, start); err != nil {
		return nil, err
	}
	s.run.promoted = true
	return s.run.Promoted(ctx, epoch, at)
}
