package seat

import (
	"context"
	"fmt"
	"net"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/election"
	"zoneproof/internal/postgres/verify"
	"zoneproof/internal/wal"
)

// This file is the first half of rule 26: a record that was made from a stale page never leaves its seat.

// checkWAL comes before a primary sends or confirms a record. It ends the epoch if it refuses one.
func (s *Seat) checkWAL(p *primary, end wal.LSN) (cleared wal.LSN, _ error) {
	p.pacer.Flushed(end)
	cleared, err := s.ledger.Check(wal.Position{Epoch: p.epoch, LSN: end})
	if err != nil {
		p.giveWay(err)
	}
	return cleared, err
}

// handOnCleared gives a replica a moment to get all that this seat has told of, so that this seat can vote for it.
func (s *Seat) handOnCleared(ctx context.Context, p *primary) {
	ctx, cancel := context.WithTimeout(ctx, yieldPatience)
	defer cancel()
	peers := s.self.Peers()
	for !s.hasAllWAL(p, peers[0]) && !s.hasAllWAL(p, peers[1]) && chans.Sleep(ctx, time.Millisecond) { //nolint:revive // it only waits
	}
}

// examineLog fails with postgres.ErrUnusable if the log holds such a record. The seat then still votes, as if it had all that it has told of.
func (s *Seat) examineLog(ctx context.Context, end wal.Position) error {
	if s.runner.Current() != nil {
		return nil
	}
	told := s.markedPosition()
	refusal := s.ledger.Examine(told, end)
	if refusal == nil {
		return nil
	}
	for saved := false; !saved; {
		if s.step(func(m *election.Machine) { saved = m.Forfeit(told) }); !saved && !chans.Sleep(ctx, time.Millisecond) {
			return ctx.Err()
		}
	}
	return fmt.Errorf("%w: %w", verify.ErrUnusable, refusal)
}

// ServeLedger is the link.Handler for ledger.Purpose.
func (s *Seat) ServeLedger(_ context.Context, conn net.Conn, name string) error {
	if _, err := s.peers.named(name); err != nil {
		return err
	}
	return s.ledger.Export(conn)
}
