package differential

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSpanningConstraints(t *testing.T) {
	t.Parallel()
	s := startServers(t, 3)
	t.Run("deferred trigger", func(t *testing.T) { testDeferredTriggerUnderAKey(t, s) })
	s.runEach(t, map[string]func(*testing.T, servers){
		"order": testSpanningOrder, "late actions": testLateActions,
		"settings and actions": testActionsBesideSettings, "pending checks": testDDLBeforePendingChecks,
		"split triggers": testActionsBeforeWholeTriggers, "deferred mends": testDeferredTriggersThatMend,
		"unique writes": testUniqueWrites, "unique shapes": testUniqueShapes, "conflicts": testConflicts,
		"unique definitions": testUniqueDefinitions, "unique races": testUniqueRaces,
		"foreign keys": testSpanningKeys, "actions": testSpanningActions, "deferred keys": testDeferredSpanningKeys,
		"key definitions": testSpanningKeyDefinitions, "key races": testSpanningKeyRaces, "generated": testGeneratedSpanning,
		"rival that leaves": testRivalThatLeaves, "locked rival": testLockedRival, "old orphans": testOldOrphans, "explained conflicts": testExplainedConflicts,
		"encodings": testKeysUnderAnotherEncoding, "unnamed operators": testConditionsWithUnnamedOperators,
		"names of constraints": testNamesInSetConstraints, "passed keys": testKeysPassedUnderPartialIndexes, "other rows": testLateChecksOfOtherRows,
	})
}

// threeKeys replaces KA, KB and KC with keys of shards 0, 1 and 2.
func threeKeys(c client) *strings.Replacer {
	keys := c.must("SELECT min(k) FROM generate_series(1, 99) k GROUP BY zoneproof.shard_of(k) ORDER BY zoneproof.shard_of(k)")
	return strings.NewReplacer("KA", keys[0][0], "KB", keys[1][0], "KC", keys[2][0])
}

// script runs each line on both servers, and compares the answers, with the words of any violation.
// It does so after setUp, and in the end compares some tables. The protocols take turns, and the seed says which begins.
func (w twins) script(setUp, text string, tables ...string) {
	t := w.cluster.t
	t.Helper()
	keys := threeKeys(w.cluster)
	words := func(e *pgconn.PgError) []string {
		if e == nil || !strings.HasPrefix(e.Code, "23") {
			return nil
		}
		return []string{e.Message, e.Detail, e.SchemaName, e.TableName, e.ConstraintName}
	}
	w.must(keys.Replace(setUp))
	for i, sql := range append(lines(keys.Replace(text)), lines("TABLE "+strings.Join(tables, "\nTABLE "))...) {
		r := request{sql: strings.TrimSpace(sql), extended: (*seed+uint64(i))%2 == 0 && !strings.Contains(sql, ";")}
		got, want := w.cluster.do(r), w.stock.do(r)
		for _, c := range []client{w.cluster, w.stock} {
			if r.extended && c.conn.TxStatus() != 'I' {
				c.conn.Frontend().Send(&pgproto3.Close{ObjectType: 'P', Name: "p"})
				c.conn.Frontend().Send(&pgproto3.Sync{})
				require.NoError(t, c.conn.Frontend().Flush())
				c.receive()
			}
		}
		reason := got.err
		got.Messages, want.Messages = append(got.Messages, words(got.err)...), append(want.Messages, words(want.err)...)
		got.err, want.err = nil, nil
		assert.Equal(t, want, got, "%+v\n%v", r, reason)
	}
}

