package differential

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
)

func TestWhatShardsDecideAlone(t *testing.T) {
	t.Parallel()
	startServers(t, 2).runEach(t, map[string]func(*testing.T, servers){
		"draws of AFTER triggers":    testDrawsOfAfterTriggers,
		"locks of AFTER triggers":    testLocksOfAfterTriggers,
		"a trigger's default time":   testDefaultTimeUnderATrigger,
		"a skipped partner":          testTriggerThatSkipsAPartner,
		"times of a batch":           testTimesOfABatch,
		"a subquery's value":         testValueOfASubquery,
		"today in a made-up zone":    testTodayInAMadeUpZone,
		"an extension's wrong value": testWrongValueForAnExtension,
	})
}

// unlike is the error of a wrong answer, or nil.
func unlike(want string, got [][]string) error {
	if answer := fmt.Sprint(slices.Concat(got...)); answer != want {
		return fmt.Errorf("it gives %s for %s", answer, want)
	}
	return nil
}

func testDrawsOfAfterTriggers(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	keys := keysApart(c)
	c.must(`CREATE TABLE deeds (k int, n int, id serial, UNIQUE (k, n)); CREATE TABLE annals (k int, n int CHECK (n <> 13), at timestamptz, deed jsonb, id serial, PRIMARY KEY (k, id));
		SELECT zoneproof.shard_table('deeds', 'k'); SELECT zoneproof.shard_table('annals', 'k');
		CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO annals (k, n, at, deed) VALUES (new.k, new.n, now(), to_jsonb(new)); RETURN NULL; END $$;
		CREATE TRIGGER record AFTER INSERT ON deeds FOR EACH ROW EXECUTE FUNCTION record()`)
	const list = "VALUES (KB, 1), (KB, 2), (KB, 3), (KA, 4), (KB, 5), (KA, 6), (KA, 7)"
	logged := func(r request) []string {
		c.must("DELETE FROM deeds; DELETE FROM annals")
		r.sql = keys.Replace(r.sql)
		require.Nil(t, c.do(r).err, r.sql)
		return c.must("SELECT string_agg(n::text, ' ' ORDER BY id) FROM annals")[0]
	}
	for _, source := range []string{list, list + " RETURNING n", "SELECT * FROM (" + list + ") AS v", "SELECT * FROM (" + list + ") AS v RETURNING id"} {
		for _, r := range []request{{}, {extended: true, inBlock: true}} {
			r.sql = "INSERT INTO deeds " + source
			assert.Equal(t, []string{"1 2 3 4 5 6 7"}, logged(r), source)
		}
	}
	assert.Equal(t, []string{"1 2 3"}, logged(request{sql: "INSERT INTO deeds VALUES (KB, 1), (KA, 2), (KB, 1), (KA, 2), (KB, 3) ON CONFLICT DO NOTHING"}))
	assert.Equal(t, [][]string{{"8"}, {"9"}, {"10"}}, c.must(keys.Replace("INSERT INTO deeds VALUES (KB, 8), (KA, 9), (KB, 10) RETURNING n")))

	c.must("BEGIN; SAVEPOINT s")
	assert.Equal(t, "23514", c.do(request{sql: keys.Replace("INSERT INTO deeds VALUES (KB, 11), (KA, 12), (KB, 13), (KA, 14)")}).Code)
	c.must(keys.Replace("ROLLBACK TO s; INSERT INTO deeds VALUES (KB, 11), (KA, 12); COMMIT"))
	assert.Equal(t, [][]string{{"1 2 3 8 9 10 11 12"}}, c.must("SELECT string_agg(n::text, ' ' ORDER BY id) FROM annals"))

	c.must("DELETE FROM deeds; DELETE FROM annals")
	c.must(keys.Replace("INSERT INTO deeds SELECT CASE n % 3 WHEN 0 THEN KB ELSE KA END, n FROM generate_series(100, 500) n"))
	falls := c.must("SELECT count(*) > 0 FROM (SELECT n < lag(n) OVER (ORDER BY id) AS falls FROM annals) AS logged WHERE falls")
	t.Run("in bulk", func(t *testing.T) {
		knownbug.Limit(t, "after-triggers-draw-out-of-order", unlike("[f]", falls), "gives [t]")
	})

	c.must("CREATE OR REPLACE TRIGGER record AFTER UPDATE ON deeds FOR EACH ROW EXECUTE FUNCTION record()")
	c.must(keys.Replace("DELETE FROM deeds; DELETE FROM annals; INSERT INTO deeds " + list))
	c.must(keys.Replace("INSERT INTO deeds " + list + " ON CONFLICT (k, n) DO UPDATE SET n = excluded.n"))
	assert.Equal(t, [][]string{{"1 2 3 4 5 6 7"}}, c.must("SELECT string_agg(n::text, ' ' ORDER BY id) FROM annals"))

	c.must(`CREATE OR REPLACE FUNCTION record() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		IF new.n > 0 THEN INSERT INTO annals VALUES (new.k, new.n); END IF; RETURN NULL; END $$`)
	c.must("DELETE FROM annals")
	c.must(keys.Replace("INSERT INTO deeds VALUES (KB, 1), (KB, 2), (KB, 3), (KA, 4) ON CONFLICT (k, n) DO UPDATE SET n = excluded.n"))
	t.Run("with a condition", func(t *testing.T) {
		knownbug.Limit(t, "after-triggers-draw-out-of-order", unlike("[4]", c.must("SELECT n FROM annals ORDER BY id DESC LIMIT 1")), "gives [3]")
	})
}

