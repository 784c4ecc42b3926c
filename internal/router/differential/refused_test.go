package differential

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestWrittenStatements(t *testing.T) {
	t.Parallel()
	startServers(t, 3).runEach(t, map[string]func(*testing.T, servers){
		"draws": testEachDrawIsMadeOnce, "audit triggers": testAuditTriggers, "errors of merges": testMergesRaiseNoErrorOfTheirOwn,
		"computed keys": testComputedKeys, "one time": testOneTime, "promises": testPromises, "unnamed code": testUnnamedCode,
		"corners": testCorners, "one shard's view": testOneShardsView, "other spellings": testOtherSpellings,
		"handlers": testHandlers, "values that print alike": testValuesThatPrintAlike, "session state": testSessionState,
		"time words": testTimeWords, "caught refusals": testCaughtRefusals, "hidden session state": testHiddenSessionState,
		"sequences": testSequences, "alphabets": testAlphabets, "gathered domains": testGatheredDomains, "gathered rows": testGatheredRows,
		"gathered unchecked": testGatheredUnchecked, "listings": testListings,
		"triggers' clock": testTriggersClock, "times in DDL": testTimesInDDL, "times in COPY": testTimesInCopy,
		"unread dynamic SQL": testUnreadDynamicSQL, "spooled through views": testSpooledThroughViews, "own views": testOwnViews,
		"words that reach casts": testWordsThatReachCasts, "extensions' settings": testExtensionsSettings,
		"parameter types": testParameterTypes, "spooled and gathered": testSpooledAndGathered,
		"writes keep indexes": testWritesKeepIndexes, "lookups": testLookups, "indexed partitions": testIndexedPartitions,
	})
}

// keysApart returns keys of shards 0 and 1.
func keysApart(c client) *strings.Replacer {
	const key = "SELECT min(k) FROM generate_series(1, 99) k WHERE zoneproof.shard_of(k) = %d"
	return strings.NewReplacer("KA", c.must(fmt.Sprintf(key, 0))[0][0], "KB", c.must(fmt.Sprintf(key, 1))[0][0])
}

func lines(text string) []string { return strings.Split(strings.TrimSpace(text), "\n") }

func testPromises(t *testing.T, s servers) {
	w := s.twins(t, "public")
	keys := keysApart(w.cluster)
	w.create(`CREATE TABLE parent (k int PRIMARY KEY, n int); CREATE TABLE child (k int, other int); CREATE TABLE lookup (id int PRIMARY KEY);
		CREATE TABLE moved (k int); CREATE TABLE copied (k int); CREATE TABLE short (k varchar(2))`, "parent", "child", "moved", "copied", "short")
	w.must(keys.Replace(`INSERT INTO parent VALUES (KA, 1), (KB, 2); INSERT INTO child VALUES (KA, KB);
		CREATE FUNCTION move() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.k = KB; RETURN NEW; END';
		CREATE TRIGGER move BEFORE INSERT ON moved FOR EACH ROW EXECUTE FUNCTION move();
		CREATE FUNCTION copy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO child VALUES (NEW.k - KA + KB); RETURN NEW; END';
		CREATE TRIGGER copy AFTER INSERT ON copied FOR EACH ROW EXECUTE FUNCTION copy();
		CREATE FUNCTION parents() RETURNS bigint RETURN (SELECT count(*) FROM parent);
		CREATE VIEW total AS SELECT sum(n) FROM parent;
		CREATE VIEW crossed AS SELECT child.k, n FROM child JOIN parent ON parent.k = other`))
	w.cluster.refused(lines(keys.Replace(`
		CREATE SCHEMA fast CREATE UNLOGGED TABLE fast (k int)
		DO 'BEGIN ALTER TABLE parent SET UNLOGGED; END'
		DO 'BEGIN CREATE UNLOGGED SEQUENCE fast; END'
		ALTER TABLE parent ADD UNIQUE (n) DEFERRABLE
		CREATE UNIQUE INDEX ON parent (n) NULLS NOT DISTINCT
		CREATE UNIQUE INDEX CONCURRENTLY ON parent (n)
		CREATE UNIQUE INDEX ON parent ((k % 2))
		CREATE UNIQUE INDEX ON parent (n) INCLUDE (k) NULLS NOT DISTINCT
		ALTER TABLE parent ADD EXCLUDE (n WITH =)
		ALTER TABLE child ADD id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY DEFERRABLE
		BEGIN; CREATE TABLE late (k int, id numeric PRIMARY KEY); SELECT zoneproof.shard_table('late', 'k')
		UPDATE child SET k = KB WHERE k = KA
		UPDATE child SET k = other WHERE k = KA
		UPDATE child SET k = other
		INSERT INTO parent VALUES (KA) ON CONFLICT (k) DO UPDATE SET k = excluded.k + 1
		INSERT INTO moved VALUES (KA)
		INSERT INTO copied VALUES (KA)
		SELECT parents()
		SELECT parents() FROM parent WHERE k = KA
		CREATE MATERIALIZED VIEW kept AS TABLE parent
		ALTER TABLE child ADD FOREIGN KEY (other) REFERENCES parent, ADD more int
		ALTER TABLE child ADD FOREIGN KEY (other) REFERENCES lookup, ADD more int
		BEGIN; ALTER TABLE lookup ADD FOREIGN KEY (id) REFERENCES parent; INSERT INTO lookup VALUES (KA)`))...)
	w.same("SELECT * FROM total", keys.Replace("SELECT * FROM crossed WHERE k = KA"))
	w.same("TABLE parent", "TABLE child", "TABLE moved", "TABLE copied", "SELECT 'a' -- it's one\n'b'")

	// A key that is cut to fit is stored where its cut value belongs, or not at all.
	for i := range 10 {
		sql := fmt.Sprintf("INSERT INTO short VALUES ('a%d  ')", i)
		if w.cluster.do(request{sql: sql}).Code != "0A000" {
			w.stock.must(sql)
		}
		w.same(fmt.Sprintf("SELECT * FROM short WHERE k = 'a%d'", i))
	}
	assert.Less(t, len(w.cluster.must("TABLE short")), 10)
}

