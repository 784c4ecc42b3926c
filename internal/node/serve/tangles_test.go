package serve_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

const upsertNote = "INSERT INTO notes VALUES (1, (SELECT string_agg(md5(g::text), '') FROM generate_series(1, 500) g)) ON CONFLICT DO NOTHING"

// startTangler has a slot, as a shard with a change stream does, and an IMMUTABLE function that deletes.
func startTangler(t *testing.T) *node {
	n := startNode(t, 0)
	n.value("SELECT pg_create_logical_replication_slot('undecoded', 'pgoutput')")
	n.ddl("CREATE TABLE spare (k int)", "CREATE TABLE notes (k int PRIMARY KEY, v text)", "CREATE TABLE jobs (k int)",
		"CREATE FUNCTION tidy() RETURNS int LANGUAGE plpgsql AS 'BEGIN DELETE FROM public.spare; RETURN 1; EXCEPTION WHEN division_by_zero THEN RETURN 0; END'",
		"CREATE FUNCTION rank(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.tidy(); END'")
	n.must(write("INSERT INTO spare VALUES (1)"))
	n.awaitJudge()
	return n
}

func (n *node) requireTangleRefused(x *txn) {
	n.t.Helper()
	require.Contains(n.t, x.expectError("0A000").err.Message, "in the midst of INSERT ON CONFLICT")
	require.Equal(n.t, "0 1", n.value("SELECT concat_ws(' ', (SELECT count(*) FROM public.notes), (SELECT count(*) FROM public.spare))"))
}

func TestATangledDeleteCrashesNoWalsender(t *testing.T) {
	n := startTangler(t)
	ddl := func(sql string) []wire.Step { return flagged(wire.DDL|wire.Writes, query(sql)) }
	refused := func(name string, requests ...[]wire.Step) {
		t.Log(name)
		x := n.begin(block)
		for _, steps := range requests {
			x.do(wire.Stay, steps)
		}
		n.requireTangleRefused(x.send(wire.Commit))
	}
	refused("an index that comes and goes", ddl("CREATE INDEX ranks ON notes (rank(k))"), write(upsertNote), ddl("DROP INDEX ranks"))

	n.ddl("CREATE DOMAIN tidied AS int CHECK (query_to_xml('SELECT public.tidy()', true, true, '') IS NOT NULL)")
	for _, index := range []string{"((k::tidied))", "(k) WHERE rank(k) = 1"} {
		n.ddl("CREATE INDEX ranks ON notes " + index)
		n.awaitJudge()
		n.requireTangleRefused(n.begin().send(wire.Commit, write(upsertNote)))
		n.ddl("DROP INDEX ranks")
	}

	n.ddl("CREATE INDEX ON notes (rank(k))",
		"CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN "+upsertNote+"; RETURN NULL; END $$",
		"CREATE CONSTRAINT TRIGGER note AFTER INSERT ON jobs INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()")
	n.awaitJudge()
	refused("a savepoint", savepoint("SAVEPOINT a"), write(upsertNote), savepoint("RELEASE a"))
	refused("a count that is cleared", write(upsertNote), write("TRUNCATE spare"))
	refused("a deferred trigger", write("INSERT INTO jobs VALUES (1)"))
	prepare := n.begin(block)
	prepare.do(wire.Stay, write(upsertNote))
	prepare.gid = "tangled"
	n.requireTangleRefused(prepare.send(wire.Prepare))

	t.Log("a delete that is undone, or that comes after the upsert, is no reason")
	x := n.begin(block)
	x.do(wire.Stay, savepoint("SAVEPOINT a"), write(upsertNote))
	x.do(wire.Stay, savepoint("ROLLBACK TO a"))
	x.do(wire.Commit, write("DELETE FROM spare"), write(upsertNote), write("DELETE FROM t"))
	require.Equal(t, "1", n.value("SELECT count(*) FROM public.notes"))
	n.value("SELECT count(*) FROM pg_logical_slot_get_binary_changes('undecoded', NULL, NULL, 'proto_version', '1', 'publication_names', 'zoneproof')")
}

func TestADroppedCheckHidesNoTangle(t *testing.T) {
	n := startTangler(t)
	const add, drop = "ALTER DOMAIN tidied ADD CONSTRAINT tidy CHECK (rank(VALUE) = 1)", "ALTER DOMAIN tidied DROP CONSTRAINT tidy"
	n.ddl("CREATE DOMAIN tidied AS int", add, "CREATE INDEX ON notes ((k::tidied))")
	n.awaitJudge()
	x := n.begin(block)
	x.do(wire.Stay, write(upsertNote))
	x.do(wire.Stay, flagged(wire.DDL|wire.Writes, query(drop)))
	n.requireTangleRefused(x.send(wire.Commit))

	n.ddl(drop, "CREATE EXTENSION hstore", "CREATE TYPE filled AS (k tidied)", "CREATE INDEX ON jobs (((NULL::filled #= hstore('k', k::text)) IS NULL))")
	require.Equal(t, "jobs notes", n.value("SELECT string_agg(relname, ' ' ORDER BY relname) FROM zoneproof.indexed_by_code JOIN pg_class ON oid = relid"),
		"an open transaction may have run the check")
}