func testDefaultTimeUnderATrigger(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	keys := keysApart(c)
	c.must(`CREATE TABLE feats (k int); CREATE TABLE chronicle (k int, at timestamptz DEFAULT now());
		SELECT zoneproof.shard_table('feats', 'k'); SELECT zoneproof.shard_table('chronicle', 'k');
		CREATE FUNCTION chronicle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO chronicle (k) VALUES (new.k); RETURN NULL; END';
		CREATE TRIGGER chronicle AFTER INSERT ON feats FOR EACH ROW EXECUTE FUNCTION chronicle()`)
	c.must(keys.Replace("INSERT INTO feats VALUES (KB)"))
	for _, change := range []string{
		"INSERT INTO feats VALUES (KA), (KB)",
		"INSERT INTO feats VALUES (KA); SELECT pg_sleep(0.01); INSERT INTO feats VALUES (KB)",
		"INSERT INTO feats SELECT k FROM unnest(ARRAY[KB, KA]) k",
		"INSERT INTO chronicle VALUES (KA, NULL), (KB, NULL); UPDATE chronicle SET at = DEFAULT",
	} {
		c.must("DELETE FROM chronicle")
		c.must(keys.Replace("BEGIN; " + change))
		assert.Equal(t, [][]string{{"2", "2"}}, c.must("SELECT count(*), count(*) FILTER (WHERE at = now()) FROM chronicle"), change)
		c.must("COMMIT")
	}
	c.must("DELETE FROM chronicle; ALTER TABLE feats ADD made timestamptz DEFAULT CURRENT_TIMESTAMP; ALTER TABLE chronicle ALTER at SET DEFAULT transaction_timestamp() - '1 s'::interval")
	c.must(keys.Replace("INSERT INTO feats VALUES (KA), (KB)"))
	assert.Equal(t, [][]string{{"2"}}, c.must("SELECT count(*) FROM feats JOIN chronicle USING (k) WHERE at + '1 s' = made"))
	for _, own := range []string{"CURRENT_TIMESTAMP", "greatest(now(), 'now'::text::timestamptz)", "greatest(now(), LOCALTIMESTAMP)"} {
		c.must("ALTER TABLE chronicle ALTER at SET DEFAULT " + own)
		c.refused(keys.Replace("INSERT INTO feats VALUES (KA), (KB)"))
	}
	t.Run("as a keyword", func(t *testing.T) {
		c.must("ALTER TABLE chronicle ALTER at SET DEFAULT CURRENT_TIMESTAMP")
		knownbug.Expect(t, "triggers-default-time-is-refused", c.do(request{sql: keys.Replace("INSERT INTO feats VALUES (KA), (KB)")}).err, "0A000")
	})
	t.Run("under a COPY", func(t *testing.T) {
		c.must("ALTER TABLE chronicle ALTER at SET DEFAULT now()")
		_, err := c.conn.CopyFrom(t.Context(), strings.NewReader(keys.Replace("KA\nKB\n")), "COPY feats (k) FROM STDIN")
		knownbug.Expect(t, "triggers-default-time-is-refused", err, "0A000")
	})
}

