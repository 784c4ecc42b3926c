package serve_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

func TestABackendOutlivesDDLThatOnlyChangesTables(t *testing.T) {
	n := startNode(t, 4)
	// DDL may spend one backend, and the node may open others. Three of four must still have one in common.
	backends := func() (pids []string) {
		for range 3 {
			open := n.begin(block)
			pids = append(pids, open.do(wire.Stay, prepared("SELECT pg_backend_pid(), * FROM t LIMIT 1")).rows[0])
			defer open.do(wire.Commit)
		}
		return pids
	}
	outliving := func(ddl string) []string {
		before := backends()
		n.ddl(ddl)
		return slices.DeleteFunc(backends(), func(pid string) bool { return !slices.Contains(before, pid) })
	}
	n.ddl("CREATE TABLE first (k int)")
	require.NotEmpty(t, outliving("ALTER TABLE t ADD COLUMN note text"), "and it has forgotten the statement's old columns")

	for _, ddl := range []string{
		"CREATE ROLE other LOGIN",
		"CREATE FUNCTION typed() RETURNS text LANGUAGE plpgsql AS 'DECLARE v t.note%TYPE; BEGIN RETURN v; END'",
		"ALTER TABLE t ALTER note TYPE varchar(3)",
	} {
		require.Empty(t, outliving(ddl), ddl)
	}
}

func TestOnlyPlainDDLLeavesItsBackendToOthers(t *testing.T) {
	n := startNode(t, 4)
	survives := func(ddl string) bool {
		n.awaitJudge()
		open := n.begin(block)
		pid := open.do(wire.Stay, query("SELECT zoneproof.backend_pid()")).rows[0]
		open.do(wire.Stay, flagged(wire.DDL, query(ddl)))
		open.do(wire.Rollback)
		if n.value("SELECT count(*) FROM pg_stat_activity WHERE pid = "+pid) == "0" {
			return false
		}
		// The node may be warming it, so the backends that streams get meanwhile are spent.
		for deadline := time.Now().Add(patience); ; {
			next := n.begin(block)
			if next.do(wire.Stay, query("SELECT zoneproof.backend_pid()")).rows[0] == pid {
				next.do(wire.Commit)
				return true
			}
			next.do(wire.Stay, flagged(wire.DDL, query("CREATE FUNCTION spent() RETURNS int LANGUAGE sql RETURN 1")))
			next.do(wire.Rollback)
			require.True(t, time.Now().Before(deadline), "after %s the backend lives on, and serves nobody", ddl)
		}
	}
	n.ddl("CREATE TABLE setting (a text CHECK (set_config('app.note', a, false) <> ''))")
	for _, ddl := range []string{"CREATE TABLE fresh (id serial, at timestamptz DEFAULT now())", "CREATE INDEX ON t (n)", "TRUNCATE t"} {
		require.True(t, survives(ddl), ddl)
	}
	for _, ddl := range []string{
		"CREATE TABLE fresh (a text DEFAULT set_config('app.note', 'behind', false))",
		"ALTER TABLE setting ALTER a TYPE varchar(9)",
		"CREATE FUNCTION f() RETURNS int LANGUAGE sql RETURN 1",
	} {
		require.False(t, survives(ddl), ddl)
	}
	n.ddl("CREATE FUNCTION f() RETURNS int LANGUAGE sql RETURN 1")
	require.False(t, survives("TRUNCATE t"), "which could fire a trigger")
}

func TestLagHoldsBackWritesAndNotReads(t *testing.T) {
	n := startNode(t, 4)
	n.awaitInertReads()
	n.seat.pause.Store(int64(time.Hour))
	n.must(increment(1))
	n.begin(func(o *wire.Open) { o.Patience = moment }).send(wire.Commit, increment(1)).expect(wire.Overloaded)
	waiting := n.begin().send(wire.Commit, increment(1))
	n.must(query("SELECT n FROM t"))
	require.Equal(t, "1", n.counter(1))
	n.seat.pause.Store(0)
	waiting.expect(wire.Done)
}
