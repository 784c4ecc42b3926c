package serve

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/wire"
)

// skipVersions counts as DDL, since it moves the version that requests are checked against.
func (s *Server) skipVersions(ctx context.Context, d *duty.Duty, skip wire.SkipVersions) error {
	s.steady.beginDDL()
	defer s.steady.endDDL()
	_, err := withOwn(s.own, d, func(ctx context.Context, conn *pgconn.PgConn) (struct{}, error) {
		return struct{}{}, schema.SkipVersions(ctx, conn, skip)
	})
	if err != nil {
		return err
	}
	return s.pollVersion(ctx, d)
}

// leastVersion is schema.LeastVersion, which changes only as a primary is promoted.
type leastVersion struct {
	primary duty.Primary
	version uint64
}

// refuseRetired keeps DDL from giving a version that a vouch may have lost. Routers
// have the shards skip those, while the DDL's own router tries again.
func (j *job) refuseRetired() {
	s := j.server
	if !j.ok() || s.config.Shard != 0 || j.duty.Primary == nil || flagsOf(j.Steps)&wire.DDL == 0 {
		return
	}
	least := s.least.Load()
	if least == nil || least.primary != j.duty.Primary {
		version, err := withOwn(s.own, j.duty, schema.LeastVersion)
		if err != nil {
			j.refuse(wire.Aborted, "the shard's PostgreSQL does not answer")
			return
		}
		least = &leastVersion{j.duty.Primary, version}
		s.least.Store(least)
	}
	if j.Catalog < least.version {
		j.refuse(wire.WrongCatalog, reasonCatalog)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.leastAsked = least.version
		s.publishLocked()
	}
}