// An insert whose trigger waits on the first shard must hold no such lock on the second.
func testLocksOfAfterTriggers(t *testing.T, s servers) {
	const (
		logs     = "INSERT INTO @log VALUES (new.k, new.n);"
		lockRows = "SELECT FROM @totals WHERE k = %s FOR UPDATE"
	)
	c := connect(t, s.URL(0))
	keys := keysApart(c)
	for name, test := range map[string]struct{ setup, body, hold string }{
		"totals": {body: logs + "UPDATE @totals SET n = n + 1 WHERE k = new.k;", hold: lockRows},
		"parent": {setup: "ALTER TABLE @acts ADD FOREIGN KEY (k) REFERENCES @totals", body: logs, hold: lockRows},
		"logged": {setup: "ALTER TABLE @log ADD FOREIGN KEY (k) REFERENCES @totals", body: logs, hold: lockRows},
		"unique": {setup: "ALTER TABLE @log ADD UNIQUE (k, n) INCLUDE (id)", body: logs, hold: "INSERT INTO @log VALUES (%s, 1)"},
	} {
		sql := func(text string) string { return keys.Replace(strings.ReplaceAll(text, "@", name+"_")) }
		c.must(sql(loggedActs(test.body) + ";" + test.setup))
		holder := connect(t, s.URL(0))
		holder.must(sql("BEGIN; " + fmt.Sprintf(test.hold, "KA")))
		inserted := connect(t, s.URL(0)).waiting(c, sql("INSERT INTO @acts VALUES (KB, 1), (KA, 1)"))
		assert.Empty(t, holder.do(request{sql: sql(fmt.Sprintf(test.hold, "KB"))}).Code, name)
		holder.must("ROLLBACK")
		assert.Empty(t, <-inserted, name)
	}

	// DDL waits for another writer on the first shard, and the insert queues behind it.
	sql := func(text string) string { return keys.Replace(strings.ReplaceAll(text, "@", "plain_")) }
	c.must(sql(loggedActs(logs)))
	for _, ddl := range []string{"BEGIN; LOCK @log; COMMIT", "TRUNCATE @log", "ALTER TABLE @log ADD note text", "ALTER SEQUENCE @log_id_seq CACHE 1"} {
		holder, writer, inserted := connect(t, s.URL(0)), connect(t, s.URL(0)), make(chan string, 1)
		holder.must(sql("BEGIN; INSERT INTO @log VALUES (KA, 0)"))
		defined := connect(t, s.URL(0)).waiting(c, sql(ddl))
		go func() { inserted <- writer.do(request{sql: sql("INSERT INTO @acts VALUES (KB, 1), (KA, 2)")}).Code }()
		require.Eventually(t, func() bool {
			return len(inserted) > 0 || len(c.must("SELECT 1 FROM pg_locks, zoneproof.shards() WHERE NOT granted AND locktype = 'relation'")) > 1
		}, time.Minute, 10*time.Millisecond)
		holder.must("COMMIT")
		assert.Empty(t, <-defined, ddl)
		assert.NotEqual(t, "40P01", <-inserted, ddl)
	}

	// An insert that fires no trigger leaves the log alone.
	c.must(sql("DELETE FROM @acts; CREATE UNIQUE INDEX ON @acts (k)"))
	c.must(sql("INSERT INTO @acts VALUES (KB, 1), (KA, 2)"))
	connect(t, s.URL(0)).must(sql("BEGIN; LOCK @log"))
	c.must("SET lock_timeout = '20s'")
	c.must(sql("INSERT INTO @acts VALUES (KB, 1), (KA, 2) ON CONFLICT DO NOTHING"))
}

func loggedActs(body string) string {
	return `CREATE TABLE @acts (k int, n int); CREATE TABLE @log (k int, n int, id serial); CREATE TABLE @totals (k int PRIMARY KEY, n int);
		SELECT zoneproof.shard_table('@acts', 'k'); SELECT zoneproof.shard_table('@log', 'k'); SELECT zoneproof.shard_table('@totals', 'k');
		INSERT INTO @totals VALUES (KA, 0), (KB, 0);
		CREATE FUNCTION @record() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ` + body + ` RETURN NULL; END';
		CREATE TRIGGER record AFTER INSERT ON @acts FOR EACH ROW EXECUTE FUNCTION @record()`
}

