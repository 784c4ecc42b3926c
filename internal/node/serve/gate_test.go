package serve_test

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/wire"
)

const manyRows = "SELECT repeat('x', 1000) FROM generate_series(1, 5000)"

func (n *node) awaitAtGate(count int) {
	n.t.Helper()
	require.Eventually(n.t, func() bool { return n.seat.waiting() >= count }, patience, time.Millisecond)
}

func TestNothingLeavesBeforeTheGate(t *testing.T) {
	n := startNode(t, 4)
	rollingBack, failing := n.begin(block), n.begin(block)
	rollingBack.do(wire.Stay, increment(2))
	failing.do(wire.Stay, query("INSERT INTO t VALUES (3, 0)"))

	n.seat.shutGate()
	waiting := []*txn{
		rollingBack.send(wire.Rollback),
		failing.send(wire.Stay, query("SELECT 1/0")),
		n.begin().send(wire.Commit, increment(1)),
		n.begin().send(wire.Commit, increment(1)),
		n.begin().send(wire.Commit, query("SELECT n FROM t")),
		n.begin().send(wire.Commit, flagged(wire.Writes, query("SELECT 1"))),
		n.begin().send(wire.Commit, query("SELECT 1/0")),
		n.begin().send(wire.Commit, []wire.Step{{Op: wire.Describe, SQL: "SELECT * FROM t"}}),
		n.begin().send(wire.Commit, query("DO $$BEGIN RAISE NOTICE 'hello'; END$$")),
		n.begin().send(wire.Prepare, query("INSERT INTO t VALUES (4, 0)")),
		n.begin(block).send(wire.Stay, flagged(wire.Writes, query("UPDATE t SET n = 1 WHERE false"))),
		n.begin().send(wire.Commit, query(manyRows)),
	}
	calls := []<-chan wire.Answer{
		n.startCall(wire.Call{Catalog: &wire.GetCatalog{}}),
		n.startCall(wire.Call{Resolve: &wire.Resolve{Since: n.seat.Durable()}}),
		n.startCall(wire.Call{Decide: &wire.Decision{GID: "a"}}),
		n.startCall(wire.Call{Finish: &wire.Decision{GID: "b"}}),
		n.startCall(wire.Call{Forget: &wire.Decision{GID: "c"}}),
	}
	// More streams than backends reach the gate, and a row's lock is free meanwhile.
	n.awaitAtGate(len(waiting) + len(calls))
	n.awaitValue("2", "SELECT n FROM public.t WHERE k = 1")
	requireSilence(t, calls...)
	for i, x := range waiting {
		require.Empty(t, x.inbox, i)
	}
	n.seat.openGate()
	for _, x := range waiting {
		got := x.result()
		require.Contains(t, []wire.Outcome{wire.Done, wire.Failed}, got.Outcome)
		require.NotZero(t, got.Durable)
	}
	for _, call := range calls {
		require.False(t, within(t, call).Unavailable)
	}
}

func TestAnAnswerThatShowsNoWALNeedsOnlyTheEpochConfirmed(t *testing.T) {
	n := startNode(t, 4)
	calls := []wire.Call{{Catalog: &wire.GetCatalog{Unless: math.MaxInt32}}, {Fence: &wire.Fence{Resolves: make([]wire.Resolve, 1)}}}
	n.seat.shutGate()
	for _, call := range calls {
		require.False(t, n.call(call).Unavailable)
	}
	search := n.startCall(wire.Call{Fence: &wire.Fence{Resolves: []wire.Resolve{{}, {Since: n.seat.Durable()}}}})
	n.awaitAtGate(1)
	n.seat.fenced.Store(true)
	unconfirmed := []<-chan wire.Answer{search, n.startCall(calls[0]), n.startCall(calls[1])}
	n.awaitAtGate(len(unconfirmed))
	requireSilence(t, unconfirmed...)
}

