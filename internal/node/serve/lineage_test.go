package serve_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

func TestABackendOutlivesDDLThatOnlyChangesTables(t *testing.T) {
	n := startNode(t, 4)
	// DDL takes the backend that came back last, and spends it.
	backendAfter := func(ddl string) (before, after string) {
		spare, kept := n.begin(block), n.begin(block)
		spare.do(wire.Stay, query("SELECT 1"))
		before = kept.do(wire.Stay, prepared("SELECT pg_backend_pid(), * FROM t LIMIT 1")).rows[0]
		kept.do(wire.Commit)
		spare.do(wire.Commit)
		n.ddl(ddl)
		return before, n.must(prepared("SELECT pg_backend_pid(), * FROM t LIMIT 1")).rows[0]
	}
	n.ddl("CREATE TABLE first (k int)")
	before, after := backendAfter("ALTER TABLE t ADD COLUMN note text")
	require.Equal(t, before, after, "and it has forgotten the statement's old columns")

	for _, ddl := range []string{
		"CREATE ROLE other LOGIN",
		"CREATE FUNCTION typed() RETURNS text LANGUAGE plpgsql AS 'DECLARE v t.note%TYPE; BEGIN RETURN v; END'",
		"ALTER TABLE t ALTER note TYPE varchar(3)",
	} {
		before, after = backendAfter(ddl)
		require.NotEqual(t, before, after, ddl)
	}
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
