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
		require.Equal(t, []string{gid}, prepared)

		commits := make([]bool, len(conns))
		race(t, conns, func(i int, conn *pgconn.PgConn) (err error) {
			commits[i], _, err = schema.Decide(t.Context(), conn, wire.Decision{GID: gid, Commit: (i+round)%2 == 0})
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

func TestADroppedAbortStillStands(t *testing.T) {
	t.Parallel()
	b := withTables(t, 0)
	decide := func(gid string, commit bool) [2]bool {
		recorded, ended, err := schema.Decide(t.Context(), b.node, wire.Decision{GID: gid, Commit: commit})
		require.NoError(t, err)
		return [2]bool{recorded, ended}
	}
	var sweeper schema.Sweeper
	sweep := func() (leftovers []string, kept string) {
		leftovers, err := sweeper.Sweep(t.Context(), b.node, 0)
		require.NoError(t, err)
		return leftovers, pgtest.Value(t, b.node, "SELECT string_agg(gid, ' ' ORDER BY gid) FROM zoneproof.decisions")
	}
	b.must("BEGIN", "INSERT INTO venues VALUES (1)", "PREPARE TRANSACTION 'won'")
	require.Equal(t, [2]bool{true, false}, decide("won", true))
	require.NoError(t, schema.Finish(t.Context(), b.node, wire.Decision{GID: "won", Commit: true}))

	// Another shard's part was settled while this one's had yet to be prepared. It has no transaction id until then.
	b.must("BEGIN", "SELECT pg_advisory_xact_lock(1)")
	require.Equal(t, [2]bool{false, true}, decide("lost", false))
	for _, step := range []string{"SELECT 1", "INSERT INTO venues VALUES (2)", "PREPARE TRANSACTION 'lost'"} {
		b.must(step)
		_, kept := sweep()
		require.Equal(t, "lost won", kept)
	}
	require.Equal(t, [2]bool{false, false}, decide("lost", true))
	require.NoError(t, schema.Finish(t.Context(), b.node, wire.Decision{GID: "lost"}))
	leftovers, kept := sweep()
	require.Equal(t, []string{"won"}, leftovers)
	require.Equal(t, "won", kept)

	require.Equal(t, [2]bool{false, true}, decide("lost", true))
	_, kept = sweep()
	require.Equal(t, "won", kept)
}
