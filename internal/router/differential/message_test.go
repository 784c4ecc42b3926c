package differential

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func testTimeOfASimpleQuery(t *testing.T, s servers) {
	w := s.twins(t, "public")
	keys := keysApart(w.cluster)
	w.create(`CREATE TABLE arrivals (k int, at timestamptz DEFAULT statement_timestamp(), began timestamptz DEFAULT now());
		CREATE TABLE home_arrivals (at timestamptz CHECK (at = statement_timestamp()));
		CREATE VIEW arrived AS SELECT statement_timestamp() AS at;
		CREATE FUNCTION arrival() RETURNS timestamptz LANGUAGE plpgsql STABLE AS 'BEGIN RETURN statement_timestamp(); END';
		CREATE FUNCTION told_arrival() RETURNS timestamptz LANGUAGE plpgsql AS $$
			DECLARE at timestamptz; BEGIN EXECUTE 'SELECT ' || quote_ident('statement_timestamp') || '()' INTO at; RETURN at; END $$`, "arrivals")
	for _, message := range lines(keys.Replace(`
		INSERT INTO arrivals VALUES (KA, statement_timestamp()); INSERT INTO arrivals VALUES (KA, statement_timestamp())
		INSERT INTO arrivals VALUES (KA); INSERT INTO arrivals VALUES (KB); INSERT INTO arrivals VALUES (KB, arrival())
		INSERT INTO arrivals VALUES (KA), (KB); INSERT INTO arrivals VALUES (KB); UPDATE arrivals SET at = statement_timestamp() WHERE k + 0 = KA
		INSERT INTO home_arrivals TABLE arrived; INSERT INTO home_arrivals VALUES (arrival()); INSERT INTO arrivals VALUES (KA), (KB)
		INSERT INTO home_arrivals VALUES (told_arrival()); INSERT INTO home_arrivals VALUES (told_arrival())
		INSERT INTO arrivals VALUES (KA); COMMIT; INSERT INTO arrivals VALUES (KB); ROLLBACK; BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO arrivals VALUES (KA)
		INSERT INTO arrivals VALUES (KA); INSERT INTO arrivals VALUES (KB); SELECT count(*), max(at) = statement_timestamp() FROM arrivals WHERE at = statement_timestamp()
		INSERT INTO arrivals VALUES (KA); DECLARE c CURSOR FOR SELECT at = statement_timestamp() FROM arrivals WHERE k = KA; FETCH c
		INSERT INTO arrivals VALUES (KA); DEALLOCATE ALL; PREPARE again AS INSERT INTO arrivals VALUES (KA); EXECUTE again`)) {
		times := "SELECT count(DISTINCT at) FROM (SELECT at FROM arrivals UNION ALL TABLE home_arrivals) AS all_of_them -- after " + message
		const clean = "DELETE FROM arrivals; DELETE FROM home_arrivals"
		w.sameInOrder(message, "COMMIT", times, "SELECT count(*) FROM arrivals WHERE at <> began", clean)
		w.sameInOrder("BEGIN", "SELECT now() IS NULL FROM home_arrivals", message, times, keys.Replace("INSERT INTO arrivals VALUES (KB)"), times,
			"COMMIT", "SELECT count(*) FROM arrivals WHERE at < began", clean)
	}
	w.sameInOrder("SELECT told_arrival() IS NULL; COMMIT; SELECT told_arrival() IS NULL", "DROP FUNCTION told_arrival")
}

