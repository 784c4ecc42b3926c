package seat

import (
	"context"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/election"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/libraries"
	"zoneproof/internal/node/repair"
	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

// adoptionPause is short, since clients are waiting.
const adoptionPause = 5 * time.Millisecond

// inspectLibraries makes a seat sick while they don't fit its data.
func (s *Seat) inspectLibraries(ctx context.Context, server *postgres.Server) (libraries.Finding, error) {
	found, err := libraries.Inspect(ctx, server)
	s.mu.Lock()
	known := s.conditions.libraries
	s.mu.Unlock()
	if err == nil && found != known {
		s.change(func() {
			s.conditions.libraries, s.conditions.own.Libraries = found, found.Digest
			s.health.NoteMisfit(found.Misfit())
		})
	}
	return found, err
}

// watchExtensions makes a seat sick while it can't load one that is in use.
func (s *Seat) watchExtensions(ctx context.Context, server *postgres.Server, durable func() wal.LSN) {
	s.conditions.extensions.Watch(ctx, libraries.Watched{
		Server: server, Connect: s.postgres.Connect, Durable: durable,
		Note: func(lack error) { s.change(func() { s.health.NoteLack(lack) }) },
	})
}

// vetLibraries runs a replica's Vetter.
func (s *Seat) vetLibraries(ctx context.Context, task election.Task, r *replica, server *postgres.Server, inspected func()) {
	_ = server.Ready(ctx) // if it never is, the inspections fail
	r.vetter.Run(ctx, libraries.Replica{
		Inspect: func(ctx context.Context) (libraries.Finding, error) { return s.inspectLibraries(ctx, server) },
		Primary: func() (bool, uint64) {
			_, reached := r.staleness() // and so it has had a heartbeat from after the primary's inspection
			s.mu.Lock()
			defer s.mu.Unlock()
			return reached, s.conditions.peers[task.Leader].Libraries
		},
	}, inspected)
}

// Pass implements duty.Replica.
func (r *replica) Pass(release func(wal.LSN, error)) {
	r.vetter.Pass(func(fit bool) {
		if fit {
			r.shown.Pass(release)
		} else {
			r.shown.Pass(func(wal.LSN, error) { release(0, duty.ErrEnded) })
		}
	})
}

// adoptLibraries lets clients in once the data records this primary's versions. Until then it
// still settles prepared transactions, whose locks would keep any index from being rebuilt.
func (s *Seat) adoptLibraries(ctx context.Context, p *primary, found libraries.Finding) {
	for pause := adoptionPause; found.Drifted; {
		if !chans.Sleep(ctx, pause) {
			return
		}
		if now, _ := s.Current(); now.Primary == nil {
			continue
		}
		if pause = repair.Interval; found.Misfit() == nil {
			if err := libraries.Adopt(ctx, s.postgres); err != nil && ctx.Err() == nil {
				s.log.Warn("cannot record the libraries' versions", "err", err)
			}
		}
		if again, err := s.inspectLibraries(ctx, p.server); err == nil {
			found = again
		}
	}
	if p.drifted.Load() {
		s.change(func() { p.drifted.Store(false) })
	}
}