// Each of these runs a function that the statement doesn't name, and that would see one shard's rows.
func testUnnamedCode(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create(`CREATE TABLE counted (k int); CREATE TABLE indexed (k int); CREATE TABLE partial (k int);
		CREATE FUNCTION few(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 > 0';
		CREATE INDEX ON indexed (few(k)); CREATE INDEX ON partial (k) WHERE few(k);
		CREATE TABLE parted (k int) PARTITION BY LIST (few(k)); CREATE TABLE parted_all PARTITION OF parted DEFAULT;
		CREATE DOMAIN scarce AS int CHECK (few(VALUE)); CREATE TYPE wrapped AS (n scarce); CREATE TABLE nested (k int, w wrapped[]);
		CREATE FUNCTION takes(scarce) RETURNS int IMMUTABLE RETURN 1;
		CREATE FUNCTION holds() RETURNS int LANGUAGE plpgsql AS 'DECLARE n scarce := 1; BEGIN RETURN n; END';
		CREATE TYPE flag AS ENUM ('up'); CREATE TABLE flagged (k int, f flag);
		CREATE FUNCTION weigh(flag) RETURNS int LANGUAGE sql AS 'SELECT count(*)::int FROM counted';
		CREATE CAST (flag AS int) WITH FUNCTION weigh AS IMPLICIT;
		CREATE FUNCTION run(sql text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END'`,
		"counted", "indexed", "partial", "parted", "nested", "flagged")
	w.same("INSERT INTO indexed VALUES (1)", "INSERT INTO parted VALUES (1)", "SELECT takes(1), holds()", "SELECT run('SELECT 1')")
	w.must("CREATE OR REPLACE FUNCTION few(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT count(*) < 5 FROM counted'")
	w.cluster.refused(lines(`
		INSERT INTO indexed VALUES (1)
		INSERT INTO partial VALUES (1)
		INSERT INTO parted VALUES (1)
		CREATE INDEX ON counted (few(k))
		ALTER DOMAIN scarce ADD CHECK (few(1))
		INSERT INTO nested VALUES (1, '{(1)}')
		SELECT '(1)'::wrapped
		SELECT takes(1)
		SELECT holds()
		SELECT abs(f) FROM flagged WHERE k = 1
		SELECT run('DO $$ BEGIN RAISE ''%'', (SELECT count(*) FROM counted); EXCEPTION WHEN others THEN END $$')`)...)
}
