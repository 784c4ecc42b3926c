package follow

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/move"
	"zoneproof/internal/terse"
)

// bothSides starts an empty cluster, and a source that has run a script.
func bothSides(t *testing.T, script string) (source, url string) {
	t.Parallel()
	url = devtest.Start(t, dev.Options{Shards: 2, Routers: 1}).Steady().URL(0)
	source = startStock(t).URL
	psql(t, source, script)
	return source, url
}

func requireAlike(t *testing.T, source, url, sql string) {
	t.Helper()
	require.Equal(t, psql(t, source, sql), psql(t, url, sql), sql)
}

func dumpOf(t *testing.T, d move.Dump) string {
	var dump strings.Builder
	d.Progress = io.Discard
	require.NoError(t, d.Run(t.Context(), &dump))
	return dump.String()
}

// newDatabase is another of the source's server.
func newDatabase(t *testing.T, source, name string) string {
	psql(t, source, "CREATE DATABASE "+name)
	return strings.Replace(source, "/postgres?", "/"+name+"?", 1)
}

func TestXMLMovesWhole(t *testing.T) {
	const rows = `INSERT INTO forms SELECT k + %d, x, ARRAY[x, NULL], (k, x)::page, array_fill((k, x)::page, '{2,1}', '{0,3}')
		FROM unnest(ARRAY['<?xml version="1.0"?><a/>', E'<?xml version="1.0" encoding="UTF-8"?>\n\n<b c="\\%%"/>', E'\n<c/>', NULL,
			'<?xml version="1.0"?><d>' || repeat('d', 9000) || '</d>']::xml[]) WITH ORDINALITY AS made (x, k);
		INSERT INTO loose VALUES (1, '<a/>'), (1, '<?xml version="1.0"?><a/>'), (2, E'\n\n<b/>');`
	const read = `SELECT k, form::text, copies::text[], (cover).body::text, pages, pages[1][3].body::text FROM forms ORDER BY k;
		SELECT k, form::text FROM loose ORDER BY k, form::text COLLATE "C"`
	source, url := bothSides(t, `CREATE DOMAIN form AS xml; CREATE TYPE page AS (n int, body form);
		CREATE TABLE forms (k int PRIMARY KEY, form form, copies xml[], cover page, pages page[]); ALTER TABLE forms ALTER form SET STORAGE EXTERNAL;
		CREATE TABLE unsharded (k int PRIMARY KEY, form xml); CREATE TABLE loose (k int, form xml); ALTER TABLE loose REPLICA IDENTITY FULL;
		INSERT INTO loose VALUES (3, '<e/>');`+fmt.Sprintf(rows, 0))
	change := func(first int) func() {
		return func() {
			assert.NoError(t, execute(t.Context(), source, "DELETE FROM loose WHERE form::text = '<a/>';"+fmt.Sprintf(rows, first)+
				`UPDATE forms SET k = k + 100 WHERE k % 5 = 0;
				INSERT INTO loose SELECT k, '<?xml version="1.0"?><e/>' FROM loose WHERE form::text = '<e/>'; DELETE FROM loose WHERE form::text = '<e/>'`))
		}
	}
	require.NoError(t, newFollow(t, source, url, "forms=k", "loose=k").at(tableRead, change(10)).at(compared, change(20)).CutOver(t.Context()))
	requireAlike(t, source, url, read)

	for _, live := range []bool{false, true} {
		back := newDatabase(t, source, fmt.Sprint("live_", live))
		psql(t, back, dumpOf(t, move.Dump{URL: url, NoRoles: true, Live: live}))
		requireAlike(t, source, back, read)
	}

	psql(t, url, `CREATE TABLE audit (k int, relid oid, form xml); SELECT zoneproof.shard_table('audit', 'k');
		CREATE ROLE clerk; GRANT clerk TO CURRENT_USER; GRANT ALL ON SCHEMA public TO clerk; CREATE FUNCTION same(k int) RETURNS int IMMUTABLE RETURN k;
		CREATE TABLE partial (LIKE unsharded); CREATE INDEX ON partial (abs(k)) WHERE k > 0; CREATE TABLE coded (LIKE unsharded); CREATE INDEX ON coded (same(k));
		ALTER TABLE partial OWNER TO clerk; ALTER TABLE coded OWNER TO clerk`)
	psql(t, url, `CREATE DOMAIN number AS oid; CREATE TABLE nested (k int, one number, more number[], form xml); SELECT zoneproof.shard_table('nested', 'k');
		CREATE TABLE guarded (LIKE unsharded); SELECT zoneproof.shard_table('guarded', 'k'); CREATE TABLE forced (LIKE unsharded); SELECT zoneproof.shard_table('forced', 'k');
		INSERT INTO audit (k, form) VALUES (2, ('<?xml version="1.0"?><large/>' || repeat(E'\n', 33 << 20))::xml)`) // 66 MiB in a dump
	for _, table := range []string{"audit", "unsharded", "partial", "coded", "nested", "guarded", "forced"} {
		psql(t, url, fmt.Sprintf(`INSERT INTO %[1]s (k, form) VALUES (1, '<?xml version="1.0"?><%[1]s/>')`, table))
	}
	psql(t, url, `CREATE POLICY listed ON guarded USING (k IN (SELECT k FROM unsharded)); ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
		CREATE POLICY listed ON forced USING (k IN (SELECT k FROM unsharded)); ALTER TABLE forced ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`)
	require.Equal(t, notSupported, refusal(t, url, "COPY (SELECT relid FROM audit) TO STDOUT"), "only a dump gets a shard's own numbers")
	var dump string
	for _, live := range []bool{false, true} {
		dump = dumpOf(t, move.Dump{URL: url, Live: live})
		for _, table := range []string{"audit", "large", "unsharded", "partial", "nested", "guarded", "forced"} {
			assert.NotEqual(t, -1, strings.Index(dump, "?><"+table+"/>"), table) // which doesn't print the dump
		}
	}
	t.Run("under another role's code", func(t *testing.T) {
		require.Contains(t, dump, "<coded/>")
		knownbug.Limit(t, "dump-drops-xml-declarations", terse.Choose(strings.Contains(dump, "?><coded/>"), nil, errors.New("it has no declaration")), "no declaration")
	})
}