func testUniqueWrites(t *testing.T, s servers) {
	w := s.twins(t, "unique_writes")
	keys := threeKeys(w.cluster)
	w.create(`CREATE SCHEMA unique_writes; CREATE TABLE sold (id bigserial PRIMARY KEY, k int NOT NULL, code char(4) UNIQUE, note text);
		CREATE TABLE wishes (k int, id int);
		CREATE FUNCTION recode() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.code := coalesce(NEW.note, NEW.code); RETURN NEW; END';
		CREATE TRIGGER recode BEFORE INSERT OR UPDATE ON sold FOR EACH ROW EXECUTE FUNCTION recode();
		CREATE FUNCTION grant_wish() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO sold VALUES (NEW.id, NEW.k); RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER late AFTER INSERT ON wishes DEFERRABLE FOR EACH ROW EXECUTE FUNCTION grant_wish();
		CREATE FUNCTION sell(key int, n int) RETURNS bigint LANGUAGE sql AS 'INSERT INTO sold VALUES (n, key) RETURNING id'`, "sold", "wishes")
	w.script("TRUNCATE sold, wishes", `
		INSERT INTO sold VALUES (-1, KA, 'a') RETURNING id
		INSERT INTO sold VALUES (-1, KB) RETURNING id
		INSERT INTO sold VALUES (-2, KB, 'a  ')
		INSERT INTO sold VALUES (-2, KB, 'b', 'a')
		INSERT INTO sold VALUES (-2, KB), (-3, KC)
		INSERT INTO sold VALUES (-4, KB), (-4, KC)
		INSERT INTO sold SELECT -4, k FROM sold
		UPDATE sold SET code = 'a' WHERE id = -2
		UPDATE sold SET note = 'a' WHERE k = KB
		UPDATE sold SET k = KB, note = NULL WHERE id = -2
		UPDATE sold SET code = 'c' WHERE code IS NULL
		UPDATE sold SET id = id - 10 WHERE id < -1
		INSERT INTO sold VALUES (-2, KC)
		SELECT sell(KB, -1)
		INSERT INTO wishes VALUES (KC, -1)
		DO 'BEGIN INSERT INTO sold VALUES (-1, KB); END'
		DO 'BEGIN INSERT INTO sold VALUES (-5, KB); END'
		WITH made AS (INSERT INTO sold VALUES (-1, KB) RETURNING id) SELECT 1
		EXPLAIN ANALYZE INSERT INTO sold VALUES (-1, KB)
		MERGE INTO sold USING (VALUES (KB)) AS v (k) ON sold.k = v.k AND id = -1 WHEN NOT MATCHED THEN INSERT VALUES (-1, KB)
		PREPARE p AS INSERT INTO sold VALUES (-1, KB)
		EXECUTE p
		DEALLOCATE p
		BEGIN
		DELETE FROM sold WHERE id = -1
		INSERT INTO sold VALUES (-1, KB, 'a')
		SAVEPOINT s
		INSERT INTO sold VALUES (-1, KC)
		SELECT 1
		ROLLBACK TO s
		INSERT INTO sold VALUES (-6, KC), (-6, KC)
		ROLLBACK TO s
		INSERT INTO sold VALUES (-6, KA)
		COMMIT
		BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO sold VALUES (-7, KC); COMMIT
		BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO sold VALUES (-1, KC)
		ROLLBACK`, "sold")
	for data, code := range map[string]string{"-8\tKA\n-8\tKB\n": "23505", "-1\tKC\n": "23505", "-9\tKA\n-10\tKB\n": "<nil>"} {
		_, err := w.cluster.conn.CopyFrom(t.Context(), strings.NewReader(keys.Replace(data)), "COPY sold (id, k) FROM STDIN")
		assert.Contains(t, fmt.Sprint(err), code, data)
	}
	w.cluster.must("INSERT INTO sold (k) SELECT generate_series(1, 300)")
	w.cluster.must(keys.Replace("INSERT INTO sold (k) SELECT KB FROM generate_series(1, 5000)"))
	w.cluster.must("SELECT zoneproof.check_constraints('sold')")
	w.cluster.must("SELECT zoneproof.sweep_global_indexes()")
	assert.Equal(t, []string{"Route: shard 1"}, w.cluster.route("SELECT * FROM sold WHERE id = -1"))
	assert.Equal(t, "23505", w.cluster.do(request{sql: keys.Replace("INSERT INTO sold VALUES (-20, KC, 'a')")}).Code)
	w.cluster.refused(lines(keys.Replace(`UPDATE sold SET k = KC WHERE id = -1
		BEGIN; SET CONSTRAINTS ALL DEFERRED; INSERT INTO wishes VALUES (KC, -1); COMMIT
		DO 'BEGIN INSERT INTO sold VALUES (-1, KC); EXCEPTION WHEN unique_violation THEN NULL; END'`))...)
	assert.Equal(t, [][]string{{"0"}}, w.cluster.must("SELECT count(*) - count(DISTINCT id) FROM sold"))
}

