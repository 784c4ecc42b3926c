package serve

import (
	"context"
	"errors"
	"sync"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/serve/backend"
	"zoneproof/internal/node/serve/levels"
	"zoneproof/internal/pulse"
)

const (
	upkeepInterval = time.Second
	// idleLifetime is how long a backend that is not kept warm may go unused.
	idleLifetime = time.Minute
)

// kick asks for a round of upkeep now.
func (s *Server) kick() { chans.Signal(s.kicked) }

// keepUp polls what PostgreSQL tells nobody, sizes the pools, and keeps the cache.
func (s *Server) keepUp(ctx context.Context) {
	var caching sync.WaitGroup
	defer caching.Wait()
	caching.Go(func() { s.groups.cached.run(ctx, s) })
	ticks := pulse.NewTicker(ctx, upkeepInterval).C
	var writes activity
	var legacy levels.Legacy
	for turn := 0; ; {
		now, _ := s.config.Seat.Current()
		var err error
		if writes.worthPolling() {
			err = errors.Join(s.resize(now), s.finisher.findOrphans(now), s.maps.pollTenure(now), s.catalogs.pollVersion(ctx, now), s.judges.loadJudge(now), s.steady.prove(s.own, now),
				s.adviser.pollAdvice(now), s.indexes.pollIndexed(now), s.maps.findMove(now), s.catalogs.codeIndexes.poll(s, now))
		}
		if s.trimPools(now, writes.busy()); err != nil {
			s.config.Log.Debug("upkeep failed", "err", err)
			writes.stir()
		}
		s.resolver.tags.expire()
		select {
		case <-ticks:
			turn++
			s.levels.inheritLevels(now, &legacy)
			s.levels.remind(now, turn)
			if writes.observe(s.clock.follow(s.config.Seat).Position.LSN); writes.settled() {
				s.own.close() // a backend keeps up to 12 MB of what it has read
			}
			if s.rehearsals.tally.EndRound(s.door.Peak()); writes.busy() {
				s.rehearsals.begin(s.size.limits.Backends)
			}
		case <-s.kicked:
			writes.stir()
		case <-ctx.Done():
			return
		}
	}
}

func (c *catalogs) pollVersion(ctx context.Context, d *duty.Duty) error {
	if endOf(d) == nil {
		return nil
	}
	version, err := c.server.readVersion(d)
	if err != nil || version <= c.server.version.Load() {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, upkeepInterval)
	defer cancel()
	if _, err := vet(ctx, d); err != nil {
		return err
	}
	c.server.learnVersion(version)
	_, err = c.server.migration.loadKey(d) // so that no stream has to
	return err
}

// trimPools keeps what a failover would need, if the shard is busy.
func (s *Server) trimPools(d *duty.Duty, busy bool) {
	s.own.trim(idleLifetime, keptOwn)
	keep := 0
	if busy {
		keep = s.rehearsals.keeper.Wanted()
	}
	s.pool.Trim(s.idleSpec(d), idleLifetime, keep)
}

// idleSpec is for backends that no stream has asked for.
func (s *Server) idleSpec(d *duty.Duty) backend.Spec {
	version := s.version.Load()
	return backend.Spec{Postgres: d.Postgres, Catalog: version, Oldest: s.catalogs.oldestFor(d, version)}
}
