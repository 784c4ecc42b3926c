package serve

import (
	"context"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/cpu"
	"zoneproof/internal/waits"
	"zoneproof/internal/wire"
)

// watchInterval is how often the waits for locks are sampled while an operator looks.
const watchInterval = 50 * time.Millisecond

// watch answers the call of that name. Requests that are stuck count as much as those that end.
func (s *Server) watch(ctx context.Context, span time.Duration) *wire.Watched {
	ctx, cancel := context.WithTimeout(ctx, min(span, wire.MaxWatch))
	defer cancel()
	var machine cpu.Account
	machine.Since(nil)
	w, before := s.meters.watches.Start(), s.Waits()
	locked := make(chan float64, 1)
	go s.waits.countLocked(ctx, locked)
	<-ctx.Done()
	s.meters.watches.Stop(w)

	now, _ := s.config.Seat.Current()
	usage := machine.Since(nil)
	watched := &wire.Watched{Primary: now.Primary != nil, Waits: s.Waits().Since(before), Cores: usage.Cores, Busy: usage.Busy}
	if watched.Primary {
		watched.Move = s.moves.UnderWay()
	}
	delete(watched.Waits, waits.Lock)
	select {
	case mean := <-locked:
		watched.Waits[waits.Lock] = waits.Reading{Sum: min(time.Duration(mean*float64(span)), watched.Waits[waits.Postgres].Spent())}
	default: // PostgreSQL has not answered
	}
	for _, st := range s.streams() {
		st.mu.Lock()
		if st.current != nil {
			if st.chargeKey(w); st.running != nil {
				chargeStatements(w, st.current, st.sent)
			}
		}
		st.mu.Unlock()
	}
	watched.Keys, watched.Statements = w.Costliest()
	return watched
}

// countLocked keeps in mean how many requests were waiting for a lock, over the samples so far.
func (w *lockWaits) countLocked(ctx context.Context, mean chan float64) {
	for samples, seen := 1, 0; chans.Sleep(ctx, watchInterval); samples++ {
		seen += len(w.findLocked())
		select {
		case <-mean:
		default:
		}
		mean <- float64(seen) / float64(samples)
	}
}
