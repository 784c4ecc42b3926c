package serve

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/postgres"
	"zoneproof/internal/wire"
)

const (
	migrationTimeout = time.Minute
	migrationPoll    = 50 * time.Millisecond
	// A replica tries seldom, since the primary is serving and each try holds some locks.
	migrationRetry = time.Second
)

// revision says whether a run of PostgreSQL has this release's SQL. Only a rewind
// can take that away again, and a rewind ends the run.
type revision struct {
	run      context.Context
	migrated bool
	// key is set once it is migrated, since a migration may change it.
	key *schema.Key
}

// migration brings the shard's SQL to this release's.
type migration struct {
	server   *Server
	revision atomic.Pointer[revision]
}

// migrated reports whether streams may run. They may count on this release's SQL.
func (m *migration) migrated(d *duty.Duty) bool {
	if known := m.revision.Load(); known != nil && known.run == d.Postgres {
		return known.migrated
	}
	migrated, _ := m.readRevision(d) // keepMigrated reports the error
	return migrated
}

// awaitsMigration is the opposite of migrated, as far as is known without asking PostgreSQL.
func (m *migration) awaitsMigration(d *duty.Duty) bool {
	known := m.revision.Load()
	return known != nil && known.run == d.Postgres && !known.migrated
}

func (m *migration) readRevision(d *duty.Duty) (bool, error) {
	before := m.revision.Load()
	read, err := withOwn(m.server.own, d, func(ctx context.Context, conn *pgconn.PgConn) (revision, error) {
		migrated, err := schema.Migrated(ctx, conn)
		if err != nil || !migrated {
			return revision{run: d.Postgres}, err
		}
		key, err := schema.LoadKey(ctx, conn)
		return revision{d.Postgres, err == nil, &key}, err
	})
	if err == nil && m.revision.CompareAndSwap(before, &read) {
		m.server.publish()
	}
	return read.migrated, err
}

// loadKey returns the key of the duty's run of PostgreSQL.
func (m *migration) loadKey(d *duty.Duty) (*schema.Key, error) {
	if known := m.revision.Load(); known != nil && known.run == d.Postgres && known.migrated {
		return known.key, nil
	}
	key, err := withOwn(m.server.own, d, schema.LoadKey)
	return &key, err
}

// report keeps an upgrade from going on to the next zone before the migration is done.
func (s *Server) report() *wire.Report {
	report := s.config.Seat.Report()
	if now, _ := s.config.Seat.Current(); s.migration.awaitsMigration(now) {
		report.CaughtUp, report.Whole = false, false
		report.Why = "the shard's SQL is not yet migrated to this release; if that lasts, the node's log says what is in the way"
	} else if report.Why == "" {
		report.Why = s.adviser.currentAdvice(now)
	}
	return &report
}

// keepMigrated migrates a shard that an earlier release left. An upgraded node
// starts as a replica, and does that through the earlier release's primary, which
// goes on serving. So normally no failover has to wait for it.
func (m *migration) keepMigrated(ctx context.Context) {
	for ctx.Err() == nil {
		now, changed := m.server.config.Seat.Current()
		if endOf(now) == nil || m.migrated(now) {
			select {
			case <-changed:
			case <-ctx.Done():
			}
			continue
		}
		began, pause := time.Now(), migrationPoll
		if err := m.migrate(ctx, now); err != nil {
			m.server.config.Log.Warn("cannot migrate the shard's SQL yet", "err", err)
			if now.Primary == nil {
				pause = migrationRetry
			}
		} else {
			m.server.config.Log.Info("the shard's SQL is migrated", "revision", schema.Revision, "took", time.Since(began))
		}
		if migrated, _ := m.readRevision(now); !migrated {
			chans.SleepUnless(ctx, pause, endOf(now))
			_, _ = m.readRevision(now) // the next round reports what is wrong
		}
	}
}

func (m *migration) migrate(ctx context.Context, d *duty.Duty) error {
	ctx, cancel := context.WithTimeout(ctx, migrationTimeout)
	defer cancel()
	connect := m.server.config.ConnectLeader
	if d.Primary != nil {
		connect = func(ctx context.Context) (*pgconn.PgConn, error) {
			return m.server.config.Postgres.Connect(ctx, postgres.Superuser, nil)
		}
	}
	go func() { // the next primary must not wait for an answer from a silent one
		chans.SleepUnless(ctx, migrationTimeout, endOf(d))
		cancel()
	}()
	conn, err := connect(ctx)
	if err != nil {
		return err
	}
	defer hangUp(conn)
	if d.Primary == nil { // an older primary could not lead what this release leaves
		if err := schema.RequirePrevious(ctx, conn); err != nil {
			return err
		}
	}
	return schema.Migrate(ctx, conn)
}
