package decode_test

import (
	"fmt"
	"sync"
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
		snapshot, err := decode.TakeSnapshot(t.Context(), s.Connect, s.wal())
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
	snapshot, err := decode.TakeSnapshot(t.Context(), s.Connect, s.wal())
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

func TestAChangeOfATypeInterruptsASnapshotBeforeItGarblesARow(t *testing.T) {
	s := startShard(t)
	for change, want := range map[ddl]error{
		"ALTER TYPE s.price DROP ATTRIBUTE fee":         decode.ErrOutdated,
		"ALTER TYPE s.state RENAME VALUE 'free' TO 'f'": decode.ErrOutdated,
		"ALTER SEQUENCE s.named RENAME TO renamed":      decode.ErrOutdated,
		"ALTER TYPE s.state ADD VALUE 'sold'":           nil,
	} {
		// With many rows the change comes while the table is read, and with one just before.
		for _, rows := range []int{1, 20000} {
			require.NoError(t, s.try(ddl("DROP SCHEMA IF EXISTS s CASCADE"), ddl("CREATE SCHEMA s"), ddl("CREATE SEQUENCE s.named"),
				ddl("CREATE TYPE s.price AS (fee int, net int)"), ddl("CREATE TYPE s.state AS ENUM ('free')"), ddl("CREATE TABLE s.t (p s.price, s s.state, r regclass)"),
				fmt.Sprintf("INSERT INTO s.t SELECT '(5,100)', 'free', 's.named' FROM generate_series(1, %d)", rows)))
			snapshot, err := decode.TakeSnapshot(t.Context(), s.Connect, s.wal())
			require.NoError(t, err)
			alter := sync.OnceFunc(func() { require.NoError(t, s.try(change)) })
			if rows == 1 {
				alter()
			}
			require.ErrorIs(t, snapshot.Emit(t.Context(), 3, func(block changes.Block) error {
				for _, line := range parse(t, block.Body()) {
					require.True(t, line.Op == changes.Schema || string(line.After) == `{"p":{"fee":5,"net":100},"s":"free","r":"s.named"}`, "%s", line.After)
				}
				alter()
				return nil
			}), want, change)
			require.NoError(t, snapshot.Close())
		}
	}
}

func TestASnapshotIsRefusedOnlyForAnIndexThatCanRunUsersCode(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE EXTENSION citext"), ddl("CREATE TYPE state AS ENUM ('free', 'sold')"), ddl("CREATE DOMAIN checked AS int"),
		ddl("CREATE TABLE t (k int, s state, c citext, g int GENERATED ALWAYS AS (k) STORED)"))
	for index, want := range map[ddl]error{
		"(k) WHERE s = 'free'":                  nil,
		"(k) WHERE s = ANY ('{free}'::state[])": nil,
		"(citext_hash(c)) WHERE c <> 'x'":       nil,
		"((k::checked))":                        changes.ErrRefused,
		"((ARRAY[k]::checked[]))":               changes.ErrRefused,
	} {
		s.commit(ddl("DROP INDEX IF EXISTS i"), "CREATE INDEX i ON t "+index)
		_, _, err := s.snapshot()
		require.ErrorIs(t, err, want, index)
	}
}
