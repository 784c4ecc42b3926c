package serve

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/pulse"
	"zoneproof/internal/wire"
)

const idlerInterval = 200 * time.Millisecond

// idleness describes a wait for the client by a stream that holds a backend.
type idleness struct {
	since time.Time
	pid   int
	// reading says that the client is to read, not to send, and paused that the stream waits for other shards.
	reading, paused bool
	// stalled is the router's word that the client has stopped reading.
	stalled bool
}

func (i idleness) overdue(limit time.Duration) bool {
	return i.pid != 0 && (i.stalled || !i.paused && limit > 0 && time.Since(i.since) >= limit)
}

func (st *stream) idleLimitLocked() time.Duration {
	return *cmp.Or(st.idleLimit, &st.open.IdleLockTimeout)
}

func (p *peer) noteClient(client *wire.Client) {
	st := p.stream(client.Stream)
	if st == nil {
		return
	}
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.idleLimit = cmp.Or(client.Limit, st.idleLimit); st.idle.pid == 0 {
		return
	}
	if st.idle.stalled = client.Stalled; time.Since(st.idle.since) > client.Idle {
		st.idle.since = time.Now().Add(-client.Idle)
	}
}

// watchIdlers rolls back each transaction that waits too long for its client,
// to send or to read, while it blocks another by a lock. One whose client has
// stopped reading also gives up its backend to a stream that waits for one,
// or its room for a large row to a backend that waits for that.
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
		if st.idle.overdue(st.idleLimitLocked()) {
			overdue[st] = st.idle
		}
		st.mu.Unlock()
	}
	if len(overdue) == 0 {
		return nil
	}
	now, _ := s.config.Seat.Current()
	blockers, err := s.waits.readBlockers(now)
	if err != nil {
		return err
	}
	blocking := map[int]bool{}
	for _, pids := range blockers {
		for _, pid := range pids {
			blocking[pid] = true
		}
	}
	waiting := s.door.ShortOfBackends()
	for st, idle := range overdue {
		st.mu.Lock()
		if waiting > 0 && (idle.reading || idle.stalled) && st.idle == idle {
			blocking[idle.pid] = true
			waiting--
		}
		if st.idle == idle && (blocking[idle.pid] || s.pool.RoomIsWanted() && st.backend.HoldsRoom()) {
			st.abortLocked(fmt.Sprintf("the transaction was idle for %s while it blocked another (see zoneproof.idle_lock_timeout)",
				cmp.Or(st.idleLimitLocked(), time.Since(idle.since).Round(time.Second))))
		}
		st.mu.Unlock()
	}
	return nil
}
