package seat

import (
	"context"
	"sync/atomic"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/election"
	"zoneproof/internal/terse"
	"zoneproof/internal/topology"
	"zoneproof/internal/wal"
)

// This file finds the moment of a handover at which PostgreSQL can be killed. One record that the successor lacks would cost this
// seat a rewind, or win it the election. Only speed rests on this: the position that counts is read after the kill.

// heir says who is to get the shard, which may change while a handover waits.
type heir func() election.Seat

// heirOf turns to the third seat for good once the successor is lost, whose WAL would never come.
func (s *Seat) heirOf(successor election.Seat) heir {
	third := s.self.Peers()[0]
	if third == successor {
		third = s.self.Peers()[1]
	}
	var turned atomic.Bool
	return func() election.Seat {
		lost := !turned.Load() && (s.routers.IsLost(topology.Zone(successor)) || s.requireAlive(successor) != nil)
		if lost && s.requireAlive(third) == nil && !turned.Swap(true) {
			s.log.Warn("the successor is lost", "instead", s.names[third])
		}
		return terse.Choose(turned.Load(), third, successor)
	}
}

// halt leaves PostgreSQL frozen, if it reports that the successor has all of its WAL, or all that is worth waiting for.
// Await says when that is worth a look.
func (s *Seat) halt(ctx context.Context, p *primary, successor heir, await func(context.Context, *primary, heir) bool) bool {
	// The WAL writer flushes, and so has the walsenders send, within 200 ms.
	const looks, pause = 12, 25 * time.Millisecond
	for look := 1; await(ctx, p, successor); look++ {
		thaw := p.server.Freeze()
		if look == looks || !s.hasUnsentWAL(p, successor()) {
			return true
		}
		thaw()
		chans.Sleep(ctx, pause)
	}
	return false
}

// hasUnsentWAL reads the log's files, since a starved walsender may be far behind them.
func (s *Seat) hasUnsentWAL(p *primary, peer election.Seat) bool {
	f := p.feeds[peer].Load()
	if f == nil {
		return false
	}
	unsent, err := wal.Dir(s.postgres.Data.WALDir()).GoesOn(wal.Position{Epoch: p.epoch, LSN: wal.LSN(f.flushed.Load())})
	return unsent && err == nil // waiting mends no disk
}

// awaitSuccessor reports whether it came to hold all of this seat's WAL before ctx ended.
func (s *Seat) awaitSuccessor(ctx context.Context, p *primary, successor heir) bool {
	for !s.hasAllWAL(p, successor()) {
		if !chans.Sleep(ctx, time.Millisecond) {
			return false
		}
	}
	return true
}

// awaitWhileStill is awaitSuccessor, but gives up if the WAL keeps growing beyond the allowance. A
// successor that is only far or busy gains nothing by a shutdown, whose records it would need too.
func (s *Seat) awaitWhileStill(ctx context.Context, p *primary, successor heir) bool {
	began := time.Now()
	for end := s.Report().Position; !s.hasAllWAL(p, successor()); {
		last := end
		if end = s.Report().Position; end != last && time.Since(began) > allowance || !chans.Sleep(ctx, time.Millisecond) {
			return false
		}
	}
	return true
}

func (s *Seat) hasAllWAL(p *primary, peer election.Seat) bool {
	f := p.feeds[peer].Load()
	return f != nil && f.flushed.Load() >= uint64(s.Report().Position.LSN)
}
