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
	// A replica that freezes would hold up the shutdown for ever.
	handoverPatience = 2 * time.Second
)

// handoverError is the cause with which a switchover ends a primary's serving.
type handoverError struct{ successor election.Seat }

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
	p.handover.Lock()
	defer p.handover.Unlock()
	for deadline := time.Now().Add(switchoverPatience); ; {
		err := s.tryHandover(ctx, p, successor, drain)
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

func (s *Seat) tryHandover(ctx context.Context, p *primary, successor election.Seat, drain duty.Drain) error {
	if err := s.requireWhole(); err != nil {
		return err
	}
	for range maxCheckpoints {
		started := time.Now()
		if err := p.server.Checkpoint(ctx); err != nil {
			return err
		}
		if time.Since(started) < quickCheckpoint {
			break
		}
	}
	if err := s.requireWhole(); err != nil {
		return err
	}
	draining, cancel := context.WithTimeout(ctx, drainLimit)
	defer cancel()
	resume, err := drain(draining)
	if err != nil {
		return errors.New("a transaction is still open")
	}
	defer resume()
	p.giveWay(handoverError{successor})
	// The hold may be lifted only when the server has seen the epoch end.
	for current, changed := s.Current(); current.Primary == p; current, changed = s.Current() {
		<-changed
	}
	return nil
}

func (s *Seat) requireWhole() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if lagging := s.lagging(); len(lagging) > 0 {
		return fmt.Errorf("the shard is degraded, since %v is down or behind", lagging)
	}
	return nil
}

// handOver stops PostgreSQL cleanly. Both replicas then hold its last record, so
// it can follow its successor without a rewind.
func (s *Seat) handOver(ctx context.Context, p *primary, successor election.Seat) error {
	s.log.Info("handing over", "epoch", p.epoch, "successor", s.names[successor])
	resign := func() { s.step(func(m *election.Machine) { m.Resigned(p.task, successor) }) }
	defer resign()
	// A walsender exits once its replica has that record, well before PostgreSQL does.
	go func() {
		p.awaitFeeds()
		resign()
	}()
	stopping, cancel := context.WithTimeout(context.WithoutCancel(ctx), handoverPatience)
	defer cancel()
	return s.stopPostgres(stopping)
}