func testUniqueShapes(t *testing.T, s servers) {
	w := s.twins(t, "unique_shapes")
	w.create(`CREATE SCHEMA unique_shapes; CREATE TYPE kind AS ENUM ('a', 'b');
		CREATE TABLE "T t" (k int, feed smallint, "the hash" varchar(9), day date, kind char(1), token uuid, live boolean, label kind, UNIQUE (feed, "the hash"), UNIQUE (day, kind, feed));
		CREATE UNIQUE INDEX live_tokens ON "T t" (token) INCLUDE (k) WHERE live`, `"T t"`)
	w.script(`TRUNCATE "T t"`, `
		INSERT INTO "T t" VALUES (KA, 1, 'é"\'), (KB, 2, 'é"\'), (KC, 1, NULL), (KB, 1, NULL)
		INSERT INTO "T t" VALUES (KC, 2, 'é"\')
		UPDATE "T t" SET feed = 1 WHERE feed = 2
		INSERT INTO "T t" VALUES (KA, 3, NULL, '2020-01-02', 'a'), (KB, 3, NULL, '2020-01-02', 'b')
		SET DateStyle = 'German'
		INSERT INTO "T t" VALUES (KC, 3, NULL, '2020-01-02', 'b')
		RESET DateStyle
		INSERT INTO "T t" (k, token, live) VALUES (KA, md5('')::uuid, true), (KB, md5('')::uuid, false)
		UPDATE "T t" SET live = true WHERE k = KB
		UPDATE "T t" SET live = false WHERE k = KA
		UPDATE "T t" SET live = true WHERE k = KB
		INSERT INTO "T t" (k, token, live) VALUES (KC, md5('')::uuid, true) ON CONFLICT (token) WHERE live DO NOTHING
		INSERT INTO "T t" (k, token, live) VALUES (KC, md5('')::uuid, false) ON CONFLICT DO NOTHING`, `"T t"`)
	w.cluster.refused(threeKeys(w.cluster).Replace(
		`INSERT INTO "T t" (k, token, live) VALUES (KC, md5('')::uuid, false), (KC, md5('')::uuid, true) ON CONFLICT DO NOTHING`))
	w.cluster.refused(lines(`ALTER TABLE "T t" ADD UNIQUE (feed, token) DEFERRABLE
		CREATE UNIQUE INDEX ON "T t" (lower("the hash"))
		CREATE UNIQUE INDEX ON "T t" (feed) NULLS NOT DISTINCT WHERE false
		CREATE UNIQUE INDEX ON "T t" (day)
		CREATE UNIQUE INDEX ON "T t" (feed, label)
		CREATE UNIQUE INDEX CONCURRENTLY ON "T t" (feed, token)
		CREATE TABLE child () INHERITS ("T t")`)...)
	w.script("", `
		ALTER TABLE "T t" ALTER feed TYPE int USING 1
		ALTER TABLE "T t" ALTER feed TYPE int USING feed + 10, DROP day
		INSERT INTO "T t" VALUES (KC, 12, 'é"\')`, `"T t"`)
}

func testConflicts(t *testing.T, s servers) {
	w := s.twins(t, "conflicts")
	w.create(`CREATE SCHEMA conflicts; CREATE TABLE sold (k int DEFAULT 1, id int, code text UNIQUE, other int UNIQUE, tries int DEFAULT 1, PRIMARY KEY (k, id));
		CREATE TABLE audit (k int, id int);
		CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (NEW.k, NEW.id); RETURN NULL; END';
		CREATE TRIGGER audit AFTER INSERT ON sold FOR EACH ROW EXECUTE FUNCTION audit()`, "sold", "audit")
	w.script("TRUNCATE sold, audit", `
		INSERT INTO sold VALUES (KA, 1, 'a', 1), (KB, 1, 'b', 2) ON CONFLICT DO NOTHING RETURNING code
		INSERT INTO sold VALUES (KB, 2, 'a') ON CONFLICT (code) DO NOTHING RETURNING id
		INSERT INTO sold VALUES (KB, 2, 'a') ON CONFLICT ON CONSTRAINT sold_code_key DO NOTHING
		INSERT INTO sold VALUES (KB, 2, 'a') ON CONFLICT (k, id) DO NOTHING
		INSERT INTO sold VALUES (KB, 2, 'a') ON CONFLICT (other) DO NOTHING
		INSERT INTO sold VALUES (KB, 2, 'a', 1) ON CONFLICT (other) DO NOTHING
		INSERT INTO sold VALUES (KB, 2, 'a', 1) ON CONFLICT DO NOTHING
		INSERT INTO sold VALUES (KB, 1, 'a') ON CONFLICT (code) DO NOTHING
		INSERT INTO sold VALUES (KB, 1, 'z') ON CONFLICT (code) DO NOTHING
		INSERT INTO sold VALUES (KB, NULL, 'a') ON CONFLICT (code) DO NOTHING
		INSERT INTO sold VALUES (KB, 2, 'a') ON CONFLICT (tries) DO NOTHING
		INSERT INTO sold (id, code) VALUES (9, 'a'), (10, 'b') ON CONFLICT DO NOTHING
		INSERT INTO sold VALUES (KC, 3, 'a'), (KC, 3, 'c'), (KA, 4, 'b'), (KB, 5, 'd') ON CONFLICT DO NOTHING RETURNING code
		INSERT INTO sold VALUES (KA, 6, 'a') ON CONFLICT (code) DO UPDATE SET tries = sold.tries + 1 RETURNING *
		INSERT INTO sold VALUES (KA, 6, 'a') ON CONFLICT (code) DO UPDATE SET other = 2
		BEGIN
		INSERT INTO sold VALUES (KA, 7, 'e')
		INSERT INTO sold VALUES (KB, 7, 'e') ON CONFLICT DO NOTHING
		INSERT INTO sold VALUES (KB, 7, 'f')
		INSERT INTO sold VALUES (KC, 7, 'e')
		ROLLBACK`, "sold", "audit")
	keys := threeKeys(w.cluster)
	w.sameRequests(bound("INSERT INTO sold VALUES ($1, 8, $2) ON CONFLICT DO NOTHING RETURNING id", keys.Replace("KC"), "a"))
	w.cluster.refused(lines(keys.Replace(`INSERT INTO sold VALUES (KB, 8, 'a') ON CONFLICT (code) DO UPDATE SET tries = 0
		INSERT INTO sold VALUES (KB, 8, 'x'), (KC, 8, 'x') ON CONFLICT DO NOTHING
		WITH made AS (INSERT INTO sold VALUES (KB, 8, 'a') ON CONFLICT DO NOTHING) SELECT 1
		DO 'BEGIN INSERT INTO sold VALUES (KB, 8, ''a'') ON CONFLICT DO NOTHING; END'`))...)
	w.must("CREATE SEQUENCE numbers START 2 INCREMENT 1000")
	w.refusedLines(`INSERT INTO sold VALUES (KA, 8, NULL, nextval('numbers')) ON CONFLICT DO NOTHING
		BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO sold VALUES (KB, 8, 'a') ON CONFLICT DO NOTHING`, "sold")
}

