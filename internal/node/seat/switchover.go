package seat

import (
	"context"
	"errors"
	"fmt"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/election"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/wire"
)

const (
	// switchoverPatience is how long a switchover waits for its moment.
	switchoverPatience = 10 * time.Second
	// drainLimit bounds the hold on new transactions while open ones finish.
	drainLimit = 80 * time.Millisecond
	retryPause = 250 * time.Millisecond
	// After a checkpoint this quick, the one at shutdown has little left to write.
	quickCheckpoint = 50 * time.Millisecond
	maxCheckpoints  = 3
	// After more WAL than this, a checkpoint at full speed could keep commits from
	// the disk for seconds. The old primary replays that WAL instead, off duty.
	mostToCheckpoint = 128 << 20
	// The allowances after a quick checkpoint and a slow one. Each is far from the
	// time that the last is expected to take, since a kill at its very end costs a rewind.
	quickAllowance, slowAllowance = 120 * time.Millisecond, 20 * time.Millisecond
	// A replica that freezes would hold up the shutdown for ever.
	handoverPatience = 2 * time.Second
)

// handoverError is the cause with which a switchover ends a primary's serving.
type handoverError struct {
	successor election.Seat
	// allowance is how long PostgreSQL's last checkpoint may keep the shard waiting.
	allowance time.Duration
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
		return fmt.Errorf("%s has a full disk or a corrupt page, and would hand the shard straight back", s.names[successor])
	}
	return s.carryOut(ctx, p, plan{successor: successor, asked: true}, drain)
}

func (s *Seat) carryOut(ctx context.Context, p *primary, plan plan, drain duty.Drain) error {
	p.handover.Lock()
	defer p.handover.Unlock()
	prepare := p.prepareOnce(drain)
	for deadline := time.Now().Add(switchoverPatience); ; {
		err := s.tryHandover(ctx, p, plan, drain, prepare)
		switch {
		case err == nil:
			return nil
		case p.serving.Err() != nil:
			return duty.ErrEnded
		case time.Now().After(deadline) || !chans.Sleep(ctx, retryPause):
			return fmt.Errorf("postponed: %w; try again later", err)
		}
	}
}

func (s *Seat) tryHandover(ctx context.Context, p *primary, plan plan, drain duty.Drain, prepare preparation) error {
	if err := s.requireReplicas(plan); err != nil {
		return err
	}
	allowance, err := prepare(ctx)
	if err != nil {
		return err
	}
	if err := s.requireReplicas(plan); err != nil {
		return err
	}
	resume, err := drainBriefly(ctx, drain)
	if err != nil {
		return err
	}
	defer resume()
	s.step(func(m *election.Machine) { m.Chose(plan.successor, plan.asked) })
	p.giveWay(handoverError{plan.successor, allowance, handoverPatience})
	// The hold may be lifted only when the server has seen the epoch end.
	for current, changed := s.Current(); current.Primary == p; current, changed = s.Current() {
		<-changed
	}
	return nil
}

func drainBriefly(ctx context.Context, drain duty.Drain) (resume func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, drainLimit)
	defer cancel()
	if resume, err = drain(ctx); err != nil {
		return nil, errors.New("a transaction is still open")
	}
	return resume, nil
}

// preparation comes before each try of one switchover, and returns the allowance.
type preparation func(context.Context) (time.Duration, error)

// prepareOnce spares vacuums and the disk while a switchover is postponed. Only the first
// try prepares the shutdown, and only if a trial shows that the open transactions end in time.
func (p *primary) prepareOnce(drain duty.Drain) preparation {
	tried := false
	return func(ctx context.Context) (time.Duration, error) {
		if tried {
			return slowAllowance, nil
		}
		tried = true
		resume, err := drainBriefly(ctx, drain)
		if err != nil {
			return 0, err
		}
		resume()
		return p.prepareShutdown(ctx)
	}
}

// prepareShutdown leaves the last checkpoint little to write, and returns its allowance.
func (p *primary) prepareShutdown(ctx context.Context) (time.Duration, error) {
	// The shutdown would end a vacuum anyway, and until then it dirties pages.
	if err := p.server.CancelVacuums(ctx); err != nil {
		return 0, err
	}
	if redo, err := p.server.Redo(); err == nil && p.Durable() > redo+mostToCheckpoint {
		return slowAllowance, nil
	}
	for range maxCheckpoints {
		started := time.Now()
		if err := p.server.Checkpoint(ctx); err != nil || time.Since(started) < quickCheckpoint {
			return quickAllowance, err
		}
	}
	return slowAllowance, nil
}

func (s *Seat) requireReplicas(plan plan) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if lagging := s.lagging(); len(lagging) > 0 {
		return fmt.Errorf("the shard is degraded, since %v is down or behind", lagging)
	}
	if s.machine.IsSlow(plan.successor) {
		return fmt.Errorf("%s is slow, and would only hand the shard back", s.names[plan.successor])
	}
	return nil
}

// handOver stops PostgreSQL so that both replicas hold its last record, and it can
// follow its successor without a rewind. That record is a checkpoint, if it comes in
// time. Otherwise PostgreSQL is killed before it writes one, provided that the
// successor has all the rest: it could not win against a longer log.
func (s *Seat) handOver(ctx context.Context, p *primary, handover handoverError) error {
	s.log.Info("handing over", "epoch", p.epoch, "successor", s.names[handover.successor])
	resign := func() { s.step(func(m *election.Machine) { m.Resigned(p.task, handover.successor) }) }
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
	go func() {
		const poll = 5 * time.Millisecond
		for wait := handover.allowance; chans.Sleep(feeding, wait); wait = poll {
			if f := p.feeds[handover.successor].Load(); f != nil && f.flushed.Load() >= uint64(s.Report().Position.LSN) {
				s.log.Info("not waiting for the last checkpoint")
				kill()
				resign()
			}
		}
	}()
	return s.stopPostgres(stopping)
}
