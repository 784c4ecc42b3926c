package seat

import (
	"context"
	"errors"
	"fmt"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/election"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/stop"
	"zoneproof/internal/wire"
)

const (
	// switchoverPatience is how long a switchover waits for its moment.
	switchoverPatience = 10 * time.Second
	// New transactions are held while open ones finish, at first for firstHold. The
	// longest hold leaves a request most of rule 13's ten seconds.
	firstHold, longestHold = 80 * time.Millisecond, 2 * time.Second
	retryPause             = 250 * time.Millisecond
	// pressingHold is the longest for a move that only prepares for a fault, which must not cost more than the fault would.
	pressingHold = 300 * time.Millisecond
	// watchLimit is longer, since transactions take longer while new ones keep coming.
	watchLimit = 250 * time.Millisecond
	// allowance is how long a shutdown may keep the shard waiting. Whatever still writes
	// ends in that time, and a kill amid its writing would cost a rewind.
	allowance = 20 * time.Millisecond
	// A replica that freezes would hold up the shutdown for ever.
	handoverPatience = 2 * time.Second
)

var errStillOpen = errors.New("a transaction is still open")

// handoverError is the cause with which a switchover ends a primary's serving.
type handoverError struct {
	successor election.Seat
	// still says that nothing writes any more: transactions have ended. A vacuum that does costs a rewind.
	still bool
	// starved says that the seat is short of cores, and so should vote and store WAL before it spends any on PostgreSQL.
	starved bool
	// patience is how long the successor may take to get the last of the WAL.
	patience time.Duration
}

func (handoverError) Error() string { return "handing the shard over" }

// Switchover implements duty.Seat.
func (s *Seat) Switchover(ctx context.Context, request wire.Switchover, drain duty.Drain) error {
	current, _ := s.Current()
	p, ok := current.Primary.(*primary)
	if !ok || p.epoch != request.Epoch {
		return duty.ErrEnded
	}
	successor := s.self.Peers()[0] // a rotation, so that primaries stay evenly spread
	if request.To != nil {
		if *request.To < 0 || *request.To >= election.Seats {
			return fmt.Errorf("there is no zone %d", *request.To)
		}
		successor = election.Seat(*request.To)
	}
	if successor == s.self {
		return nil
	}
	if s.isSicker(successor) {
		return fmt.Errorf("%s has a full disk, damaged data or a lapsed certificate, and would hand the shard straight back", s.names[successor])
	}
	return s.carryOut(ctx, p, plan{successor: successor, asked: true}, drain)
}

func (s *Seat) carryOut(ctx context.Context, p *primary, plan plan, drain duty.Drain) error {
	s.mu.Lock()
	ctx, cancel := p.leaving.plan(ctx)
	s.mu.Unlock()
	defer cancel()
	p.handover.Lock()
	defer p.handover.Unlock()
	prepare := p.prepareOnce(s.routers)
	for hold, deadline := firstHold, time.Now().Add(switchoverPatience); ; {
		err := s.tryHandover(ctx, p, plan, within(hold, drain), prepare)
		again := true
		if errors.Is(err, errStillOpen) {
			hold, again = plan.holdAfter(hold, func() time.Duration { return nextHold(ctx, hold, s.routers) })
		}
		switch {
		case err == nil:
			return nil
		case p.serving.Err() != nil:
			return duty.ErrEnded
		case !again || time.Now().After(deadline) || !chans.Sleep(ctx, retryPause):
			return fmt.Errorf("postponed: %w; try again later", err)
		}
	}
}

func (s *Seat) tryHandover(ctx context.Context, p *primary, plan plan, drain duty.Drain, prepare preparation) error {
	if err := s.requireReplicas(plan); err != nil {
		return err
	}
	prepared, err := prepare(ctx)
	if err != nil {
		return err
	}
	if err := s.requireReplicas(plan); err != nil {
		return err
	}
	p.gate.Hurry(true)
	defer p.gate.Hurry(false)
	resume, err := drain(ctx)
	if err != nil {
		return err
	}
	defer resume()
	if err := s.requireAlive(plan.successor); err != nil {
		return err
	}
	s.step(func(m *election.Machine) { m.Advisor().Chose(plan.successor, plan.asked) })
	s.giveWayHeld(p, handoverError{successor: plan.successor, still: prepared || plan.pressing, starved: plan.pressing, patience: handoverPatience})
	return nil
}