func testUniqueDefinitions(t *testing.T, s servers) {
	w := s.twins(t, "unique_definitions")
	w.must("CREATE SCHEMA unique_definitions; CREATE TABLE sold (id serial PRIMARY KEY, k int, code text); INSERT INTO sold (k) SELECT generate_series(1, 99)")
	w.cluster.must("SELECT zoneproof.shard_table('sold', 'k')")
	lookup := threeKeys(w.cluster).Replace("SELECT * FROM sold WHERE id = KC")
	w.cluster.must("SELECT zoneproof.global_index('sold', 'id')")
	w.cluster.must("SELECT zoneproof.drop_global_index('sold', 'id')")
	assert.Equal(t, []string{"Route: shard 2"}, w.cluster.route(lookup))
	w.script("UPDATE sold SET code = CASE WHEN k IN (KA, KB) THEN 'twice' ELSE k::text END", `
		INSERT INTO sold VALUES (KA, KB)
		INSERT INTO sold VALUES (KC, KB)
		ALTER TABLE sold ADD UNIQUE (code)
		BEGIN
		UPDATE sold SET code = NULL WHERE k = KA
		ALTER TABLE sold ADD UNIQUE (code)
		SAVEPOINT s
		UPDATE sold SET code = 'twice' WHERE k = KC
		ROLLBACK TO s
		COMMIT
		ALTER TABLE sold RENAME code TO word
		ALTER TABLE sold DISABLE TRIGGER USER
		REINDEX TABLE CONCURRENTLY sold
		UPDATE sold SET word = 'twice' WHERE k = KC
		ALTER TABLE sold RENAME word TO code
		ALTER TABLE sold DROP CONSTRAINT sold_code_key
		UPDATE sold SET code = 'twice' WHERE k = KC`, "sold")
	w.cluster.must("SELECT zoneproof.check_constraints('sold')")
	assert.Equal(t, []string{"Route: shard 2"}, w.cluster.route(lookup))
	w.cluster.refused("DO 'BEGIN ALTER TABLE sold ADD UNIQUE (code); EXCEPTION WHEN unique_violation THEN END'",
		"DO 'BEGIN CREATE UNIQUE INDEX tried ON sold (code); DROP INDEX tried; END'",
		"DO 'BEGIN ALTER TABLE sold ADD CONSTRAINT tried UNIQUE (code); ALTER TABLE sold DROP CONSTRAINT tried; CREATE UNIQUE INDEX ON sold (code, id); END'")
	const undone = "DO 'BEGIN %s; RAISE division_by_zero; EXCEPTION WHEN division_by_zero THEN END'"
	w.cluster.refused(fmt.Sprintf(undone, "CREATE UNIQUE INDEX ON sold (code)"),
		fmt.Sprintf(undone, "CREATE UNIQUE INDEX ON sold (code, id); CREATE UNIQUE INDEX ON sold (code) WHERE code > ''t''"),
		fmt.Sprintf(undone, "ALTER TABLE sold ADD more text; ALTER TABLE sold ALTER more TYPE text USING code; ALTER TABLE sold ADD UNIQUE (more)"))
	w.same(fmt.Sprintf(undone, "ALTER TABLE sold ADD more text UNIQUE"))
	w.same(fmt.Sprintf(undone, "DROP INDEX IF EXISTS tried; CREATE UNIQUE INDEX ON sold (code) WHERE code < ''t''"))
	w.must("DO 'BEGIN CREATE UNIQUE INDEX tried ON sold (code, id); DROP INDEX tried; END'")
	w.must("DO 'BEGIN CREATE TABLE alike (LIKE sold INCLUDING INDEXES); DROP TABLE alike; END'")
	w.must("DO 'BEGIN CREATE UNIQUE INDEX kept ON sold (code, id); DROP INDEX IF EXISTS tried; END'; DROP INDEX kept")
	w.same("DO 'BEGIN ALTER TABLE sold ADD UNIQUE (id, code); RAISE division_by_zero; EXCEPTION WHEN division_by_zero THEN END'")
	w.must("ALTER TABLE sold DROP code, DROP CONSTRAINT sold_pkey")
	assert.Equal(t, []string{"Route: all 3 shards"}, w.cluster.route(lookup))
}

