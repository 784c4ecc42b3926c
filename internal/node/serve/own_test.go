package serve

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
)

func TestOwnWorkThatOutgrowsItsTimeStillEnds(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.Options{})
	pgtest.Query(t, primary.Conn(t, postgres.Superuser),
		`CREATE SCHEMA zoneproof; CREATE VIEW zoneproof.catalog AS SELECT '{"version": 7}' AS document FROM pg_sleep(0.3)`)
	s, d := &Server{own: newOwnPool(primary)}, &duty.Duty{Postgres: t.Context()}
	defer s.own.close()
	s.own.timeout = 100 * time.Millisecond

	read, err := (&catalogs{server: s}).readCatalog(d)
	require.NoError(t, err)
	require.EqualValues(t, 7, read.Version)

	slow := func(ctx context.Context, conn *pgconn.PgConn) (any, error) {
		return nil, conn.Exec(ctx, "SELECT pg_sleep(0.3)").Close()
	}
	_, err = withOwn(s.own, d, slow)
	require.Error(t, err)
	for tries := 0; err != nil && tries < mostOverruns; tries++ {
		_, err = withOwn(s.own, d, slow)
	}
	require.NoError(t, err)
}

func TestOwnWorkGetsAllItsTimeAfterAQueue(t *testing.T) {
	t.Parallel()
	s := &Server{own: newOwnPool(pgtest.Start(t, pgtest.Options{}))}
	defer s.own.close()
	release, freed := s.OccupyOwnConnections(), make(chan time.Time, 1)
	time.AfterFunc(100*time.Millisecond, func() {
		freed <- time.Now()
		release()
	})
	deadline, err := withOwn(s.own, &duty.Duty{Postgres: t.Context()}, func(ctx context.Context, _ *pgconn.PgConn) (time.Time, error) {
		deadline, _ := ctx.Deadline()
		return deadline, nil
	})
	require.NoError(t, err)
	require.GreaterOrEqual(t, deadline.Sub(<-freed), ownTimeout)
}