func TestResultsAfterAWriteAreProvisional(t *testing.T) {
	n := startNode(t, 2)
	n.seat.shutGate()
	x := n.begin(block)
	require.True(t, x.do(wire.Stay, increment(1)).Wrote)
	require.Len(t, x.do(wire.Stay, query(manyRows)).rows, 5000)
	x.send(wire.Commit)
	requireSilence(t, x.inbox)
	n.seat.openGate()
	x.expect(wire.Done)

	// They still don't overtake what waits.
	n.seat.shutGate()
	x = n.begin(block).send(wire.Stay, query("SELECT repeat('x', 1000) FROM generate_series(1, 100)"), increment(1))
	requireSilence(t, x.inbox)
	n.seat.openGate()
	require.Equal(t, "2", x.expect(wire.Done).rows[100])
}

func TestTheEndOfAnEpoch(t *testing.T) {
	n := startNode(t, 8)
	n.ddl("CREATE FUNCTION add() RETURNS void LANGUAGE sql AS 'INSERT INTO t VALUES (9, 0)'")
	idle := n.begin(block)
	idle.do(wire.Stay, increment(2))
	blocked := n.begin(block).send(wire.Stay, increment(2))
	n.awaitLockWaiters(1)

	n.seat.shutGate()
	written := n.begin().send(wire.Commit, increment(1))
	hidden := n.begin().send(wire.Commit, query("SELECT add()"))
	preparing := n.begin().send(wire.Prepare, query("INSERT INTO t VALUES (4, 0)"))
	read := n.begin().send(wire.Commit, query("SELECT n FROM t"))
	failed := n.begin().send(wire.Commit, query("SELECT 1/0"))
	call := n.startCall(wire.Call{Decide: &wire.Decision{GID: "a", Commit: true}})
	n.awaitAtGate(6)
	streaming := n.begin().send(wire.Stay, query(manyRows))
	n.awaitAtGate(7)
	n.seat.become(wire.Joining)

	for _, x := range []*txn{written, hidden, preparing} {
		require.Empty(t, x.expect(wire.InDoubt).Data)
	}
	for _, x := range []*txn{idle, blocked, read, failed, streaming} {
		require.Empty(t, x.expect(wire.Aborted).Data)
	}
	require.True(t, within(t, call).Unavailable)
	require.Equal(t, "0", n.counter(2))
	n.begin().send(wire.Commit, increment(1)).expect(wire.Unavailable)
	require.Equal(t, wire.Joining, n.call(wire.Call{Inspect: &wire.Inspect{}}).Report.Role)
}

func TestACrashIsNotTheApplicationsError(t *testing.T) {
	n := startNode(t, 8)
	holder := n.begin(block)
	holder.do(wire.Stay, query("LOCK t"))
	staying := n.begin(block).send(wire.Stay, increment(1))
	committing := n.begin().send(wire.Commit, query("UPDATE t SET n = 5"))
	apart := n.begin().send(wire.Commit, increment(1)) // the commit of a declared write waits for its steps
	n.awaitLockWaiters(3)
	n.pg.Server.Kill()
	require.Empty(t, staying.expect(wire.Aborted).Data)
	require.Empty(t, apart.expect(wire.Aborted).Data)
	require.Empty(t, committing.expect(wire.InDoubt).Data)
	holder.send(wire.Commit).expect(wire.Aborted)
	n.begin().send(wire.Commit, increment(1)).expect(wire.Unavailable)
}

func TestReplicaReads(t *testing.T) {
	n := startNode(t, 1)
	n.seat.become(wire.Replica)
	pid := n.begin(onReplica).do(wire.Commit, query("SELECT pg_backend_pid()")).rows
	n.begin(onReplica).send(wire.Commit, increment(1)).expect(wire.NeedsPrimary)
	n.begin(onReplica, func(o *wire.Open) { o.After = math.MaxUint64 }).send(wire.Commit, query("SELECT 1")).expect(wire.NeedsPrimary)
	n.begin().send(wire.Commit, query("SELECT 1")).expect(wire.Unavailable)
	ahead := n.begin(onReplica)
	ahead.catalog++
	readOnly := func(o *wire.Open) { o.Begin = "BEGIN READ ONLY" }

	x := n.begin(onReplica, readOnly)
	x.do(wire.Stay, query("SELECT 1"))
	x.send(wire.Stay, increment(1)).expectError("25006")
	x.do(wire.Rollback)

	x = n.begin(onReplica, readOnly)
	x.do(wire.Stay, query("SELECT 1"))
	n.seat.become(wire.Primary)
	n.seat.shutGate()
	x.send(wire.Stay, query("SELECT 1"))
	n.awaitAtGate(1)
	requireSilence(t, x.inbox)
	n.seat.openGate()
	x.expect(wire.Done)
	x.do(wire.Commit)
	require.Equal(t, pid, n.must(query("SELECT pg_backend_pid()")).rows, "the pool stays warm")

	n.seat.become(wire.Replica)
	ahead.send(wire.Commit, query("SELECT 1")).expect(wire.NeedsPrimary)
	n.value("SELECT pg_advisory_lock(1)")
	x = n.begin(onReplica).send(wire.Commit, query("SELECT pg_advisory_xact_lock(1)"))
	n.awaitLockWaiters(1)
	n.seat.stale.Store(true)
	n.value("SELECT pg_advisory_unlock(1)")
	require.Empty(t, x.expect(wire.NeedsPrimary).Data)
}

