package serve_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/owners"
	"zoneproof/internal/wire"
)

func TestEachStepEndsInItsOwnMessages(t *testing.T) {
	n := startNode(t, 2)
	for range 2 { // the second time from the cache
		require.Equal(t, "TDDC", n.must(query("SELECT k FROM t")).kinds)
		require.Equal(t, "C", n.must(query("UPDATE t SET n = 0")).kinds)
		require.Equal(t, "I", n.must(query("")).kinds)
		require.Equal(t, "HddcC", n.must(query("COPY t TO STDOUT")).kinds)
		require.Equal(t, "tTtn", n.must([]wire.Step{{Op: wire.Describe, SQL: "SELECT $1::int"}, {Op: wire.Describe, SQL: "DELETE FROM t"}}).kinds)
		require.Equal(t, "2DC", n.must(increment(1)).kinds)
		require.Equal(t, "NC", n.must(query("DO $$BEGIN RAISE NOTICE 'hello'; END$$")).kinds)
	}
	require.Equal(t, "1", n.counter(1))

	x := n.begin()
	require.Equal(t, "2T", x.do(wire.Stay, prepared("SELECT k FROM t ORDER BY k")[:1], []wire.Step{{Op: wire.DescribePortal}}).kinds)
	require.Equal(t, "Ds", x.do(wire.Stay, []wire.Step{{Op: wire.Execute, MaxRows: 1}}).kinds)
	last := x.do(wire.Commit, []wire.Step{{Op: wire.Execute}, {Op: wire.ClosePortal}})
	require.Equal(t, "DC3", last.kinds)
	require.Equal(t, []string{"2"}, last.rows)
}

func TestTransactions(t *testing.T) {
	n := startNode(t, 2)
	x := n.begin(block)
	x.do(wire.Stay, flagged(wire.NoSnapshot, query("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")))
	require.False(t, x.do(wire.Stay, query("SELECT 1")).Wrote)
	x.send(wire.Stay, increment(1), flagged(wire.NoSnapshot, query("SAVEPOINT s")), query("SELECT 1/0"), increment(2)).expectError("22012")
	x.send(wire.Stay, query("SELECT 1")).expectError("25P02")
	require.True(t, x.do(wire.Stay, flagged(wire.NoSnapshot, query("ROLLBACK TO s"))).Wrote)
	require.Equal(t, []string{"serializable"}, x.do(wire.Stay, query("SHOW transaction_isolation")).rows)
	require.Equal(t, "0", n.counter(1))
	require.Empty(t, x.do(wire.Commit).Data)
	require.Equal(t, "1", n.counter(1))
	require.Equal(t, "0", n.counter(2))

	n.begin().do(wire.Rollback, increment(1))
	n.begin().send(wire.Commit, increment(1), query("SELECT 1/0")).expectError("22012")
	require.Equal(t, "1", n.counter(1))
	x.send(wire.Commit).expect(wire.Aborted)

	n.ddl("CREATE TABLE d (k int UNIQUE DEFERRABLE INITIALLY DEFERRED)")
	n.begin().send(wire.Commit, query("INSERT INTO d VALUES (1), (1)")).expectError("23505")
	n.must(flagged(wire.Maintenance, query("VACUUM t")))
}

func TestRefusals(t *testing.T) {
	n := startNode(t, 2)
	refused := n.begin().send(wire.Commit, query("DO $$BEGIN UPDATE t SET n = 9; COMMIT; END$$")).expectError("0A000")
	require.NotEmpty(t, refused.err.Hint)
	n.begin().send(wire.Commit, increment(1), query("COPY t FROM STDIN")).expectError("0A000")
	n.begin().send(wire.Commit, query("CREATE TABLE sneaky ()")).expectError("0A000")
	n.begin().send(wire.Commit, query("UPDATE t SET n = 9"), query(fmt.Sprintf("SELECT repeat('x', %d)", wire.MaxMessageBytes))).expectError("54000")
	require.Equal(t, "0", n.counter(1))

	for _, option := range []func(*wire.Open){settings("work_mem", "plenty"), func(o *wire.Open) { o.Role = "nobody" }} {
		x := n.begin(block, option)
		x.send(wire.Stay, increment(1)).expect(wire.Failed)
		x.send(wire.Stay, increment(1)).expectError("25P02")
		x.do(wire.Rollback)
	}
	n.begin(func(o *wire.Open) { o.Scope, o.Key = wire.OneKey, math.MaxUint64 }).by(owners.Founding(twoShards()), 0, math.MaxUint64).
		send(wire.Commit, increment(1)).expect(wire.WrongMap)
	n.begin(func(o *wire.Open) { o.Epoch++ }).send(wire.Commit, increment(1)).expect(wire.Unavailable)
	n.begin(onReplica).send(wire.Commit, query("SELECT 1")).expect(wire.NeedsPrimary)
	require.Equal(t, "0", n.counter(1))

	n.ddl("CREATE TABLE s (k int PRIMARY KEY)", "SELECT zoneproof.shard_table('s', 'k')")
	unkeyed := n.begin().send(wire.Commit, query("SELECT 7"), flagged(wire.Unkeyed, prepared("SELECT count(*) FROM s"))).expectError("0A000")
	require.Equal(t, "TDC2E", unkeyed.kinds, "the count of one shard must not show")
}