func TestValuesThatNoClientCanCarryStopACutOver(t *testing.T) {
	source, url := bothSides(t, `CREATE EXTENSION seg; CREATE FUNCTION fee(int) RETURNS int IMMUTABLE RETURN 1;
		CREATE TABLE bills (k int PRIMARY KEY, fee int GENERATED ALWAYS AS (fee(k)) STORED); INSERT INTO bills VALUES (1);
		CREATE TABLE sizes (k int PRIMARY KEY, q tsquery, rough seg, fine seg[]);
		INSERT INTO sizes VALUES (1, plainto_tsquery('english', 'the seats of a hall'), '1.5', '{1.234567}');
		CREATE OR REPLACE FUNCTION fee(int) RETURNS int IMMUTABLE RETURN 2`)
	f := newFollow(t, source, url, "bills=k")
	err := f.CutOver(t.Context())
	require.ErrorContains(t, err, `public.bills: the cluster has computed other values for "fee"`)
	require.ErrorContains(t, err, `public.sizes: some values of "fine"`)

	psql(t, source, "UPDATE bills SET k = k")
	err = f.CutOver(t.Context())
	require.ErrorContains(t, err, "public.sizes")
	require.NotContains(t, err.Error(), "bills")
	f.AcceptValues = true
	require.NoError(t, f.CutOver(t.Context()))
	requireAlike(t, source, url, "TABLE bills")
}

