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

// halter watches the WAL of one handover.
type halter struct {
	seat      *Seat
	primary   *primary
	successor heir
}

// halt leaves PostgreSQL frozen, if it reports that the successor has all of its WAL, or all that is worth waiting for.
// Await says when that is worth a look.
func (h halter) halt(ctx context.Context, await func(context.Context) bool) bool {
	// The WAL writer flushes, and so has the walsenders send, within 200 ms.
	const looks, pause = 12, 25 * time.Millisecond
	for look := 1; await(ctx); look++ {
		thaw := h.primary.server.Freeze()
		if look == looks || !h.hasUnsentWAL(h.successor()) {
			return true
		}
		thaw()
		chans.Sleep(ctx, pause)
	}
	return false
}

// hasUnsentWAL reads the log's files, since a starved walsender may be far behind them.
func (h halter) hasUnsentWAL(peer election.Seat) bool {
	f := h.primary.feeds[peer].Load()
	if f == nil {
		return false
	}
	unsent, err := wal.Dir(h.seat.postgres.Data.WALDir()).GoesOn(wal.Position{Epoch: h.primary.epoch, LSN: wal.LSN(f.flushed.Load())})
	return unsent && err == nil // waiting mends no disk
}

// isLevel says that the successor has all the WAL that is in the log's files now.
func (h halter) isLevel() bool {
	return h.seat.hasAllWAL(h.primary, h.successor()) && !h.hasUnsentWAL(h.successor())
}

// awaitSuccessor reports whether it came to hold all of this seat's WAL before ctx ended.
func (h halter) awaitSuccessor(ctx context.Context) bool {
	for !h.seat.hasAllWAL(h.primary, h.successor()) {
		if !chans.Sleep(ctx, time.Millisecond) {
			return false
		}
	}
	return true
}

// awaitWhileStill is awaitSuccessor, but gives up if the WAL keeps growing beyond the allowance. A
// successor that is only far or busy gains nothing by a shutdown, whose records it would need too.
func (h halter) awaitWhileStill(ctx context.Context) bool {
	began := time.Now()
	for end := h.seat.Report().Position; !h.seat.hasAllWAL(h.primary, h.successor()); {
		last := end
		if end = h.seat.Report().Position; end != last && time.Since(began) > allowance || !chans.Sleep(ctx, time.Millisecond) {
			return false
		}
	}
	return true
}

func (s *Seat) hasAllWAL(p *primary, peer election.Seat) bool {
	f := p.feeds[peer].Load()
	return f != nil && f.flushed.Load() >= uint64(s.Report().Position.LSN)
}