func TestCatalogVersions(t *testing.T) {
	n := startNode(t, 5)
	read := func() []wire.Step { return prepared("SELECT * FROM t WHERE k = 1") }
	n.must(read())
	stale, open, committing := n.begin(), n.begin(block), n.begin(block)
	open.do(wire.Stay, query("SELECT 1"))
	committing.do(wire.Stay, query("SELECT 1"))

	before := n.currentStatus().Catalog
	x := n.begin(block)
	x.do(wire.Stay, read(), flagged(wire.DDL, prepared("ALTER TABLE t ADD c int")), read())
	waiting := n.begin().send(wire.Commit, increment(1))
	failing := n.begin().send(wire.Commit, query("INSERT INTO t VALUES (3, 0, 0, 0)"))
	n.awaitLockWaiters(2)
	x.do(wire.Commit)
	require.Equal(t, before+1, n.currentStatus().Catalog, "the status comes before the reply")
	waiting.expect(wire.WrongCatalog)
	failing.expect(wire.WrongCatalog)
	stale.send(wire.Commit, read()).expect(wire.WrongCatalog)
	open.send(wire.Stay, read()).expect(wire.WrongCatalog)
	committing.do(wire.Commit)
	require.Equal(t, "0", n.counter(1))

	n.must(read())
	answer := n.call(wire.Call{Catalog: &wire.GetCatalog{}})
	require.Equal(t, before+1, answer.Catalog.Version)
	require.Equal(t, []string{"k", "n", "c"}, answer.Catalog.Relations[0].Columns)
}

func TestNoSessionStatePassesBetweenStreams(t *testing.T) {
	n := startNode(t, 1)
	n.ddl("CREATE SEQUENCE q", `CREATE FUNCTION litter() RETURNS void LANGUAGE plpgsql AS $$BEGIN
		PERFORM set_config('app.user', 'eve', false), set_config('TimeZone', 'Asia/Tokyo', false), pg_advisory_lock(1), nextval('q');
		EXECUTE 'DECLARE c CURSOR WITH HOLD FOR SELECT 1';
		LISTEN news;
	END$$`)
	litter := func() []wire.Step { return query("SELECT litter()") }
	pid := n.must(query("SELECT pg_backend_pid()")).rows
	for name, steps := range map[string]func(){
		"read":     func() { n.must(litter()) },
		"write":    func() { n.must(litter(), query("UPDATE t SET n = 1")) },
		"flagged":  func() { n.must(flagged(wire.Writes, litter())) },
		"rollback": func() { n.begin().do(wire.Rollback, litter()) },
		"error":    func() { n.begin().send(wire.Commit, litter(), query("SELECT 1/0")).expect(wire.Failed) },
	} {
		steps()
		state := n.must(query(`SELECT concat_ws(' ', nullif(current_setting('app.user', true), ''), current_setting('TimeZone'),
			(SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'), (SELECT count(*) FROM pg_cursors WHERE name = 'c'),
			(SELECT count(*) FROM pg_listening_channels()))`))
		require.Equal(t, []string{"UTC 0 0 0"}, state.rows, name)
		n.begin().send(wire.Commit, query("SELECT currval('q')")).expectError("0A000")
	}
	require.Equal(t, pid, n.must(query("SELECT pg_backend_pid()")).rows, "one backend served them all")
}

func TestSettings(t *testing.T) {
	n := startNode(t, 1)
	midnight := func() []wire.Step { return prepared("SELECT extract(epoch FROM '1970-01-02'::timestamptz)::int") }
	tokyo := settings("TimeZone", "Asia/Tokyo", "default_transaction_read_only", "on")
	for range 2 {
		for range 2 {
			x := n.begin(tokyo)
			got := x.do(wire.Stay, midnight())
			require.Equal(t, []string{"54000"}, got.rows)
			require.Empty(t, got.changes)
			require.Empty(t, x.do(wire.Commit).Data)
		}
		n.begin(tokyo).send(wire.Commit, increment(1)).expectError("25006")
		got := n.must(midnight(), increment(1))
		require.Equal(t, "86400", got.rows[0])
		require.Empty(t, got.changes)
	}
	got := n.must(flagged(wire.NoSnapshot, query("SET TimeZone = 'Asia/Tokyo'")), midnight())
	require.Equal(t, []string{"TimeZone=Asia/Tokyo"}, got.changes)
	require.Equal(t, []string{"54000"}, got.rows)

	// A literal that was read under a function's setting must not stay in the cache.
	noon := func() []wire.Step { return prepared("SELECT extract(epoch FROM '1970-01-01 12:00'::timestamptz)::int") }
	n.must(query("SELECT set_config('TimeZone', 'Asia/Tokyo', true)"), noon())
	require.Equal(t, []string{"43200"}, n.must(noon()).rows)
	for _, sql := range []string{"SELECT 'now'::timestamptz", "SELECT 'now()'::timestamptz", "SELECT '_now'::timestamptz"} {
		require.NotEqual(t, n.must(prepared(sql)).rows, n.must(prepared(sql)).rows, sql)
	}
}

