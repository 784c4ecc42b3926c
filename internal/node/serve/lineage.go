package serve

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
)

// To replace every backend of every shard at once would stall a busy cluster. Most DDL
// only changes tables. After that a backend need only forget its statements, if users have no functions.

// lineage is the newest schema.Lineage that a run of PostgreSQL has shown.
type lineage struct {
	run context.Context
	schema.Lineage
}

// readLineage returns the catalog version that PostgreSQL has, durable or not.
func (c *catalogs) readLineage(ctx context.Context, conn *pgconn.PgConn, d *duty.Duty) (uint64, error) {
	version, err := schema.ReadVersion(ctx, conn)
	if known := c.lineage.Load(); err != nil || known != nil && known.run == d.Postgres && known.Version >= version {
		return version, err
	}
	read, err := schema.ReadLineage(ctx, conn)
	if err == nil {
		c.lineage.Store(&lineage{d.Postgres, read})
	}
	return version, err
}

// oldestFor is the oldest version of the catalog whose backends can serve this one.
func (c *catalogs) oldestFor(d *duty.Duty, catalog uint64) uint64 {
	if known := c.lineage.Load(); known != nil && known.run == d.Postgres && known.Version >= catalog {
		return min(known.Since, catalog)
	}
	return catalog
}
