package serve

import (
	"context"
	"fmt"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/pulse"
)

const idlerInterval = 200 * time.Millisecond

// watchIdlers rolls back each transaction that waits too long for its client,
// to send or to read, while it blocks another by a lock. One whose client has
// stopped reading also gives up its backend to a stream that waits for one.
func (s *Server) watchIdlers(ctx context.Context) {
	for ticks := pulse.NewTicker(ctx, idlerInterval).C; chans.Await(ctx, ticks); {
		if err := s.abortIdlers(); err != nil {
			s.config.Log.Debug("cannot look for idle transactions that block others", "err", err)
		}
	}
}

func (s *Server) abortIdlers() error {
	overdue := map[*stream]idleness{}
	for _, st := range s.streams() {
		st.mu.Lock()
		st.abortIfDeposedLocked() // for a right that came and went unseen by follow
		if limit := st.open.IdleLockTimeout; limit > 0 && st.idle.pid != 0 && time.Since(st.idle.since) >= limit {
			overdue[st] = st.idle
		}
		st.mu.Unlock()
	}
	if len(overdue) == 0 {
		return nil
	}
	now, _ := s.config.Seat.Current()
	blockers, err := s.readBlockers(now)
	if err != nil {
		return err
	}
	blocking := map[int]bool{}
	for _, pids := range blockers {
		for _, pid := range pids {
			blocking[pid] = true
		}
	}
	waiting := s.door.Waiting()
	for st, idle := range overdue {
		st.mu.Lock()
		if waiting > 0 && idle.reading && st.idle == idle {
			blocking[idle.pid] = true
			waiting--
		}
		if blocking[idle.pid] && st.idle == idle {
			st.abortLocked(fmt.Sprintf("the transaction was idle for %s while it blocked another (see zoneproof.idle_lock_timeout)", st.open.IdleLockTimeout))
		}
		st.mu.Unlock()
	}
	return nil
}
