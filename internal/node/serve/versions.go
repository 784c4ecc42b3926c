package serve

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/wire"
)

// skipVersions counts as DDL, since it moves the version that requests are checked against.
func (c *catalogs) skipVersions(ctx context.Context, d *duty.Duty, skip wire.SkipVersions) error {
	c.server.steady.beginDDL()
	defer c.server.steady.endDDL()
	_, err := withOwn(c.server.own, d, func(ctx context.Context, conn *pgconn.PgConn) (struct{}, error) {
		return struct{}{}, schema.SkipVersions(ctx, conn, skip)
	})
	if err != nil {
		return err
	}
	return c.pollVersion(ctx, d)
}

// leastVersion is schema.LeastVersion, which changes only as a primary is promoted.
type leastVersion struct {
	primary duty.Primary
	version uint64
}

// refuseRetired keeps DDL from giving a version that a vouch may have lost. Routers
// have the shards skip those, while the DDL's own router tries again.
func (j arrival) refuseRetired() {
	if !j.ok() || flagsOf(j.Steps)&wire.DDL == 0 {
		return
	}
	switch retired, err := (stored{j.server, j.duty}).asksForSkip(j.Catalog); {
	case err != nil:
		j.refuse(wire.Aborted, reasonSilent)
	case retired:
		j.refuse(wire.WrongCatalog, reasonCatalog)
	}
}

// asksForSkip reports whether no DDL may follow a version, and then tells the routers so.
func (s stored) asksForSkip(version uint64) (bool, error) {
	server, primary := s.server, s.duty.Primary
	if server.config.Shard != 0 || primary == nil {
		return false, nil
	}
	least := server.catalogs.least.Load()
	if least == nil || least.primary != primary {
		read, err := withOwn(server.own, s.duty, schema.LeastVersion)
		if err != nil {
			return false, err
		}
		least = &leastVersion{primary, read}
		server.catalogs.least.Store(least)
	}
	if version < least.version {
		server.mu.Lock()
		defer server.mu.Unlock()
		server.leastAsked = least.version
		server.publishLocked()
	}
	return version < least.version, nil
}
