package serve_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

func write(sql string) []wire.Step { return flagged(wire.Writes, prepared(sql)) }

// goesUnchecked runs a write, and reports whether no check followed it.
func (n *node) goesUnchecked() bool {
	x := n.begin(block)
	require.True(n.t, x.do(wire.Stay, write("UPDATE t SET n = n WHERE k = 2")).Wrote)
	defer x.do(wire.Rollback)
	return n.value("SELECT count(*) FROM pg_stat_activity WHERE state = 'idle in transaction' AND query LIKE '%n = n WHERE k = 2'") == "1"
}

func (n *node) awaitSteady() {
	for deadline := time.Now().Add(patience); !n.goesUnchecked(); time.Sleep(moment) {
		require.True(n.t, time.Now().Before(deadline), "every write is checked")
	}
}

func TestAnUncheckedWriteKnowsWhetherItWrote(t *testing.T) {
	n := startNode(t, 3)
	n.awaitSteady()
	for sql, wrote := range map[string]bool{
		"UPDATE t SET n = 0 WHERE k = 10":                                           false,
		"INSERT INTO t VALUES (1, 0) ON CONFLICT DO NOTHING":                        false,
		"INSERT INTO t SELECT k, 0 FROM generate_series(11, 20) k":                  true,
		"WITH x AS (DELETE FROM t WHERE k = 1) UPDATE t SET n = 0 WHERE k = 10":     true,
		"SELECT 1 FROM t WHERE k = 1 FOR UPDATE":                                    true,
		"WITH x AS (DELETE FROM t WHERE k = 10) SELECT * FROM generate_series(1,3)": false,
	} {
		x := n.begin(block)
		require.Equal(t, wrote, x.do(wire.Stay, write(sql)).Wrote, sql)
		x.do(wire.Rollback)
	}
}

func TestDDLThatBeginsDuringAnUncheckedWriteIsNoticed(t *testing.T) {
	n := startNode(t, 4)
	n.awaitSteady()
	holder := n.begin(block)
	holder.do(wire.Stay, write("UPDATE t SET n = 1 WHERE k = 1"))
	// It reaches the second table only after the DDL.
	late := n.begin(block).send(wire.Stay, write("UPDATE t SET n = 2 WHERE k = 1"), write("DELETE FROM later"))
	n.awaitLockWaiters(1)
	n.ddl("CREATE TABLE later (k int)")
	holder.do(wire.Rollback)
	late.expect(wire.WrongCatalog)
}

func TestWritesAreCheckedWhileDDLIsPrepared(t *testing.T) {
	n := startNode(t, 4)
	n.awaitSteady()
	x := n.begin(block)
	x.do(wire.Prepare, flagged(wire.DDL, query("CREATE TABLE later (k int)")))
	for end := time.Now().Add(2500 * time.Millisecond); time.Now().Before(end); time.Sleep(moment) { // two rounds of upkeep
		require.False(t, n.goesUnchecked())
	}
	n.call(wire.Call{Finish: &wire.Decision{GID: x.gid, Commit: true}})
	n.awaitSteady()
}
