package serve

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/catalog"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/wire"
)

// catalogChange is what a node last told a router that held a version.
type catalogChange struct {
	since, until uint64
	change       *catalog.Change
}

// catalogs reads the shard's catalog and what follows from its version, and gives that to routers.
type catalogs struct {
	server  *Server
	durable atomic.Pointer[catalog.Catalog]
	lineage atomic.Pointer[lineage]
	least   atomic.Pointer[leastVersion]

	reading  *semaphore.Weighted
	readings readings

	codeIndexes codeIndexes
}

// readings are a node's last of the catalog. Only the holder of catalogs.reading uses them.
type readings struct {
	change catalogChange
	whole  *catalog.Catalog
	// run is that of the PostgreSQL that had the whole one. Only another run can lack a version that this one has shown.
	run context.Context
}

// readCatalog reads only what has changed, if that is enough. It takes as long as it must, since no router serves without the result.
func (c *catalogs) readCatalog(d *duty.Duty) (*catalog.Catalog, error) {
	last := &c.readings
	read, err := withOwnUntil(d.Postgres, c.server.own, d, func(ctx context.Context, conn *pgconn.PgConn) (*catalog.Catalog, error) {
		if last.run == d.Postgres && last.whole.TakesChanges() {
			switch change, err := schema.ReadCatalogChange(ctx, conn, last.whole.Version); {
			case err != nil:
				return nil, err
			case change != nil:
				return last.whole.With(change), nil
			}
		}
		return schema.ReadCatalog(ctx, conn)
	})
	if err == nil {
		last.whole, last.run = read, d.Postgres
	}
	return read, err
}

// answerCatalog gives only what has changed, if the router can use that.
func (c *catalogs) answerCatalog(ctx context.Context, d *duty.Duty, get wire.GetCatalog) (answer wire.Answer, err error) {
	if get.Unless != 0 && endOf(d) != nil {
		switch version, err := c.server.readVersion(d); {
		case err != nil:
		case version <= get.Unless && d.Primary != nil && d.Primary.Leads(): // that nothing has changed shows no WAL
			return answer, nil
		case version <= get.Unless:
			_, err = vet(ctx, d)
			return answer, err
		case get.TakesChange:
			// A shard that is not yet migrated can't tell, and any other trouble shows again below.
			answer.Change, _ = c.changeSince(ctx, d, get.Unless, version)
		}
	}
	if answer.Change == nil {
		answer.Catalog, err = c.currentCatalog(ctx, d)
	}
	return answer, err
}

func (c *catalogs) changeSince(ctx context.Context, d *duty.Duty, since, version uint64) (*catalog.Change, error) {
	if err := c.reading.Acquire(ctx, 1); err != nil { // as in currentCatalog
		return nil, err
	}
	if last := c.readings.change; last.since == since && last.until == version {
		c.reading.Release(1)
		return vetted(ctx, d, last.change)
	}
	defer c.reading.Release(1)
	change, err := withOwnUntil(d.Postgres, c.server.own, d, func(ctx context.Context, conn *pgconn.PgConn) (*catalog.Change, error) {
		return schema.ReadCatalogChange(ctx, conn, since)
	})
	if change == nil {
		return nil, err
	}
	if change, err = vetted(ctx, d, change); err == nil {
		c.readings.change = catalogChange{since, change.Version, change}
		c.server.learnVersion(change.Version)
	}
	return change, err
}

func vetted(ctx context.Context, d *duty.Duty, change *catalog.Change) (*catalog.Change, error) {
	if _, err := vet(ctx, d); err != nil {
		return nil, err
	}
	return change, nil
}