func TestDefinitionsKeepTheirMeaning(t *testing.T) {
	source, url := bothSides(t, `CREATE EXTENSION citext; CREATE TABLE payers (payer citext PRIMARY KEY);
		CREATE TABLE bills (k int PRIMARY KEY, payer citext CHECK (NULLIF(payer, 'ada') IS NULL));
		CREATE VIEW paid AS SELECT k FROM bills JOIN payers USING (payer);
		CREATE VIEW built_in AS SELECT NULLIF(cardinality(ARRAY[7]), 0) WHERE ARRAY[1::int2] @> '{1}';
		CREATE FUNCTION cardinality(int[]) RETURNS int RETURN 0; CREATE EXTENSION intarray;
		INSERT INTO bills VALUES (1, 'ADA'); INSERT INTO payers VALUES ('Ada');
		CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE TRIGGER keep BEFORE UPDATE ON bills FOR EACH ROW WHEN (OLD.payer IS DISTINCT FROM NEW.payer) EXECUTE FUNCTION keep();
		CREATE FUNCTION bills(k int) RETURNS bigint BEGIN ATOMIC SELECT count(*) FROM bills WHERE bills.k = $1; END`)
	const read = "TABLE paid; TABLE built_in; UPDATE bills SET payer = 'aDa' RETURNING k"
	f := newFollow(t, source, url, "bills=k", "payers")
	require.ErrorContains(t, f.Check(t.Context()), "public.bills(integer) reads its parameters")
	psql(t, source, "DROP FUNCTION bills")
	psql(t, url, "CREATE DOMAIN unrelated AS int")
	stock := run(t, "", "pg_dump", "--no-owner", source)
	require.NoError(t, f.CutOver(t.Context()))
	require.Equal(t, "1\n1\n1\n", psql(t, url, read), "after a cut-over")

	back := newDatabase(t, source, "back")
	psql(t, back, dumpOf(t, move.Dump{URL: url, NoRoles: true}))
	require.Equal(t, "1\n1\n1\n", psql(t, back, read), "after a dump")

	psql(t, url, "DROP TABLE bills, payers CASCADE; DROP VIEW built_in; DROP FUNCTION keep, public.cardinality")
	require.NoError(t, move.Load{URL: url, Dump: strings.NewReader(stock), Progress: io.Discard}.Run(t.Context()))
	require.Equal(t, "1\n1\n1\n", psql(t, url, read), "after a load")
}

func TestALoadNamesTheSettingsThatItLeavesBehind(t *testing.T) {
	source, url := bothSides(t, `CREATE TABLE shows (k int PRIMARY KEY); CREATE ROLE usher LOGIN; ALTER ROLE usher IN DATABASE postgres SET search_path = a, b;
		ALTER DATABASE postgres SET TimeZone = 'Pacific/Auckland'; ALTER DATABASE postgres SET work_mem = '9MB'; ALTER DATABASE postgres SET DateStyle = iso, mdy`)
	f := newFollow(t, source, url)
	load := move.Load{URL: url, Dump: strings.NewReader(run(t, "", "pg_dump", "--create", "--no-owner", source)), AcceptCollation: true, Progress: io.Discard}
	for _, err := range []error{f.Check(t.Context()), f.CutOver(t.Context()), load.Run(t.Context())} {
		require.ErrorContains(t, err, `TimeZone is "Pacific/Auckland"`)
		require.ErrorContains(t, err, `search_path is "a, b" for the role usher`)
		require.Equal(t, 2, strings.Count(err.Error(), "where the cluster has"), "%v", err)
	}
	require.Equal(t, "t\n", psql(t, url, "SELECT to_regclass('shows') IS NULL"))

	accepting := f
	accepting.AcceptSettings = true
	require.NoError(t, accepting.stopAt(t, tableRead, Follow.Run))
	psql(t, source, "ALTER DATABASE postgres SET shop.fee = 3")
	require.ErrorContains(t, f.CutOver(t.Context()), "shop.fee is set")
	psql(t, source, "ALTER DATABASE postgres RESET shop.fee")
	require.NoError(t, f.CutOver(t.Context()))
}

func TestRowSecurityMoves(t *testing.T) {
	source, url := bothSides(t, `CREATE ROLE usher; CREATE TABLE shows (k int PRIMARY KEY, code int UNIQUE);
		CREATE TABLE notes (k int PRIMARY KEY REFERENCES shows, code int REFERENCES shows (code));
		INSERT INTO shows SELECT k, k FROM generate_series(1, 9) k; INSERT INTO notes SELECT k, 10 - k FROM shows;
		CREATE POLICY own ON notes TO usher USING (true); CREATE POLICY few ON notes USING (k < 3);
		ALTER TABLE notes ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; ALTER TABLE shows ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`)
	require.NoError(t, newFollow(t, source, url, "shows=k", "notes=k").CutOver(t.Context()))
	require.Equal(t, "2\n0\n2\nf\n", psql(t, url, `SELECT count(*) FROM notes; SELECT count(*) FROM shows;
		SELECT count(*) FROM pg_constraint WHERE conname ~ '^notes.*fkey' AND convalidated; SELECT rolcanlogin FROM pg_roles WHERE rolname = 'usher'`))
}