func TestStatementCache(t *testing.T) {
	n := startNode(t, 1)
	n.ddl("CREATE FUNCTION forget() RETURNS int LANGUAGE plpgsql AS $$BEGIN EXECUTE 'DEALLOCATE ALL'; RETURN 1; END$$")
	for range 2 {
		n.begin().send(wire.Commit, prepared("SELECT nonsense"), prepared("SELECT 'skipped'")).expectError("42703")
	}
	require.Equal(t, []string{"skipped"}, n.must(prepared("SELECT 'skipped'")).rows)

	var many [][]wire.Step
	for i := range 700 {
		many = append(many, prepared(fmt.Sprint("SELECT ", i%600, " -- ", strings.Repeat("x", 1000))))
	}
	for range 2 {
		require.Equal(t, "99", n.must(many...).rows[699])
	}

	require.Equal(t, []string{"1", "1"}, n.must(increment(1), prepared("SELECT forget()")).rows)
	x := n.begin(block)
	x.do(wire.Stay, prepared("SELECT forget()"))
	x.do(wire.Commit, increment(1))
	require.Equal(t, "2", n.counter(1))
}

func TestBackendsAreSharedAmongRolesAndReplaced(t *testing.T) {
	n := startNode(t, 2)
	n.ddl("CREATE ROLE a LOGIN", "CREATE ROLE b LOGIN")
	const clients = "FROM pg_stat_activity WHERE usename IN ('a', 'b', 'app')"
	for _, role := range []string{"a", "b", owner, "a"} {
		got := n.begin(func(o *wire.Open) { o.Role = role }).do(wire.Commit, query("SELECT session_user"))
		require.Equal(t, []string{role}, got.rows)
		require.Equal(t, "t", n.value("SELECT count(*) <= 2 "+clients))
	}
	n.value("SELECT count(pg_terminate_backend(pid, 10000)) " + clients)
	n.must(increment(1))

	x := n.begin(block)
	x.do(wire.Stay, increment(1))
	n.value("SELECT count(pg_terminate_backend(pid, 10000)) " + clients)
	require.Empty(t, x.send(wire.Commit).expect(wire.Aborted).Data)
	require.Equal(t, "1", n.counter(1))
}

// awaitInertReads waits until reads skip the block, as PostgreSQL's own record shows.
func (n *node) awaitInertReads() {
	n.t.Helper()
	require.Eventually(n.t, func() bool {
		bind := prepared("SELECT 1")
		n.must(bind[:1], []wire.Step{{Op: wire.DescribePortal, Flags: wire.NoSnapshot}}, bind[1:])
		return n.value("SELECT count(*) > 0 FROM pg_stat_activity WHERE usename = 'app' AND query LIKE '%refuse_stranger%'") == "t"
	}, patience, 5*time.Millisecond)
}

func TestInertReads(t *testing.T) {
	n := startNode(t, 2)
	n.awaitInertReads()
	zone := func() []wire.Step { return prepared("SELECT current_setting('TimeZone')") }
	for range 2 {
		require.Equal(t, []string{"Asia/Tokyo"}, n.begin(settings("TimeZone", "Asia/Tokyo")).do(wire.Commit, zone()).rows)
		require.Equal(t, "2DC", n.must(zone()).kinds)
		require.Equal(t, []string{"UTC"}, n.must(zone()).rows)
		n.begin().send(wire.Commit, query("SELECT 1/0")).expectError("22012")
	}
	n.value("SELECT count(pg_terminate_backend(pid, 10000)) FROM pg_stat_activity WHERE usename = 'app'")
	n.must(zone())

	// The table becomes a view that writes, while a read of it waits for its lock.
	x := n.begin(block)
	for _, sql := range []string{
		"ALTER TABLE t RENAME TO old",
		"CREATE FUNCTION bump() RETURNS int LANGUAGE sql AS 'UPDATE old SET n = n + 1 RETURNING n'",
		"CREATE VIEW t AS SELECT bump() AS n",
	} {
		x.do(wire.Stay, flagged(wire.DDL, query(sql)))
	}
	read := n.begin().send(wire.Commit, query("SELECT n FROM t"))
	n.awaitLockWaiters(1)
	x.do(wire.Commit)
	read.expect(wire.WrongCatalog)
	require.Equal(t, "0", n.value("SELECT sum(n) FROM public.old"))
	n.awaitInertReads()
	require.True(t, n.must(query("SELECT n FROM t")).Wrote)
}
