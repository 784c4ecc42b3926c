package serve

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
)

const migrationRetry = 100 * time.Millisecond

// revision says whether a run of PostgreSQL has this release's SQL. Only a rewind
// can take that away again, and a rewind ends the run.
type revision struct {
	run      context.Context
	migrated bool
}

// migrated reports whether streams may run. They may count on this release's SQL.
func (s *Server) migrated(d *duty.Duty) bool {
	if known := s.revision.Load(); known != nil && known.run == d.Postgres {
		return known.migrated
	}
	migrated, _ := s.readRevision(d) // keepMigrated reports the error
	return migrated
}

// awaitsMigration is the opposite of migrated, as far as is known without asking PostgreSQL.
func (s *Server) awaitsMigration(d *duty.Duty) bool {
	known := s.revision.Load()
	return known != nil && known.run == d.Postgres && !known.migrated
}

func (s *Server) readRevision(d *duty.Duty) (bool, error) {
	before := s.revision.Load()
	migrated, err := withOwn(s.own, d, schema.Migrated)
	if err == nil && s.revision.CompareAndSwap(before, &revision{d.Postgres, migrated}) {
		s.publish()
	}
	return migrated, err
}

// keepMigrated migrates a shard that an earlier release left.
func (s *Server) keepMigrated(ctx context.Context) {
	for ctx.Err() == nil {
		now, changed := s.config.Seat.Current()
		if endOf(now) == nil || s.migrated(now) {
			select {
			case <-changed:
			case <-ctx.Done():
			}
			continue
		}
		if err := s.migrate(now); err != nil {
			s.config.Log.Warn("the shard's SQL is not migrated yet", "err", err)
		}
		if migrated, _ := s.readRevision(now); !migrated {
			chans.SleepUnless(ctx, migrationRetry, changed)
		}
	}
}

func (s *Server) migrate(d *duty.Duty) error {
	if d.Primary == nil {
		return nil
	}
	_, err := withOwn(s.own, d, func(ctx context.Context, conn *pgconn.PgConn) (struct{}, error) {
		return struct{}{}, schema.Migrate(ctx, conn)
	})
	return err
}
