package seat

import (
	"context"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/cpu"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/datadir"
)

// vacuumDelay leaves the machine to a failover's backlog.
const vacuumDelay = 5 * time.Second

// Ages say how far vacuum is behind with freezing.
func (s *Seat) Ages() (datadir.Ages, error) { return s.postgres.Data.Ages() }

// vacuumWait times a new primary's analysis, which takes a whole core. A machine that does a lost zone's work
// has none to spare, least of all while that zone returns. No wait is longer than autovacuum's.
type vacuumWait struct {
	// calm is how long the shard has been whole, with room on its machine.
	waited, calm time.Duration
}

func (w *vacuumWait) count(passed time.Duration, whole bool, machine cpu.Usage) {
	w.waited, w.calm = w.waited+passed, w.calm+passed
	if !whole || machine.Cores-machine.Busy < min(1, machine.Cores/2) {
		w.calm = 0
	}
}

func (w *vacuumWait) over(naptime time.Duration) bool {
	return w.calm >= vacuumDelay || w.waited >= naptime
}

// catchUpVacuum makes up for what autovacuum forgot in the failover.
func (s *Seat) catchUpVacuum(ctx context.Context, server *postgres.Server) {
	var wait vacuumWait
	var machine cpu.Account
	for chans.Sleep(ctx, time.Second) {
		wait.count(time.Second, s.Report().Whole, machine.Since(nil))
		if now, _ := s.Current(); !now.Status.Admitting {
			continue // a vacuum of withheld data, or with other libraries, would put what it finds there in the WAL
		}
		if s.Full() != "" {
			continue // even ANALYZE logs the pages whose hints it sets
		}
		naptime, err := server.Naptime(ctx)
		if err == nil && !wait.over(naptime) {
			continue
		}
		if err == nil {
			err = server.CatchUpVacuum(ctx)
		}
		if err == nil || ctx.Err() != nil {
			return
		}
		s.log.Warn("cannot vacuum after the failover; trying again", "err", err)
		chans.Sleep(ctx, vacuumDelay)
	}
}

// catchUpCheckpoint makes up for the checkpoints that failovers have cut short, unless a zone is lost. It doesn't wait
// until the shard is whole: the old primary first replays that very WAL, and a drill may follow at once.
func catchUpCheckpoint(ctx context.Context, s *Seat) {
	if !chans.Sleep(ctx, vacuumDelay) || s.Full() != "" {
		return
	}
	peers := s.self.Peers()
	s.mu.Lock()
	complete := s.conditions.peers[peers[0]].present() && s.conditions.peers[peers[1]].present()
	s.mu.Unlock()
	if !complete {
		return
	}
	if err := s.postgres.ShortenReplay(ctx); err != nil && ctx.Err() == nil {
		s.log.Info("cannot take a checkpoint after the failover", "err", err)
	}
}