func TestAnUpdateBesideALargeValueIsFollowed(t *testing.T) {
	source, url := bothSides(t, `CREATE TABLE scans (k int PRIMARY KEY, seen bool, image bytea);
		INSERT INTO scans VALUES (1, false, repeat('abcdefghijklmnopq', 2000000)::bytea)`)
	require.NoError(t, newFollow(t, source, url, "scans=k").at(compared, func() { psql(t, source, "UPDATE scans SET seen = true") }).CutOver(t.Context()))
	requireAlike(t, source, url, "SELECT seen, md5(image) FROM scans")
}

func TestStoredSettingsChangeNoRowThatIsFollowed(t *testing.T) {
	source, url := bothSides(t, "CREATE TABLE sales (k int PRIMARY KEY, seats text[]); INSERT INTO sales SELECT k, '{NULL}' FROM generate_series(1, 20) k")
	psql(t, url, "ALTER DATABASE zoneproof SET array_nulls = off")
	f := newFollow(t, source, url, "sales=k")
	f.AcceptSettings = true
	require.NoError(t, f.at(compared, func() { psql(t, source, "INSERT INTO sales VALUES (21, '{NULL}')") }).CutOver(t.Context()))
	require.Equal(t, "21\n", psql(t, url, "SELECT count(*) FROM sales WHERE seats[1] IS NULL"))
}

func TestDomainsAreFollowed(t *testing.T) {
	source, url := bothSides(t, `CREATE TYPE side AS ENUM ('left', 'right'); CREATE DOMAIN aisle AS side; CREATE DOMAIN number AS int;
		CREATE TABLE doors (k int, aisle aisle, n number, open bool, PRIMARY KEY (k, aisle, n)); INSERT INTO doors VALUES (1, 'left', -1);
		ALTER DOMAIN number ADD CONSTRAINT positive CHECK (VALUE > 0) NOT VALID; COMMENT ON CONSTRAINT positive ON DOMAIN number IS 'New ones'`)
	require.NoError(t, newFollow(t, source, url, "doors=k").at(compared, func() { psql(t, source, "UPDATE doors SET open = true") }).CutOver(t.Context()))
	requireAlike(t, source, url, "TABLE doors")
	require.Equal(t, "23514", refusal(t, url, "INSERT INTO doors VALUES (2, 'left', -1)"))
}

func TestACheckNamesWhatCouldNotBeCutOver(t *testing.T) {
	source, url := bothSides(t, `CREATE TABLE shows (k int PRIMARY KEY); CREATE TABLE reviews (id int PRIMARY KEY, show int REFERENCES shows, author int);
		CREATE TABLE audit (k int PRIMARY KEY, relid oid); INSERT INTO shows SELECT generate_series(1, 20); INSERT INTO reviews SELECT k, k FROM shows`)
	const unsharded = "public.reviews refers to the key of a sharded table"
	for key, obstacle := range map[string]string{"shows=k": unsharded, "reviews=author": "whose author is NULL", "audit=k": "could not compare public.audit"} {
		assert.ErrorContains(t, newFollow(t, source, url, key).Check(t.Context()), obstacle)
	}
	f := newFollow(t, source, url, "shows=k")
	dump := strings.NewReader(run(t, "", "pg_dump", "--no-owner", source))
	require.ErrorContains(t, move.Load{URL: url, Dump: dump, Keys: f.Keys, Progress: io.Discard}.Check(t.Context()), unsharded)
	require.NoError(t, newFollow(t, source, url, "shows=k", "reviews=show").CutOver(t.Context()))
}

