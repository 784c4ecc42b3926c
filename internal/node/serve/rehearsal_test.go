package serve_test

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/link"
	"zoneproof/internal/node/serve/backend"
	"zoneproof/internal/postgres"
	"zoneproof/internal/wire"
)

// dialOwnRepertoire has a replica learn what the same node ran as a primary.
func (n *node) dialOwnRepertoire(ctx context.Context, _ link.Purpose) (net.Conn, error) {
	near, far := net.Pipe()
	go func() { _ = n.server.ServeRepertoire(ctx, far, "") }()
	return near, nil
}

// Parsing locks only a table, and planning its indexes too.
func TestAReplicaPlansAStatementWithParameters(t *testing.T) {
	n := startNode(t, 4)
	n.ddl("CREATE TABLE planned (k int PRIMARY KEY)")
	n.awaitJudge()
	n.seat.gate.Lock()
	n.seat.free = true
	n.seat.gate.Unlock()
	for range 400 {
		n.must([]wire.Step{{Op: wire.Bind, SQL: "DELETE FROM planned WHERE k = $1", Values: backend.AppendValues(nil, make([]byte, 4))}, {Op: wire.Execute}})
	}
	require.NoError(t, n.pg.Conn(t, postgres.Superuser).Exec(t.Context(),
		"BEGIN; SET LOCAL event_triggers = off; ALTER INDEX public.planned_pkey SET TABLESPACE pg_default").Close())
	n.seat.become(wire.Replica)
	require.Equal(t, "public.planned_pkey", n.awaitBusily(t, awaitedRelation))
}

const awaitedRelation = "SELECT coalesce(min(relation::regclass::text), '') FROM pg_locks WHERE NOT granted"

// awaitBusily has the node count as busy until a query gives a value.
func (n *node) awaitBusily(t *testing.T, sql string) (value string) {
	require.Eventually(t, func() bool {
		n.seat.durable.Add(1 << 20)
		value = n.value(sql)
		return value != ""
	}, patience, 20*time.Millisecond)
	return value
}

func TestAReplicaPlansItsPrimarysTameStatementsAndRunsNone(t *testing.T) {
	n := startNode(t, 4)
	n.ddl("CREATE TABLE planned (k int)", "CREATE TABLE untouched (k int)",
		"CREATE FUNCTION folded() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'")
	n.awaitJudge()
	// With its position standing still, the node doesn't count as busy and rehearse early, however long these requests take.
	n.seat.gate.Lock()
	n.seat.free = true
	n.seat.gate.Unlock()
	// One request in 16 is counted. The commoner statement would be planned first.
	tame, runsCode := query("INSERT INTO planned VALUES (1)"), query("INSERT INTO untouched VALUES (folded())")
	for range 400 {
		n.must(slices.Concat(tame, runsCode, runsCode))
	}

	// Whoever plans a statement waits for its table's lock.
	locker := n.pg.Conn(t, postgres.Superuser)
	require.NoError(t, locker.Exec(t.Context(), "BEGIN; LOCK public.planned, public.untouched IN EXCLUSIVE MODE").Close())
	n.seat.become(wire.Replica)
	require.Equal(t, "public.planned", n.awaitBusily(t, awaitedRelation))
	require.NoError(t, locker.Exec(t.Context(), "COMMIT").Close())
	n.awaitBusily(t, "SELECT CASE WHEN count(*) = 4 THEN 'all' ELSE '' END FROM pg_stat_activity WHERE usename = 'app'")
	require.Equal(t, "400", n.value("SELECT count(*) FROM public.planned"))
}

func TestABackendHasPlannedTheCheckOfARowBeforeItsFirstWrite(t *testing.T) {
	n := startNode(t, 4)
	n.ddl("CREATE TABLE planned (k int)", "SELECT zoneproof.shard_table('planned', 'k')")
	n.awaitJudge()
	require.NoError(t, n.pg.Conn(t, postgres.Superuser).Exec(t.Context(), "SET event_triggers = off; GRANT pg_read_all_stats TO app").Close())
	n.seat.gate.Lock()
	n.seat.free = true
	n.seat.gate.Unlock()
	for range 400 {
		n.must(query("SELECT 1"))
	}
	n.seat.become(wire.Replica)
	planned := query("SELECT count(*) > 0 FROM pg_backend_memory_contexts WHERE name = 'CachedPlan' AND ident LIKE '%is_own' || '_hash%'")
	for deadline := time.Now().Add(patience); n.begin(onReplica).do(wire.Commit, planned).rows[0] != "t"; time.Sleep(100 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "no backend has rehearsed it")
		n.seat.durable.Add(1 << 20)
	}
}