func testSettingsUnderTheWatch(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.must(`CREATE FUNCTION answer_to(query text) RETURNS text LANGUAGE plpgsql AS $$
			DECLARE answer text; BEGIN EXECUTE query INTO answer; RETURN answer; END $$;
		CREATE FUNCTION level_shown() RETURNS text LANGUAGE plpgsql AS 'DECLARE level text; BEGIN SHOW client_min_messages INTO level; RETURN level; END'`)
	for _, level := range []string{"notice", "error"} {
		w.sameInOrder(lines(`SET client_min_messages = ` + level + `
			SELECT answer_to($$SELECT current_setting('client_min_messages')$$), current_setting('Debug_Print_Plan', true)
			SELECT answer_to($$SELECT current_setting((SELECT 'client_' || 'min_messages'), true)$$)
			SELECT answer_to($$SELECT string_agg(setting || current_setting(name), ' ' ORDER BY name) FROM pg_settings WHERE name ~ '^(debug_pr|client_min)'$$)
			SELECT answer_to('SHOW DateStyle'), answer_to($$SELECT current_setting(lower('DateStyle'))$$), answer_to($$SELECT current_setting('app.none', true)$$)
			SELECT level_shown(), current_setting(NULL), current_setting('client_min_messages', NULL), current_setting('client_min_messages')`)...)
	}
	w.cluster.refused("SELECT answer_to('SHOW client_min_messages')", "SELECT answer_to('SHOW ALL')", "SELECT answer_to('SELECT level_shown()')",
		"SELECT answer_to('SELECT 1'), level_shown()", "SELECT answer_to('SELECT max(setting) FROM pg_show_all_settings()')")
	w.cluster.must("ALTER FUNCTION answer_to SET zoneproof.keeps_to_shard = on")
	w.cluster.refused("SELECT answer_to('SELECT 1'), level_shown()")
	w.must("DROP FUNCTION answer_to, level_shown")
}

func testValidatedCastsOfText(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create(`CREATE DOMAIN spelt_time AS text; CREATE TABLE notes (k int, word text, iso text, at timestamptz, spelt spelt_time)`, "notes")
	w.must(`INSERT INTO notes SELECT g, 'now', '2020-01-01', '2020-01-01', 'now' FROM generate_series(1, 9) g;
		ALTER TABLE notes ADD CONSTRAINT worded CHECK (word::timestamptz >= at) NOT VALID, ADD CONSTRAINT dated CHECK (iso::timestamptz >= at) NOT VALID;
		ALTER DOMAIN spelt_time ADD CONSTRAINT worded CHECK (VALUE::timestamptz > '2020-01-01') NOT VALID`)
	w.cluster.refused("ALTER TABLE notes VALIDATE CONSTRAINT worded", "ALTER DOMAIN spelt_time VALIDATE CONSTRAINT worded",
		"ALTER TABLE notes ADD CHECK (word::date >= at)", "ALTER TABLE notes ADD CHECK (at <= 'now'::text::timestamptz)")
	w.sameInOrder("ALTER TABLE notes VALIDATE CONSTRAINT dated", "ALTER TABLE notes ADD n int", "DROP TABLE notes; DROP DOMAIN spelt_time")
}

func testNoticesOfDeferredTriggers(t *testing.T, s servers) {
	config, err := pgconn.ParseConfig(s.URL(0))
	require.NoError(t, err)
	var told string
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) { told += n.Message }
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer func() { _ = conn.Close(t.Context()) }()
	c := client{t, conn}
	keys := keysApart(c)
	c.must(`CREATE TABLE remarks (k int, word text); SELECT zoneproof.shard_table('remarks', 'k');
		CREATE FUNCTION remark() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE WARNING '%', new.word; ASSERT new.word <> '!'; RETURN NULL; END$$;
		CREATE CONSTRAINT TRIGGER remark AFTER INSERT ON remarks INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION remark()`)
	for _, message := range lines(keys.Replace(`
		INSERT INTO remarks VALUES (KA, 'x'), (KA, 'x')
		INSERT INTO remarks VALUES (KA, 'x'), (KB, 'x')
		INSERT INTO remarks VALUES (KA, 'x'); INSERT INTO remarks VALUES (KA, 'x')`)) {
		for _, messages := range [][]string{{message}, {"BEGIN", message, "COMMIT"}, {"BEGIN", message, "SET CONSTRAINTS ALL IMMEDIATE", "ROLLBACK"}} {
			told = ""
			for _, sql := range messages {
				c.must(sql)
			}
			assert.Equal(t, "xx", told, messages)
		}
	}

	told = ""
	results, err := conn.Exec(t.Context(), keys.Replace("INSERT INTO remarks VALUES (KA, ''), (KB, '!')")).ReadAll()
	require.ErrorContains(t, err, "P0004")
	assert.Equal(t, "!", told)
	assert.Empty(t, results, "a statement whose commit fails gets no tag")
}