// A replica may be decoding all the same.
func TestAPrimaryWithNoSlotRefusesATangle(t *testing.T) {
	n := startTangler(t)
	n.ddl("CREATE INDEX ON notes (rank(k))")
	n.awaitJudge()
	n.value("SELECT count(pg_drop_replication_slot(slot_name)) FROM pg_replication_slots")
	n.requireTangleRefused(n.begin().send(wire.Commit, write(upsertNote)))
	n.must(write("INSERT INTO notes VALUES (2)"))
}

func savepoint(sql string) []wire.Step { return flagged(wire.NoSnapshot, query(sql)) }

func TestAnUnannouncedIndexCannotTangle(t *testing.T) {
	n := startTangler(t)
	n.ddl("CREATE FUNCTION count_job() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE t SET n = n + 1 WHERE k = 1; RETURN NULL; END'",
		"CREATE CONSTRAINT TRIGGER counts AFTER INSERT ON jobs INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION count_job()")
	n.awaitJudge()
	holder := n.begin(block)
	holder.do(wire.Stay, increment(1))
	unsuspected := n.begin().send(wire.Commit, write("INSERT INTO jobs VALUES (1)"))
	n.awaitLockWaiters(1)
	build := n.begin().send(wire.Commit, flagged(wire.Maintenance, query("CREATE INDEX CONCURRENTLY ranks ON notes (rank(k))")))
	requireSilence(t, build.inbox)
	require.Equal(t, "0", n.value("SELECT count(*) FROM pg_class WHERE relname = 'ranks'"), "that commit's trigger could use it")
	holder.do(wire.Commit)
	unsuspected.expect(wire.Done)
	build.expect(wire.Done)

	n.requireTangleRefused(n.begin().send(wire.Commit, write(upsertNote)))
}

func TestOnlyASuspectHasItsWALRead(t *testing.T) {
	n := startTangler(t)
	reads := func(steps ...[]wire.Step) (wal int64, asked string) {
		n.awaitJudge()
		n.value("SELECT zoneproof.pg_stat_statements_reset(0::oid)")
		before := n.seat.scans.Load()
		n.must(slices.Concat(steps...))
		return int64(n.seat.scans.Load() - before), n.value("SELECT count(*) FROM zoneproof.pg_stat_statements WHERE query ~ 'suspect_tangle'")
	}
	n.ddl("CREATE INDEX ON notes (lower(v))", "CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 2 * $1; END'")
	wal, asked := reads(write("SELECT tidy()"), write("INSERT INTO notes VALUES (2) ON CONFLICT DO NOTHING"))
	assert.Equal(t, []any{int64(0), "0"}, []any{wal, asked}, "no index runs code")

	n.ddl("CREATE INDEX ON notes (twice(k))")
	wal, asked = reads(write("INSERT INTO notes VALUES (3) ON CONFLICT DO NOTHING"))
	assert.Equal(t, []any{int64(0), "1"}, []any{wal, asked}, "it deletes nothing")
	wal, _ = reads(write("INSERT INTO notes VALUES (4) ON CONFLICT DO NOTHING"), write("DELETE FROM notes WHERE k = 2"))
	assert.EqualValues(t, 1, wal)
}

func TestAnUnfinishedIndexLeavesNothingForTheNextClient(t *testing.T) {
	n := startNode(t, 1)
	n.ddl("CREATE TABLE notes (k int)",
		"CREATE FUNCTION litter(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN PERFORM set_config('app.left', $1::text, false); RETURN $1; END$$")
	n.awaitJudge()
	n.begin().do(wire.Commit, flagged(wire.Maintenance, query("CREATE INDEX CONCURRENTLY ON notes (litter(k))"))) // no router announces it
	n.must(write("INSERT INTO notes VALUES (7)"))
	require.Equal(t, []string{"f"}, n.must(query("SELECT current_setting('app.left', true) IS NOT DISTINCT FROM '7'")).rows)
}

func TestABuildOutlastsTheWritesThatWereTakenForTame(t *testing.T) {
	n := startNode(t, 0)
	n.ddl("CREATE TABLE notes (k int)", "CREATE FUNCTION rank(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'")
	n.awaitJudge()
	holder := n.begin(block)
	holder.do(wire.Stay, increment(1))
	held := n.begin(block).send(wire.Stay, increment(1), write("INSERT INTO notes VALUES (7)"))
	n.awaitLockWaiters(1)
	build := n.begin().send(wire.Commit, flagged(wire.Maintenance, query("CREATE INDEX CONCURRENTLY ranks ON notes (rank(k))")))
	requireSilence(t, build.inbox)
	require.Equal(t, "0", n.value("SELECT count(*) FROM pg_class WHERE relname = 'ranks'"), "the insert could use it, and would get no reset")
	holder.do(wire.Commit)
	held.expect(wire.Done)
	held.do(wire.Commit)
	build.expect(wire.Done)
}
