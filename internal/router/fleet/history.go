package fleet

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// settleSeconds is how long a durable position takes to reach every replica
// that still answers (rules 3 and 4).
const settleSeconds = 5

// history is what one primary has said of its WAL, on one link and in one epoch. Nothing carries
// over to the next, whose positions may be lower: after a vouch, even its epoch may have been used before.
type history struct {
	epoch wal.Epoch
	vouch uint64
	// durable is the highest position known to be in two zones, and settled is
	// what that was 5 s ago.
	durable, settled atomic.Uint64
	fencing          atomic.Pointer[fencing]
	// doubtedAt is how many bytes the link had received at the last doubtHistory.
	doubtedAt atomic.Uint64
	// samples belongs to ageDurable.
	samples [settleSeconds]uint64
}

// note does nothing to nil.
func (h *history) note(durable wal.LSN) {
	if h != nil {
		raise(&h.durable, uint64(durable))
	}
}

// noteHistory takes a status before the shard's view does. It reports whether that begins a history.
func (l *nodeLink) noteHistory(status *wire.Status) (begins bool) {
	l.shard.lockUnsettled()
	defer l.shard.mu.Unlock()
	raise(&l.shard.vouch, status.Vouch)
	if last := &l.shard.view.Load().statuses[l.zone]; !l.greeted || last.Role != status.Role || last.Epoch != status.Epoch {
		l.doubtHistory()
	}
	if status.Role != wire.Primary {
		return false
	}
	h := l.history.Load()
	if begins = h == nil || h.epoch != status.Epoch; begins {
		l.history.Store(&history{epoch: status.Epoch, vouch: status.Vouch})
	}
	l.history.Load().note(status.Durable)
	return begins
}

// doubtHistory follows any change of this link's seat. An idle link doesn't show that a primary has frozen, and after a vouch the
// other seats may lead in no higher an epoch, at lower positions. So the primary's count as settled only once it has spoken again.
func (l *nodeLink) doubtHistory() {
	if primary := l.shard.view.Load().primary; primary != nil && primary != l {
		primary.history.Load().doubtedAt.Store(primary.conn.Received())
		primary.conn.Ping()
	}
}

// hasRival says that another seat takes writes, and the primary doesn't.
func (v *view) hasRival() bool {
	return v.turn == 0 && slices.ContainsFunc(v.statuses[:], func(status wire.Status) bool { return status.Admitting })
}

// history is that of the shard's primary, or nil.
func (s *shard) history() *history {
	if primary := s.view.Load().primary; primary != nil {
		return primary.history.Load()
	}
	return nil
}

// Settled returns a position of the shard that this router has known to be
// durable for 5 s. A token needs no entry at or below it.
func (f *Fleet) Settled(shard int) wal.LSN {
	s := f.shard(shard)
	if known := s.settled.Load(); known != 0 {
		return wal.LSN(known)
	}
	if !s.mu.TryLock() {
		return s.findSettled()
	}
	defer s.mu.Unlock()
	found := s.findSettled()
	s.settled.Store(uint64(found))
	return found
}

func (s *shard) findSettled() wal.LSN {
	v := s.view.Load()
	if v.primary == nil || v.hasRival() {
		return 0
	}
	if h := v.primary.history.Load(); v.primary.conn.Received() > h.doubtedAt.Load() && h.vouch >= s.vouch.Load() {
		return wal.LSN(h.settled.Load())
	}
	return 0
}

// lockUnsettled comes before any change of what findSettled reads. The caller unlocks mu.
func (s *shard) lockUnsettled() {
	s.mu.Lock()
	s.settled.Store(0)
}

func (f *Fleet) ageDurable(ctx context.Context) {
	// Unlike a ticker's, these intervals are never short.
	for slot := 0; chans.Sleep(ctx, time.Second); slot = (slot + 1) % settleSeconds {
		for _, s := range f.joined() {
			if h := s.history(); h != nil {
				s.lockUnsettled()
				h.settled.Store(h.samples[slot])
				s.mu.Unlock()
				h.samples[slot] = h.durable.Load()
			}
		}
	}
}
