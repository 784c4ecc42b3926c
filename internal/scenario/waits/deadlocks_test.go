package waits

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/stop"
)

const deadlock = "40P01"

// The router draws a key on a backend outside the transaction.
func testDefaultKeyAndMigration(s stage) {
	app, migration, awaitBlocked := s.patient(), s.patient(), s.blockedOn(0)
	app.must("BEGIN; UPDATE t SET v = 1 WHERE k IN (KA, KB)")
	migration.must("BEGIN; ALTER SEQUENCE t_k_seq MAXVALUE 1000000")
	migrated := migration.start("ALTER TABLE t ADD note text")
	awaitBlocked(1)
	inserted := app.start("INSERT INTO t (v) VALUES (2)")
	assert.ElementsMatch(s, []string{deadlock, "ok"}, []string{<-migrated, <-inserted})
}

// PostgreSQL lets a transaction that has drawn from a sequence draw again, ahead of DDL that waits for it.
func testDefaultKeyBehindMigration(s stage) {
	app, migration, awaitBlocked := s.patient(), s.patient(), s.blockedOn(0)
	behindMigration := func(first string, write func() error) error {
		app.must("BEGIN; " + first + "; SELECT nextval('t_k_seq')")
		migrated := migration.start("ALTER SEQUENCE t_k_seq MAXVALUE 1000000")
		awaitBlocked(1)
		err := write()
		app.must("COMMIT")
		if outcome := <-migrated; outcome != "ok" {
			return errors.New(outcome)
		}
		return err
	}
	insert := func() error {
		return app.conn.Exec(s.Context(), `INSERT INTO t (v) VALUES (2); INSERT INTO t (v) SELECT generate_series(3, 9);
			INSERT INTO t VALUES (nextval('t_k_seq'), 10); INSERT INTO t (v) SELECT v FROM t`).Close()
	}
	copyOf := func(rows int) func() error {
		return func() error {
			_, err := app.conn.CopyFrom(s.Context(), strings.NewReader(strings.Repeat(fmt.Sprintf("%999d\n", 1), rows)), "COPY t (v) FROM STDIN")
			return err
		}
	}
	for _, first := range []string{"", "UPDATE t SET v = 1 WHERE k IN (KA, KB)"} {
		assert.NoError(s, behindMigration(first, insert), first)
		assert.NoError(s, behindMigration(first, copyOf(10)), first)
	}
	knownbug.Expect(s, "deadlocks-outside-the-transaction", behindMigration("", copyOf(10_000)), deadlock)
}

// A shard that is behind catches up before the statement runs, and so locks the sequence before a trigger locks its table.
func TestATriggersDrawBehindARestart(t *testing.T) {
	s, cluster := ownStage(t, dev.Options{Shards: 2, Routers: 1, Direct: true})
	cluster.StopAt(stop.BeforeSpread)() // for good, so that shard 1 stays behind
	s.owner.must(`CREATE TABLE log (k int, id serial); SELECT zoneproof.shard_table('log', 'k');
		CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (new.k); RETURN NULL; END';
		CREATE TRIGGER record AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION record()`)
	s.owner.must("INSERT INTO log SELECT KA FROM unnest(array_fill(0, '{9}'))")
	app, migration, awaitBlocked := s.patient(), s.patient(), s.blockedOn(1)
	migration.must("BEGIN; LOCK log")
	logged := app.start("UPDATE t SET v = 1 WHERE k = KB")
	awaitBlocked(1)
	var err error
	if outcomes := <-migration.start("TRUNCATE log RESTART IDENTITY; COMMIT") + " " + <-logged; outcomes != "ok ok" {
		err = errors.New(outcomes)
	}
	knownbug.Expect(s, "trigger-locks-a-sequence-before-its-table", err, deadlock)
}

// On shard 0, one PostgreSQL has the whole cycle, but each session has two backends there.
func testSessionLockAndRow(s stage) {
	for shard, key := range []string{"KA", "KB"} {
		writer, locker, awaitBlocked := s.patient(), s.patient(), s.blockedOn(shard)
		locker.must("SELECT pg_advisory_lock(1)")
		writer.must("BEGIN; UPDATE t SET v = 1 WHERE k = " + key)
		wrote := locker.start("UPDATE t SET v = 2 WHERE k = " + key)
		awaitBlocked(1)
		locked := writer.start("SELECT pg_advisory_lock(1)")
		first := <-wrote
		locker.must("SELECT pg_advisory_unlock_all()")
		assert.ElementsMatch(s, []string{deadlock, "ok"}, []string{first, <-locked}, key)
		writer.must("SELECT pg_advisory_unlock_all()")
	}
}

// An UPDATE gets a name while it is on two shards, and then has one left. Names are random, and only the highest of a
// cycle gives way. So the cycle is closed by several such updates, each of which waits for the next.
func testPartThatWasLeft(s stage) {
	const updates = 8
	rows := s.owner.must(fmt.Sprintf(`INSERT INTO t SELECT k FROM generate_series(1000, 1100) k;
		SELECT k FROM t WHERE k >= 1000 AND zoneproof.shard_of(k) = 1 ORDER BY k LIMIT %d`, updates+1))
	near, far, awaitBlocked := s.patient(), s.patient(), s.blockedOn(1)
	near.must("BEGIN; UPDATE t SET v = 1 WHERE k = KA")
	far.must("BEGIN; UPDATE t SET v = 1 WHERE k = " + rows[updates][0])
	var outcomes []<-chan string
	for i := updates - 1; i >= 0; i-- {
		outcomes = append(outcomes, s.patient().start(fmt.Sprintf(
			"UPDATE t SET v = 2 WHERE CASE WHEN k + 0 = KC THEN pg_sleep(0.6)::text <> '' ELSE k + 0 IN (%s, %s) END", rows[i][0], rows[i+1][0])))
		awaitBlocked(updates - i)
	}
	outcomes = append(outcomes, near.start("UPDATE t SET v = 1 WHERE k = "+rows[0][0]), far.start("UPDATE t SET v = 1 WHERE k = KA"))
	count := map[string]int{}
	for _, outcome := range outcomes {
		count[<-outcome]++
	}
	assert.Equal(s, map[string]int{deadlock: 1, "ok": updates + 1}, count)
}

func testVacuumFullAndDDL(s stage) {
	migration, maintenance, awaitBlocked := s.patient(), s.connect(), s.blockedOn(0)
	migration.must("BEGIN; ALTER TABLE t ADD note text")
	vacuumed := maintenance.start("VACUUM FULL pg_proc")
	awaitBlocked(1, vacuumed) // it waits only so long
	assert.Equal(s, "ok", <-migration.start("COMMIT"))
	assert.Contains(s, []string{"ok", "40001"}, <-vacuumed)
	assert.Equal(s, "ok", <-s.owner.start("UPDATE t SET note = 'x'"))
}

func testTwoGlobalIndexes(s stage) {
	s.owner.must("CREATE TABLE u (k int, v int); SELECT zoneproof.shard_table('u', 'k')")
	// Both queue for the lock of DDL, so that each one's first step comes before the other's last.
	holder, awaitBlocked := s.patient(), s.blockedOn(0)
	holder.must("BEGIN; COMMENT ON SCHEMA public IS 'held'")
	first := s.connect().start("SELECT zoneproof.global_index('t', 'v')")
	second := s.connect().start("SELECT zoneproof.global_index('u', 'v')")
	awaitBlocked(2)
	holder.must("ROLLBACK")
	assert.Equal(s, []string{"ok", "ok"}, []string{<-first, <-second})
}