// giveWayHeld returns once the server has seen the epoch end. Only then may a drain's hold be lifted.
func (s *Seat) giveWayHeld(p *primary, handover handoverError) {
	p.giveWay(handover)
	for current, changed := s.Current(); current.Primary == p; current, changed = s.Current() {
		<-changed
	}
}

// within limits the hold of a drain.
func within(hold time.Duration, drain duty.Drain) duty.Drain {
	return func(ctx context.Context) (resume func(), err error) {
		ctx, cancel := context.WithTimeout(ctx, hold)
		defer cancel()
		if resume, err = drain(ctx); err != nil {
			return nil, errStillOpen
		}
		return resume, nil
	}
}

// nextHold follows one that was too short. It first watches how long the open transactions
// take, which holds up nobody, so that nobody is held for long in vain.
func nextHold(ctx context.Context, last time.Duration, routers Routers) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, longestHold)
	defer cancel()
	began := time.Now()
	if routers.Outlast(ctx) != nil {
		return firstHold
	}
	// Transactions that hold another shard may join meanwhile, and then take as long again.
	return min(2*max(last, time.Since(began)), longestHold)
}

// preparation comes before each try of one switchover, and reports whether it prepared this one.
type preparation func(context.Context) (bool, error)

// prepareOnce spares vacuums while a switchover is postponed. Only the first try
// cancels them, and only once it has seen the open transactions end. That holds up nobody.
// It takes no checkpoint, whose restartpoint the successor would have to begin during the outage.
func (p *primary) prepareOnce(routers Routers) preparation {
	tried := false
	return func(ctx context.Context) (bool, error) {
		if tried {
			return false, nil
		}
		tried = true
		watching, cancel := context.WithTimeout(ctx, watchLimit)
		defer cancel()
		if routers.Outlast(watching) != nil {
			return false, errStillOpen
		}
		return true, p.server.CancelVacuums(ctx)
	}
}

func (s *Seat) requireReplicas(plan plan) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if lagging := s.lagging(); len(lagging) > 0 {
		return fmt.Errorf("the shard is degraded, since %v is down or behind", lagging)
	}
	if s.conditions.peers[plan.successor].Unscrubbed && !s.health.Unscrubbed() {
		return fmt.Errorf("%s is still scrubbing its data", s.names[plan.successor])
	}
	if s.machine.Advisor().IsSlow(plan.successor) {
		return fmt.Errorf("%s is slow, and would only hand the shard back", s.names[plan.successor])
	}
	return nil
}

// handOver stops PostgreSQL so that the successor holds its last record, and it can
// follow without a rewind. If it is still, it is killed at once. Otherwise it is asked to
// shut down, and killed if its last checkpoint doesn't come in time. Either kill waits
// until the successor has all the WAL: it could not win against a longer log.
func (s *Seat) handOver(ctx context.Context, p *primary, handover handoverError) error {
	s.log.Info("handing over", "epoch", p.epoch, "successor", s.names[handover.successor])
	stop.At(stop.BeforeHandover)
	successor := s.heirOf(handover.successor)
	resign := func() {
		named := successor()
		s.step(func(m *election.Machine) { m.Resigned(p.task, named) })
	}
	defer resign()
	stopping, kill := context.WithTimeout(context.WithoutCancel(ctx), handover.patience)
	defer kill()
	feeding, fed := context.WithCancel(stopping)
	// A walsender exits once its replica has the checkpoint, well before PostgreSQL does.
	go func() {
		p.awaitFeeds()
		fed()
		resign()
	}()
	h := halter{seat: s, primary: p, successor: successor}
	if handover.still && h.halt(feeding, h.awaitWhileStill) {
		if resign(); handover.starved {
			s.runner.Condemn(context.WithoutCancel(ctx))
		} else {
			s.runner.Kill()
		}
		return nil
	}
	go func() {
		if chans.Sleep(feeding, allowance) && h.halt(feeding, h.awaitSuccessor) {
			s.log.Info("not waiting for the last checkpoint")
			kill()
			resign()
		}
	}()
	return s.runner.Stop(stopping)
}
