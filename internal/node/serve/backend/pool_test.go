package backend_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/serve/backend"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
)

// starved is the socket of a node that loses its core in the middle of its first write.
type starved struct {
	net.Conn
	wrote bool
}

func (s *starved) Write(p []byte) (int, error) {
	n, err := s.Conn.Write(p)
	if !s.wrote {
		s.wrote = true
		time.Sleep(200 * time.Millisecond)
	}
	return n, err
}

func TestABackendThatWasSlowToOpenLosesNoAnswer(t *testing.T) {
	pg := pgtest.Start(t, pgtest.Options{})
	pool := backend.NewPool(func(ctx context.Context, role string, _ map[string]string) (*pgconn.PgConn, error) {
		config, err := pgconn.ParseConfig("host=/ sslmode=disable dbname=" + postgres.Database + " user=" + role)
		require.NoError(t, err)
		config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) {
			conn, err := pg.Dial(ctx)
			return &starved{Conn: conn}, err
		}
		return pgconn.ConnectConfig(ctx, config)
	}, 1)
	run, end := context.WithTimeout(t.Context(), 30*time.Second)
	defer end()
	b, err := pool.Open(backend.Spec{Postgres: run, Role: postgres.Superuser})
	require.NoError(t, err)
	defer pool.Discard(b)

	b.Sync(0)
	require.NoError(t, b.Send())
	answer, err := b.Next()
	require.NoError(t, err)
	require.Equal(t, byte('Z'), answer.Type())
}