func testValueOfASubquery(t *testing.T, s servers) {
	w := s.twins(t, "public")
	s.shuffledCopies(w, "weights", "PRIMARY KEY")
	w.create("CREATE TABLE loads (k int, total float8)", "loads")
	w.cluster.must(keysApart(w.cluster).Replace("INSERT INTO loads VALUES (KA), (KB)"))
	const sum = "(SELECT sum(w) FROM (SELECT weight AS w FROM weights) AS renamed)"
	for _, value := range []string{sum, "length((SELECT max(round(1.0, id)) FROM weights)::text)"} {
		w.cluster.must("UPDATE loads SET total = " + value)
		assert.NoError(t, unlike("[1]", w.cluster.must("SELECT count(DISTINCT total) FROM loads")), value)
		for _, order := range []string{"", " ORDER BY k"} {
			rows := w.cluster.must("SELECT " + value + " FROM loads" + order)
			assert.Equal(t, rows[0], rows[1], value+order)
		}
	}
	w.cluster.must("CREATE VIEW weighed AS SELECT k, " + sum + " FROM loads; UPDATE loads SET total = sum FROM weighed WHERE weighed.k = loads.k")
	assert.NoError(t, unlike("[1]", w.cluster.must("SELECT count(DISTINCT total) FROM loads")))
	w.cluster.must(`CREATE VIEW spelled AS SELECT k, length((SELECT max(round(1.0, id)) FROM weights)::text) FROM loads`)
	const update = "UPDATE loads SET total = length FROM spelled WHERE spelled.k = loads.k"
	w.cluster.refused(update, "INSERT INTO loads SELECT k + 1, length FROM spelled",
		"UPDATE loads SET total = length((SELECT DISTINCT round(1.0, id) FROM weights)::text)")
	w.cluster.must(keysApart(w.cluster).Replace(update + " AND loads.k = KB"))
	rows := w.cluster.must("SELECT length FROM spelled")
	knownbug.Expect(t, "order-of-copies-splits-subquery", unlike(fmt.Sprint(rows[0]), rows[1:]), "gives")
}

func testTodayInAMadeUpZone(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	keys := keysApart(c)
	c.must(`CREATE TABLE dates (k int, at timestamptz); SELECT zoneproof.shard_table('dates', 'k');
		CREATE FUNCTION date_it(key int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN INSERT INTO dates VALUES (key, 'today XYZ'); END $$`)
	c.must(`CREATE FUNCTION play(key int) RETURNS text LANGUAGE sql AS $$ SELECT 'now playing' FROM dates WHERE k = key $$;
		CREATE FUNCTION date_afar(key int) RETURNS void LANGUAGE sql SET TimeZone = 'XYZ3' AS 'SELECT date_it(key)'`)
	for _, try := range []struct{ zone, call, code string }{
		{"XYZ3", "date_it(KA)", ""}, {"XYZ3", "date_it(KB)", "0A000"}, {"UTC", "date_afar(KB)", "0A000"}, {"GMT+3", "play(KB)", ""},
	} {
		c.must(keys.Replace("BEGIN; INSERT INTO dates VALUES (KA, now()); SET LOCAL TimeZone = '" + try.zone + "'"))
		assert.Equal(t, try.code, c.do(request{sql: keys.Replace("SELECT " + try.call)}).Code, try)
		c.must("ROLLBACK")
	}
}

func testWrongValueForAnExtension(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must("CREATE EXTENSION pg_trgm; CREATE TABLE words (word text)")
	for _, before := range []string{"SELECT", "BEGIN; INSERT INTO words VALUES (similarity('a', 'b'))"} {
		c.must(before + "; SET pg_trgm.similarity_threshold = 0.5")
		assert.Equal(t, "22023", c.do(request{sql: "SET pg_trgm.similarity_threshold = 30"}).Code)
	}
	assert.Equal(t, [][]string{{"0.5"}}, c.must("ROLLBACK; SELECT show_limit()"))
}