func TestTheFollowerIsNoSynchronousStandby(t *testing.T) {
	source, url := bothSides(t, "CREATE TABLE shows (k int PRIMARY KEY)")
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { assert.NoError(t, newFollow(t, source, url, "shows=k").Run(ctx)) })
	await := func(url, sql string) {
		for began := time.Now(); psql(t, url, sql) != "t\n"; time.Sleep(100 * time.Millisecond) {
			require.Less(t, time.Since(began), 2*time.Minute, sql)
		}
	}
	await(source, "SELECT bool_or(flush_lsn IS NOT NULL) FROM pg_stat_replication")
	psql(t, source, "ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (*)'; SELECT pg_reload_conf()")
	await(source, "SELECT bool_and(write_lsn IS NOT NULL AND flush_lsn IS NULL) FROM pg_stat_replication")

	// No standby has this commit, so it is still waiting when the cluster has it, and when the slot has let go of it.
	running.Go(func() { assert.Error(t, execute(ctx, source, "INSERT INTO shows VALUES (1)")) })
	await(url, "SELECT count(*) = 1 FROM shows")
	await(source, fmt.Sprintf("SELECT confirmed_flush_lsn >= '%s' FROM pg_replication_slots", strings.TrimSpace(psql(t, source, "SELECT pg_current_wal_flush_lsn()"))))
	require.Equal(t, "SyncRep\n", psql(t, source, "SELECT wait_event FROM pg_stat_activity WHERE query ^@ 'INSERT'"))
}

func TestARefusedInsertStopsNoLoad(t *testing.T) {
	var script, keys []string
	for i := range 12 {
		script, keys = append(script, fmt.Sprintf("CREATE TABLE t%d (k int, id serial, PRIMARY KEY (k, id))", i)), append(keys, fmt.Sprintf("t%d=k", i))
	}
	source, url := bothSides(t, strings.Join(script, ";"))
	key := psql(t, url, "SELECT min(k) FROM generate_series(1, 50) k WHERE zoneproof.shard_of(k) = 0")
	var inserting sync.WaitGroup
	defer inserting.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for i := range keys {
		conn, err := pgconn.Connect(ctx, url)
		require.NoError(t, err)
		inserting.Go(func() {
			defer func() { _ = conn.Conn().Close() }()
			for ctx.Err() == nil && !conn.IsClosed() {
				_ = conn.Exec(ctx, fmt.Sprintf("INSERT INTO t%d VALUES (%s)", i, key)).Close() // each is refused
			}
		})
	}
	require.NoError(t, newFollow(t, source, url, keys...).stopAt(t, tableRead, Follow.Run))
}

func TestADumpKeepsWhatParametersMean(t *testing.T) {
	target, url := bothSides(t, "")
	psql(t, url, `CREATE TABLE fees (k int); INSERT INTO fees VALUES (1), (2);
		CREATE FUNCTION fees(k int) RETURNS bigint BEGIN ATOMIC SELECT count(*) FROM fees WHERE fees.k = $1; END;
		CREATE FUNCTION second(OUT r int, a int, b int DEFAULT 2) BEGIN ATOMIC SELECT $2; END`)
	psql(t, target, dumpOf(t, move.Dump{URL: url}))
	require.Equal(t, "1|2\n", psql(t, target, "SELECT fees(1), second(1)"))
}

func TestADumpThatNamesOurObjectsLoadsAnywhere(t *testing.T) {
	target, url := bothSides(t, "")
	psql(t, url, `CREATE FUNCTION day(written text) RETURNS date STABLE RETURN written::zoneproof.timeless::date;
		CREATE VIEW placed AS SELECT zoneproof.shard_of(7::bigint) >= 0; GRANT SELECT ON placed TO zoneproof_operator`)
	const read = "SELECT day('2031-02-03'); TABLE placed"
	dump := dumpOf(t, move.Dump{URL: url})
	psql(t, target, dump)
	requireAlike(t, url, target, read)

	psql(t, url, "DROP FUNCTION day; DROP VIEW placed")
	require.NoError(t, newFollow(t, target, url).Check(t.Context()))
	require.NoError(t, move.Load{URL: url, Dump: strings.NewReader(dump), Progress: t.Output()}.Check(t.Context()))
	require.NoError(t, move.Load{URL: url, Dump: strings.NewReader(dump), Progress: io.Discard}.Run(t.Context()))
	requireAlike(t, target, url, read)
}
