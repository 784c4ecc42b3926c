package decode_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/decode"
	"zoneproof/internal/postgres/pgtest"
)

func TestASnapshotGivesItsOwnMomentsRowsOrIsInterrupted(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE FUNCTION trap() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN ASSERT current_user = 'app'; RETURN 1; END $$"))
	want := []string{"schema s.a", `insert s.a {"k":1} {"k":1,"v":"a","w":"w"}`, "schema s.b", `insert s.b {"k":1} {"k":1,"v":"b","w":1}`}
	swap := []any{ddl("ALTER TABLE s.a RENAME TO c"), ddl("ALTER TABLE s.b RENAME TO a"), ddl("ALTER TABLE s.c RENAME TO b")}
	for name, c := range map[string]struct {
		steps []any
		// waits says that the steps commit while the snapshot waits for their lock.
		waits bool
		err   error
	}{
		"swapped before":  {steps: swap},
		"swapped during":  {steps: swap, waits: true, err: decode.ErrOutdated},
		"indexed":         {steps: []any{ddl("CREATE INDEX ON s.a (v)")}},
		"truncated":       {steps: []any{ddl("TRUNCATE s.a")}, err: decode.ErrOutdated},
		"rewritten":       {steps: []any{ddl("ALTER TABLE s.a ALTER v TYPE text USING v || ''")}, waits: true, err: decode.ErrOutdated},
		"dropped":         {steps: []any{ddl("DROP TABLE s.a")}, err: decode.ErrOutdated},
		"column replaced": {steps: []any{ddl("ALTER TABLE s.a DROP v, ADD v text")}, err: decode.ErrOutdated},
		"code planted":    {steps: []any{ddl("CREATE INDEX ON s.b ((k + public.trap()))")}, err: changes.ErrRefused},
	} {
		s.commit(ddl("DROP SCHEMA IF EXISTS s CASCADE"), ddl("CREATE SCHEMA s"), ddl("CREATE TABLE s.a (k int PRIMARY KEY, v text, w text)"),
			ddl("CREATE TABLE s.b (k int PRIMARY KEY, v text, w int GENERATED ALWAYS AS (k) STORED)"),
			"INSERT INTO s.a VALUES (1, 'a', 'w')", "INSERT INTO s.b VALUES (1, 'b')")
		snapshot, err := decode.TakeSnapshot(t.Context(), s.Connect)
		require.NoError(t, err)
		require.NoError(t, s.run(append([]any{"BEGIN"}, c.steps...)...))
		if !c.waits {
			require.NoError(t, s.run("COMMIT"))
		}
		var lines []byte
		emitted := make(chan error)
		go func() {
			emitted <- snapshot.Emit(t.Context(), 3, func(block changes.Block) error {
				lines = append(lines, block.Body()...)
				return nil
			})
		}()
		if c.waits {
			s.awaitBlockedBy(s.client)
			require.NoError(t, s.run("COMMIT"))
		}
		require.ErrorIs(t, <-emitted, c.err, name)
		if c.err == nil {
			require.Equal(t, want, brief(parse(t, lines)), name)
		}
		require.NoError(t, snapshot.Close())
	}
}

// The stream's position then moves on from that of the last line, which an earlier release's consumer doesn't save.
func TestWALFollowsTheSnapshotOfAQuietShard(t *testing.T) {
	s := startShard(t)
	snapshot, err := decode.TakeSnapshot(t.Context(), s.Connect)
	require.NoError(t, err)
	require.Equal(t, "t", pgtest.Value(t, s.node, "SELECT pg_current_wal_flush_lsn() > '"+snapshot.Through.Resume().String()+"'"))
	require.NoError(t, snapshot.Close())
}

func TestTheFirstTableStaysDropped(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TABLE trial ()"), ddl("DROP TABLE trial"), ddl("CREATE TABLE orders ()"))
	aMonthPasses := "UPDATE zoneproof.definitions SET superseded = superseded - interval '31 days'"
	pgtest.Query(t, s.node, aMonthPasses)
	s.commit(ddl("ALTER TABLE orders ADD note text"))
	requireOrders := func() {
		lines, _, err := s.snapshot()
		require.NoError(t, err)
		require.Equal(t, []string{"schema public.orders"}, brief(lines))
	}
	requireOrders()

	// An earlier release has left the first definition by itself, and the migration mends that.
	pgtest.Query(t, s.node, `UPDATE zoneproof.definitions SET facts = '{"name": "public.trial", "leaves": [1]}' WHERE number = 1`)
	pgtest.Query(t, s.node, "SELECT zoneproof.record_definitions_now()")
	requireOrders()
}
