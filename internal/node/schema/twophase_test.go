package schema_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/wire"
)

// race runs f at once on each of some connections of the node.
func race(t *testing.T, conns []*pgconn.PgConn, f func(i int, conn *pgconn.PgConn) error) {
	var group errgroup.Group
	for i, conn := range conns {
		group.Go(func() error { return f(i, conn) })
	}
	require.NoError(t, group.Wait())
}

func TestRivalsAgreeOnOneOutcome(t *testing.T) {
	t.Parallel()
	b := withTables(t, 0)
	conns := make([]*pgconn.PgConn, 4)
	for i := range conns {
		conns[i] = b.Conn(t, postgres.Superuser)
	}
	for round := range 30 {
		gid := fmt.Sprint(`it's \ `, round)
		b.must("BEGIN", fmt.Sprintf("INSERT INTO venues VALUES (%d)", round),
			"PREPARE TRANSACTION '"+strings.ReplaceAll(gid, "'", "''")+"'")
		prepared, err := schema.ListPrepared(t.Context(), b.node)
		require.NoError(t, err)
		require.Len(t, prepared, 1)
		require.Equal(t, gid, prepared[0].GID)
		require.Positive(t, prepared[0].Age)

		commits := make([]bool, len(conns))
		race(t, conns, func(i int, conn *pgconn.PgConn) (err error) {
			commits[i], err = schema.Decide(t.Context(), conn, wire.Decision{GID: gid, Commit: (i+round)%2 == 0})
			return err
		})
		require.NotContains(t, commits, !commits[0])
		race(t, conns, func(i int, conn *pgconn.PgConn) error {
			return schema.Finish(t.Context(), conn, wire.Decision{GID: gid, Commit: commits[i]})
		})
		require.Equal(t, commits[0], b.value(fmt.Sprint("SELECT count(*) FROM venues WHERE id = ", round)) == "1")

		require.Equal(t, [][]string{{gid}}, pgtest.Query(t, b.node, "SELECT gid FROM zoneproof.decisions"))
		race(t, conns, func(_ int, conn *pgconn.PgConn) error { return schema.Forget(t.Context(), conn, gid) })
	}
}