// waiting sends a statement, and returns once it waits for a lock. Its SQLSTATE comes later.
func (c client) waiting(watcher client, sql string) <-chan string {
	code := make(chan string, 1)
	go func() { code <- c.do(request{sql: sql}).Code }()
	require.Eventually(c.t, func() bool {
		return len(code) > 0 || len(watcher.must("SELECT 1 FROM pg_locks, zoneproof.shards() WHERE NOT granted")) > 0
	}, time.Minute, 10*time.Millisecond)
	require.Empty(c.t, code, "it must wait: %s", sql)
	return code
}

func testUniqueRaces(t *testing.T, s servers) {
	session := func() client { return s.patientSession(t, "unique_races") }
	first, second, watcher := session(), session(), session()
	keys := threeKeys(first)
	first.must("CREATE SCHEMA unique_races; CREATE TABLE sold (id int PRIMARY KEY, k int); SELECT zoneproof.shard_table('sold', 'k')")
	for _, race := range []struct{ open, end, want string }{
		{"INSERT INTO sold VALUES (0, KA)", "COMMIT", "23505"},
		{"DELETE FROM sold", "ROLLBACK", "23505"},
		{"DELETE FROM sold", "COMMIT", ""},
		{"DELETE FROM sold; COMMIT; BEGIN; INSERT INTO sold VALUES (0, KA)", "ROLLBACK", ""},
		{"DELETE FROM sold; COMMIT; BEGIN; INSERT INTO sold SELECT -n, KC FROM generate_series(0, 99) n", "COMMIT", "23505"},
	} {
		first.must(keys.Replace("BEGIN; " + race.open))
		code := second.waiting(watcher, keys.Replace("INSERT INTO sold VALUES (0, KB)"))
		first.must(race.end)
		assert.Equal(t, race.want, <-code, "%+v", race)
	}

	t.Log("a bulk writer holds up only its own keys")
	first.must(keys.Replace("DELETE FROM sold; COMMIT; BEGIN; INSERT INTO sold SELECT -n, KC FROM generate_series(1, 99) n"))
	second.must(keys.Replace("SET lock_timeout = '5s'; INSERT INTO sold VALUES (0, KB); RESET lock_timeout"))
	first.must("COMMIT")

	const ids = 20
	var racers sync.WaitGroup
	for key, c := range map[string]client{"KA": first, "KB": second, "KC": watcher} {
		racers.Go(func() {
			for id := 1; id <= ids; id++ {
				got := c.do(request{sql: keys.Replace(fmt.Sprintf("INSERT INTO sold VALUES (%d, %s)", id, key)) + strings.Repeat(" ON CONFLICT DO NOTHING", id%2)})
				assert.Contains(t, []string{"", "23505"}[:2-id%2], got.Code, "%v", got.err)
			}
		})
	}
	racers.Wait()
	assert.Equal(t, [][]string{{fmt.Sprint(ids), fmt.Sprint(ids)}}, first.must("SELECT count(*), count(DISTINCT id) FROM sold WHERE id > 0"))
}