func testTimeOfADeferredTrigger(t *testing.T, s servers) {
	w := s.twins(t, "public")
	keys := keysApart(w.cluster)
	w.create(`CREATE TABLE late_arrivals (k int, at timestamptz, fired timestamptz); CREATE TABLE bystanders (k int, at timestamptz);
		CREATE FUNCTION arrive_late() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE late_arrivals SET fired = statement_timestamp() WHERE k = new.k; RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER late AFTER INSERT ON late_arrivals INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION arrive_late()`, "late_arrivals", "bystanders")
	const times = "SELECT count(DISTINCT at) FROM (SELECT unnest(ARRAY[at, fired]) FROM late_arrivals UNION ALL SELECT at FROM bystanders) AS all_of_them (at) -- after "
	const clean = "DELETE FROM late_arrivals; DELETE FROM bystanders"
	for _, messages := range lines(keys.Replace(`
		INSERT INTO late_arrivals VALUES (KA, statement_timestamp())
		INSERT INTO late_arrivals VALUES (KA, now())
		INSERT INTO late_arrivals VALUES (KA, now()); INSERT INTO bystanders VALUES (KB, statement_timestamp())
		INSERT INTO bystanders VALUES (KB, statement_timestamp()); INSERT INTO late_arrivals VALUES (KA, now())
		BEGIN; INSERT INTO late_arrivals VALUES (KA, statement_timestamp()); SAVEPOINT s; COMMIT
		BEGIN | INSERT INTO late_arrivals VALUES (KA, statement_timestamp()) | COMMIT
		BEGIN; INSERT INTO late_arrivals VALUES (KA, statement_timestamp()) | COMMIT
		BEGIN | INSERT INTO late_arrivals VALUES (KA) | INSERT INTO bystanders VALUES (KB, statement_timestamp()); COMMIT
		BEGIN | INSERT INTO late_arrivals VALUES (KA) | COMMIT; INSERT INTO bystanders VALUES (KB, statement_timestamp()), (KB, now())
		BEGIN | INSERT INTO late_arrivals VALUES (KA) | SET CONSTRAINTS ALL IMMEDIATE; INSERT INTO bystanders VALUES (KB, statement_timestamp()) | COMMIT`)) {
		w.sameInOrder(append(strings.Split(messages, " | "), times+messages, clean)...)
	}
	// A Sync has no start of its own.
	for _, statements := range lines(keys.Replace(`
		INSERT INTO late_arrivals VALUES (KA, statement_timestamp())
		INSERT INTO late_arrivals VALUES (KA) | INSERT INTO bystanders VALUES (KB, statement_timestamp())
		INSERT INTO late_arrivals VALUES (KA, statement_timestamp()) | SELECT pg_sleep(0.001)
		INSERT INTO bystanders VALUES (KA, statement_timestamp()) | INSERT INTO late_arrivals VALUES (KA, statement_timestamp())`)) {
		for _, c := range []client{w.cluster, w.stock} {
			var batch pgconn.Batch
			for sql := range strings.SplitSeq(statements, " | ") {
				batch.ExecParams(sql, nil, nil, nil, nil)
			}
			_, err := c.conn.ExecBatch(t.Context(), &batch).ReadAll()
			require.NoError(t, err, statements)
		}
		w.sameInOrder(times+statements, clean)
	}
}

