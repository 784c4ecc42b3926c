package pgtest_test

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
)

func TestPrimaryServesAnyRole(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.Options{})
	pgtest.Query(t, primary.Conn(t, postgres.Superuser), "CREATE ROLE app LOGIN")
	require.Equal(t, "app", pgtest.Value(t, primary.Conn(t, "app"), "SELECT current_user"))
}

func TestScratchRunsAStockStandby(t *testing.T) {
	t.Parallel()
	scratch := pgtest.NewScratch(t)
	scratch.InitDB("a")
	primary := scratch.Serve("a")
	scratch.MustRun("pg_basebackup", "-d", primary.URL, "-D", scratch.ProgramPath("b"), "-R", "-c", "fast", "--no-sync")
	conn, err := pgconn.Connect(t.Context(), scratch.Serve("b").URL)
	require.NoError(t, err)
	require.Equal(t, "t", pgtest.Value(t, conn, "SELECT pg_is_in_recovery()"))
	require.NoError(t, conn.Close(t.Context()))
}
