package seat

import (
	"context"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/election"
	"zoneproof/internal/election/preference"
	"zoneproof/internal/node/repair"
	"zoneproof/internal/node/seat/readings"
	"zoneproof/internal/node/seat/runner"
	"zoneproof/internal/postgres"
	"zoneproof/internal/pulse"
)

// examine gives the machine a tick's readings. The caller holds mu.
func (s *Seat) examine(late time.Duration) {
	r := s.instruments.Read(s.self)
	r.Elapsed, r.Late, r.Staleness = election.TickInterval+s.rest.slack(), max(late, 0), never
	if s.replica != nil {
		r.Staleness, _ = s.replica.staleness()
	}
	for _, peer := range s.self.Peers() {
		r.Links[peer].ZoneLost = s.zoneCheck.lost[peer].After(s.heartbeats.heard[peer].at)
	}
	s.machine.Advisor().Examine(r)
	accused := s.machine.Advisor().Accused()
	if s.primary != nil && s.primary.pacer.Excuses(accused) || accused && pulse.Steady() {
		s.machine.Advisor().Acquit()
	}
	if s.machine.Advisor().Lossy() && !s.probing {
		s.probing = true
		listeners := s.heartbeats.listeners
		go func() {
			readings.Probe(listeners)
			s.mu.Lock()
			defer s.mu.Unlock()
			s.probing = false
		}()
	}
}

func (s *Seat) watchLoad(ctx context.Context) {
	readings.WatchLoad(ctx, func() (bool, *postgres.Server) {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.rest.resting, s.server
	}, func(load preference.Load) {
		queued := s.routers.Queued()
		s.mu.Lock()
		defer s.mu.Unlock()
		s.instruments.NoteLoad(load, queued)
	})
}

// readClock asks one run of PostgreSQL until it has answered.
func (s *Seat) readClock(r *runner.Run) {
	for chans.Sleep(r.Context, repair.Interval) {
		if skew, err := r.Skew(r.Context); err == nil {
			s.step(func(*election.Machine) { s.instruments.NotePostgresSkew(skew) })
			return
		}
	}
}