func testTimeOfALoneStatement(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create(`CREATE DOMAIN arrival_time AS timestamptz DEFAULT statement_timestamp();
		CREATE TABLE lone_arrivals (k int, at arrival_time, began timestamptz DEFAULT now());
		CREATE FUNCTION arrival_or(at timestamptz DEFAULT statement_timestamp()) RETURNS timestamptz LANGUAGE sql STABLE AS 'SELECT at'`, "lone_arrivals")
	for _, sql := range lines(keysApart(w.cluster).Replace(`
		SELECT statement_timestamp() = now(), statement_timestamp() = 'now'
		SELECT arrival_or() = now()
		INSERT INTO lone_arrivals VALUES (KA, statement_timestamp(), now())
		INSERT INTO lone_arrivals VALUES (KA, statement_timestamp(), now()), (KB, statement_timestamp(), now())
		INSERT INTO lone_arrivals VALUES (KB)
		INSERT INTO lone_arrivals VALUES (KA), (KB)
		DO 'BEGIN INSERT INTO lone_arrivals VALUES (KB); END'
		UPDATE lone_arrivals SET at = statement_timestamp(), began = CURRENT_TIMESTAMP
		SELECT count(*), statement_timestamp() = now() FROM lone_arrivals WHERE statement_timestamp() = now()`)) {
		w.sameInOrder(sql, "SELECT count(*) FROM lone_arrivals WHERE at <> began -- after "+sql)
	}
}

func testTimeThatAQueryReadsLate(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create(`CREATE TABLE stragglers (k int, at timestamptz DEFAULT statement_timestamp());
		CREATE FUNCTION straggle(int) RETURNS void LANGUAGE sql AS 'INSERT INTO stragglers VALUES ($1, CURRENT_TIMESTAMP)'`, "stragglers")
	keys := keysApart(w.cluster)
	for _, message := range lines(keys.Replace(`
		INSERT INTO stragglers VALUES (KA, now()); COMMIT; INSERT INTO stragglers VALUES (KB)
		INSERT INTO stragglers VALUES (KA, now()); COMMIT; INSERT INTO stragglers VALUES (KB, now()); INSERT INTO stragglers VALUES (KB)
		SELECT statement_timestamp() IS NULL; SELECT straggle(KB); INSERT INTO stragglers VALUES (KA)
		INSERT INTO stragglers VALUES (KA); SELECT straggle(KB)
		INSERT INTO stragglers VALUES (KB); SELECT straggle(KA)`)) {
		w.sameInOrder(message, "SELECT count(DISTINCT at) FROM stragglers -- after "+message, "DELETE FROM stragglers")
	}
	const late = "; INSERT INTO stragglers VALUES (KB) RETURNING clock_timestamp() - at >= '0.05 s', now() <= at"
	for _, before := range []string{"SELECT pg_sleep(0.05)", "SELECT pg_sleep(0.05); COMMIT", "SELECT pg_sleep(0.05), count(*) FROM stragglers WHERE k = KA"} {
		w.sameInOrder(keys.Replace(before+late), "BEGIN", "SELECT 1", keys.Replace(before+late), "COMMIT")
	}
}

func testModesAfterAQuery(t *testing.T, s servers) {
	w := s.twins(t, "public")
	for _, query := range []string{"SELECT set_config('app.x', '1', true)", "SELECT pg_advisory_unlock_all()", "DEALLOCATE ALL", "SET LOCAL app.x = 1", "SHOW work_mem"} {
		for _, modes := range []string{"ISOLATION LEVEL REPEATABLE READ", "ISOLATION LEVEL READ COMMITTED", "READ WRITE", "READ ONLY", "NOT DEFERRABLE"} {
			for _, sql := range []string{"BEGIN READ ONLY; " + query + "; SET TRANSACTION " + modes, query + "; BEGIN " + modes} {
				assert.Equal(t, w.stock.do(request{sql: sql}).Code, w.cluster.do(request{sql: sql}).Code, sql)
				w.must("ROLLBACK")
			}
		}
	}
}
