package seat

import (
	"context"
	"errors"
	"slices"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/election"
	"zoneproof/internal/node/seat/runner"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/wal"
)

// lateTicks is the silence after which a peer's heartbeat is late.
const lateTicks = 2

// A standby must match its primary's postgres.Limits, and any seat may be the next
// primary. So all three run with the highest that any of them is configured with.
// Replicas restart in turn to get there, and the next failover puts it in force.

var errNewLimits = errors.New("PostgreSQL must restart with other limits, to match the shard's seats")

// limiter brings a seat's limits in line with the shard's.
type limiter struct {
	seat *Seat
	// lastRefit is tend's during a Follow task.
	lastRefit refit
}

// wanted are the limits that the shard's next primary should have. They stay as they
// are until both peers are known to be of a release that follows a change.
func (l *limiter) wanted() datadir.Limits {
	s := l.seat
	wanted, agreed := s.postgres.ConfiguredLimits(), true
	s.mu.Lock()
	for _, seat := range s.self.Peers() {
		peer := &s.conditions.peers[seat]
		wanted, agreed = wanted.Max(peer.Limits), agreed && peer.told
	}
	s.mu.Unlock()
	if !agreed {
		wanted, _ = s.postgres.Data.RequiredLimits() // after an error, a start finds them for itself
	}
	return wanted
}

// starting is wanted, but gives peers that have not been heard a moment, which may spare a restart.
func (l *limiter) starting(ctx context.Context) datadir.Limits {
	s := l.seat
	const patience, poll = 300 * time.Millisecond, 5 * time.Millisecond
	unheard := func(peer election.Seat) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.conditions.peers[peer].heard.IsZero()
	}
	if required, _ := s.postgres.Data.RequiredLimits(); required != s.postgres.ConfiguredLimits() {
		peers := s.self.Peers()
		for waited := time.Duration(0); waited < patience && slices.ContainsFunc(peers[:], unheard); waited += poll {
			chans.Sleep(ctx, poll)
		}
	}
	return l.wanted()
}

// offer is told the limits of a PostgreSQL that has started.
func (l *limiter) offer(running datadir.Limits) {
	s := l.seat
	if configured := s.postgres.ConfiguredLimits(); running.Covers(configured) {
		s.change(func() { s.conditions.own.Limits = configured })
	}
}

// refit is a restart for the sake of limits.
type refit struct {
	epoch  wal.Epoch
	limits datadir.Limits
}

// dueRefit says whether a standby should restart. It tries each once: a restart may
// replay the higher limits of an earlier epoch, and so end where it began.
func (l *limiter) dueRefit(epoch wal.Epoch, running *runner.Run) (_ refit, due bool) {
	s := l.seat
	required, err := s.postgres.Data.RequiredLimits()
	next := refit{epoch, l.wanted().Max(required)}
	return next, err == nil && next.limits != running.Limits() && next != l.lastRefit
}

// mayLower says whether a winner should take the time to restart. It doesn't
// when a seat is missing, since clients have then waited already.
func (l *limiter) mayLower() bool {
	s := l.seat
	if wanted := l.wanted(); wanted == (datadir.Limits{}) || wanted.Covers(s.runner.Current().Limits()) {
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
func (l *limiter) promoteLower(ctx context.Context, epoch wal.Epoch, at wal.Position) (wal.History, error) {
	s := l.seat
	s.log.Info("restarting PostgreSQL to lower its limits", "to", l.wanted())
	if err := errors.Join(s.runner.Current().AwaitReplay(ctx, at.LSN), s.runner.Stop(ctx)); err != nil {
		return nil, err
	}
	start := func(ctx context.Context) (*postgres.Server, error) { return s.postgres.StartPromoted(ctx, epoch, at) }
	if err := s.runner.Start(ctx, start); err != nil {
		return nil, err
	}
	s.runner.Current().Promoting = true
	return s.runner.Current().Promoted(ctx, epoch, at)
}