func TestReplicasOfBusyShardsWarmTheirPool(t *testing.T) {
	n := startNode(t, 4)
	n.seat.become(wire.Replica)
	require.Eventually(t, func() bool {
		n.seat.durable.Add(1 << 20)
		return n.value("SELECT count(*) FROM pg_stat_activity WHERE usename = 'app'") == "4"
	}, patience, 20*time.Millisecond)
}

func TestDrain(t *testing.T) {
	n := startNode(t, 2)
	attempts := make(chan context.Context, 1)
	n.seat.switchover = func(_ context.Context, drain duty.Drain) error {
		_, err := drain(<-attempts)
		return err
	}
	x := n.begin(block)
	x.do(wire.Stay, increment(1))

	ctx, giveUp := context.WithCancel(t.Context())
	attempts <- ctx
	postponed := n.startCall(wire.Call{Switchover: &wire.Switchover{}})
	n.awaitStatus(func(s wire.Status) bool { return s.Handover && !s.Admitting })
	n.begin().send(wire.Commit, increment(2)).expect(wire.Unavailable)
	giveUp()
	require.Contains(t, within(t, postponed).Error, "still open")
	require.True(t, n.currentStatus().Admitting)
	n.must(increment(2))

	attempts <- t.Context()
	drained := n.startCall(wire.Call{Switchover: &wire.Switchover{}})
	n.awaitStatus(func(s wire.Status) bool { return !s.Admitting })
	n.seat.shutGate()
	x.send(wire.Commit, increment(1))
	requireSilence(t, drained)
	n.seat.openGate()
	x.expect(wire.Done)
	require.Empty(t, within(t, drained).Error)
}

func TestASequencesValueIsNeverProvisional(t *testing.T) {
	n := startNode(t, 2)
	n.ddl("CREATE SEQUENCE numbers", "CREATE TABLE numbered (id serial)")
	n.awaitJudge()
	n.seat.shutGate()
	drawing, inserting := n.begin(block), n.begin(block)
	drawing.send(wire.Stay, flagged(wire.Draws, query("SELECT nextval('numbers')")))
	require.True(t, inserting.do(wire.Stay, flagged(wire.Draws, query("INSERT INTO numbered DEFAULT VALUES"))).Wrote, "it shows no value")
	inserting.send(wire.Stay, query("TABLE numbered"))
	n.awaitAtGate(2)
	requireSilence(t, drawing.inbox, inserting.inbox)
	n.seat.openGate()
	drawing.expect(wire.Done)
	inserting.expect(wire.Done)

	n.seat.shutGate()
	require.Len(t, inserting.do(wire.Stay, query("TABLE numbered")).rows, 1, "the value is durable by now")
}

func TestAReplicaGivesNoAnswerToARequestThatOutlastedALapse(t *testing.T) {
	n := startNode(t, 4)
	n.seat.become(wire.Replica)
	holder := n.seat.pg.Conn(t, postgres.Superuser)
	pgtest.Query(t, holder, "BEGIN; LOCK public.t")
	report := n.begin(onReplica).send(wire.Commit, query("SELECT n FROM t"))
	n.awaitLockWaiters(1)
	n.seat.lapses.Add(1)
	pgtest.Query(t, holder, "COMMIT")
	report.expect(wire.NeedsPrimary)
	n.begin(onReplica).do(wire.Commit, query("SELECT n FROM t"))
}
