package seat

import (
	"context"
	"time"

	"zoneproof/internal/election"
	"zoneproof/internal/pulse"
	"zoneproof/internal/topology"
)

// plan is a planned failover.
type plan struct {
	successor election.Seat
	// asked says that an operator or the control plane wants it.
	asked bool
	// pressing says that the machine is slow, and so are its transactions.
	pressing bool
}

// holdAfter follows a hold that was too short. Each one that fails leaves a backlog, which the next must outlast too.
// So a pressing move gives up early, and tries again once that has gone.
func (p plan) holdAfter(last time.Duration, needed func() time.Duration) (hold time.Duration, again bool) {
	switch {
	case p.asked:
		return needed(), true
	case p.pressing:
		return pressingHold, last < pressingHold
	}
	return last, true
}

// movePause follows a move that was postponed, since each try holds new transactions.
const movePause = 10 * time.Second

// leaving is what a primary has under way to give up the lead. The seat's mu guards it.
type leaving struct {
	yielding, moving    bool
	nextMove, nextYield time.Time
	excuses             excuses
	// overtaken ends when a yield takes the place of the planned failovers. It is nil until there is one.
	overtaken context.Context
	overtake  context.CancelFunc
}

// plan returns the context of a planned failover.
func (l *leaving) plan(ctx context.Context) (context.Context, context.CancelFunc) {
	if l.overtaken == nil || !l.yielding && l.overtaken.Err() != nil {
		l.overtaken, l.overtake = context.WithCancel(context.WithoutCancel(ctx))
	}
	if l.yielding {
		l.overtake()
	}
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(l.overtaken, cancel)
	return ctx, func() { stop(); cancel() }
}

// yield reports whether one has begun with this call.
func (l *leaving) yield() bool {
	if l.yielding {
		return false
	}
	if l.yielding = true; l.overtake != nil {
		l.overtake()
	}
	return true
}

// considerMoving follows a primary's tick. The caller holds mu.
func (s *Seat) considerMoving() {
	p := s.primary
	if p.leaving.moving || p.leaving.yielding || time.Now().Before(p.leaving.nextMove) {
		return
	}
	successor, why := s.machine.Advisor().Move()
	if successor == election.Nobody || !p.established || s.wouldDesert(successor) || pulse.Steady() {
		return
	}
	s.log.Info("moving the lead", "to", s.names[successor], "why", why)
	p.leaving.moving = true
	planned := plan{successor: successor, pressing: s.machine.Advisor().Deprived()}
	go func() {
		if err := s.carryOut(p.serving, p, planned, s.routers.Drain); err != nil {
			s.log.Info("the lead stays for now", "err", err)
		}
		s.change(func() { p.leaving.moving, p.leaving.nextMove = false, time.Now().Add(movePause) })
	}()
}

// barred says which seats operators, or the control plane's work, keep the lead from.
func barred(t *topology.Topology, shard int) (barred [election.Seats]bool) {
	still := t.Policy.Paused || t.Upgrading() || t.Shards[shard].Move != (topology.Move{})
	for zone := range topology.Zone(topology.Zones) {
		barred[zone] = still || !t.MayLead(shard, zone)
	}
	return barred
}
