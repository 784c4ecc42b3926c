package differential

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
)

// Each shard runs a cascade's triggers for its own rows.
func testCascadesFromCopies(t *testing.T, s servers) {
	w := s.twins(t, "public")
	keys := keysApart(w.cluster)
	w.create("CREATE TABLE bands (id int PRIMARY KEY, name text); INSERT INTO bands SELECT generate_series(1, 4)")
	w.cluster.must("SELECT zoneproof.reference_table('bands')")
	w.create(`CREATE TABLE fans (k int, band int REFERENCES bands ON DELETE CASCADE ON UPDATE CASCADE);
		CREATE TABLE letters (k int, n int, at timestamptz DEFAULT now())`, "fans", "letters")
	w.must(keys.Replace("INSERT INTO fans VALUES (KA, 1), (KA, 2), (KB, 2), (KB, 3)"))
	define := func(trigger, body string) {
		w.must(`DROP FUNCTION IF EXISTS part CASCADE;
			CREATE FUNCTION part() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ` + body + `; RETURN NULL; END $$;
			CREATE TRIGGER part AFTER ` + trigger + " EXECUTE FUNCTION part()")
	}
	const eachRow = "DELETE ON fans FOR EACH ROW"
	for _, code := range [][2]string{
		{"DELETE ON fans REFERENCING OLD TABLE gone", "IF (SELECT count(*) FROM gone) > 1 THEN RAISE 'too many'; END IF"},
		{eachRow, "PERFORM pg_advisory_xact_lock(OLD.k)"},
		{eachRow, "PERFORM FROM bands WHERE id = 4 FOR SHARE"},
		{eachRow, "INSERT INTO letters (k) VALUES (OLD.k)"},
		{eachRow, "PERFORM FROM letters WHERE k = OLD.k"},
		{eachRow, "UPDATE letters SET n = 1 WHERE k = OLD.k"},
		{eachRow, "PERFORM FROM bands"},
	} {
		define(code[0], code[1])
		w.cluster.refused("BEGIN; DELETE FROM bands WHERE id = 2", "BEGIN; DELETE FROM bands WHERE id = 3")
		w.each("BEGIN", "DELETE FROM bands WHERE id = 1", "DELETE FROM bands WHERE id = 4", "UPDATE bands SET name = 'x'",
			"UPDATE bands SET id = 5 WHERE id = 2", "TABLE fans", "ROLLBACK")
	}
	define("UPDATE ON fans REFERENCING NEW TABLE moved", "IF NOT EXISTS (TABLE moved) THEN RAISE 'none'; END IF")
	w.cluster.refused("BEGIN; UPDATE bands SET id = 5 WHERE id = 1")
	w.each("BEGIN", "DELETE FROM bands WHERE id = 2", "TABLE fans", "ROLLBACK")

	define(eachRow, "INSERT INTO letters VALUES (OLD.k, extract(hour FROM timestamptz '2020-01-01 00:00+00'), NULL)")
	w.must(`ALTER TABLE letters ALTER at DROP DEFAULT; CREATE SCHEMA backstage; CREATE TABLE backstage.letters (k int, n int, at timestamptz);
		CREATE FUNCTION disband(int) RETURNS void LANGUAGE sql AS 'DELETE FROM public.bands WHERE id = $1'`)
	w.cluster.must("SELECT zoneproof.shard_table('backstage.letters', 'k')")
	for _, setting := range []string{"timezone = 'America/New_York'", "search_path = backstage, public"} {
		w.must("ALTER FUNCTION disband RESET ALL SET " + setting)
		w.cluster.refused("SELECT disband(2)")
		w.each("BEGIN", "SELECT disband(1)", "TABLE letters", "TABLE backstage.letters", "ROLLBACK")
	}
	w.must("ALTER FUNCTION disband SET search_path = public, pg_temp SET work_mem = '1MB'")
	w.each("BEGIN", "SELECT disband(2)", "TABLE letters", "ROLLBACK")

	w.create("CREATE TABLE labels (id bigint PRIMARY KEY); INSERT INTO labels SELECT generate_series(1, 4)")
	w.cluster.must("SELECT zoneproof.reference_table('labels')")
	w.create("CREATE TABLE singers (k int, label bigint DEFAULT 2 REFERENCES labels ON DELETE SET DEFAULT)", "singers")
	w.must(keys.Replace(`INSERT INTO singers VALUES (KA, 1), (KB, 1);
		CREATE FUNCTION fold() RETURNS void LANGUAGE sql SET timezone = 'Cuba' AS 'DELETE FROM labels WHERE id = 1'`))
	w.each("BEGIN", "SELECT fold()", "TABLE singers", "ROLLBACK", "ALTER TABLE singers ALTER label SET DEFAULT length(current_setting('timezone')) % 2 + 2")
	w.cluster.refused("SELECT fold()")
	w.each("BEGIN", "SET LOCAL timezone = 'Cuba'", "DELETE FROM labels WHERE id = 1", "TABLE singers", "ROLLBACK")

	w.create("CREATE TABLE seasons (day date PRIMARY KEY); INSERT INTO seasons VALUES ('2001-01-01')")
	w.cluster.must("SELECT zoneproof.reference_table('seasons')")
	w.create(`CREATE TABLE legs (k int, day date, PRIMARY KEY (k, day));
		CREATE TABLE tour_dates (k int, season date DEFAULT CURRENT_DATE REFERENCES seasons ON DELETE SET DEFAULT, leg date DEFAULT CURRENT_DATE)`, "legs", "tour_dates")
	w.must(keys.Replace(`ALTER TABLE tour_dates ADD FOREIGN KEY (k, leg) REFERENCES legs ON DELETE SET DEFAULT (leg);
		INSERT INTO seasons VALUES (CURRENT_DATE), (CURRENT_DATE + 1);
		INSERT INTO legs VALUES (KA, '2001-01-01'), (KB, '2001-01-01'), (KB, CURRENT_DATE), (KB, CURRENT_DATE + 1), (KA, CURRENT_DATE);
		INSERT INTO tour_dates VALUES (KA, '2001-01-01', '2001-01-01'), (KB, '2001-01-01', '2001-01-01')`))
	w.cluster.refused("DELETE FROM seasons WHERE day = '2001-01-01'", "DELETE FROM legs WHERE day = '2001-01-01'")
	w.each("UPDATE tour_dates SET leg = leg", "UPDATE legs SET day = day", keys.Replace("DELETE FROM legs WHERE k = KB AND day = '2001-01-01'"))

	w.must("ALTER TABLE fans ENABLE ROW LEVEL SECURITY; CREATE POLICY recent ON fans USING (now() > '2020-01-01')")
	w.each("BEGIN", "DELETE FROM bands WHERE id = 2", "TABLE letters", "ROLLBACK", "DROP POLICY recent ON fans")

	define(eachRow, "RAISE NOTICE 'fan %', OLD.k")
	config, err := pgconn.ParseConfig(s.URL(0))
	require.NoError(t, err)
	var told []string
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) { told = append(told, n.Message) }
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer func() { _ = conn.Close(t.Context()) }()
	client{t, conn}.must("BEGIN; DELETE FROM bands WHERE id = 2; ROLLBACK")
	assert.Equal(t, []string{keys.Replace("fan KA"), keys.Replace("fan KB")}, told)
}

// Other shards repeat a write or a lock once its handler is gone.
func testHandlersAroundCopies(t *testing.T, s servers) {
	w := s.twins(t, "public")
	keys := keysApart(w.cluster)
	w.create("CREATE TABLE badges_of_copies (id int PRIMARY KEY); INSERT INTO badges_of_copies SELECT generate_series(1, 4)")
	w.cluster.must("SELECT zoneproof.reference_table('badges_of_copies')")
	w.create(`CREATE TABLE records (k int, label int REFERENCES badges_of_copies);
		CREATE FUNCTION retire(int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN DELETE FROM badges_of_copies WHERE id = $1; RETURN 'deleted';
			EXCEPTION WHEN foreign_key_violation THEN RETURN 'in use'; END $$;
		CREATE FUNCTION seize(int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM badges_of_copies WHERE id = $1 FOR UPDATE NOWAIT; RETURN 'locked';
			EXCEPTION WHEN lock_not_available THEN RETURN 'busy'; END $$`, "records")
	w.must(keys.Replace("INSERT INTO records VALUES (KA, 1), (KB, 2)"))
	w.each("SELECT retire(1)", "SELECT retire(3)", "SELECT seize(2)", "DELETE FROM badges_of_copies WHERE id = 2")
	other := connect(t, s.URL(0))
	other.must(keys.Replace("SET zoneproof.idle_lock_timeout = 0; BEGIN; INSERT INTO records VALUES (KB, 4)"))
	w.cluster.refused("SELECT retire(2)", "SELECT seize(4)")
	other.must("ROLLBACK")
}

// The next statement may read any copy.
func testCopiesKeepUp(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must(`CREATE TABLE fees (n int); SELECT zoneproof.reference_table('fees'); INSERT INTO fees VALUES (0); CREATE TABLE raises ();
		CREATE FUNCTION raise_fees() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE fees SET n = n + 1; RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER raise_fees AFTER INSERT ON raises INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION raise_fees()`)
	c.refused("BEGIN; INSERT INTO raises DEFAULT VALUES; SET CONSTRAINTS ALL IMMEDIATE")
	c.must("BEGIN; SET CONSTRAINTS ALL IMMEDIATE; INSERT INTO raises DEFAULT VALUES; SET CONSTRAINTS ALL IMMEDIATE")
	var out strings.Builder
	_, err := c.conn.CopyTo(t.Context(), &out, "COPY (UPDATE fees SET n = n + 1 RETURNING n) TO STDOUT")
	require.NoError(t, err)
	assert.Equal(t, "2\n", out.String())
	c.sameCopies("fees")
	c.must("COMMIT")
}

func testTruncationsPassedOn(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create(`CREATE TABLE albums (k int PRIMARY KEY); CREATE TABLE tracks (k int PRIMARY KEY); CREATE TABLE takes (k int);
		CREATE TABLE plays (k int) PARTITION BY LIST (k); CREATE TABLE all_plays PARTITION OF plays DEFAULT`, "albums", "tracks", "takes", "plays")
	w.must(`ALTER TABLE tracks ADD FOREIGN KEY (k) REFERENCES albums; ALTER TABLE takes ADD FOREIGN KEY (k) REFERENCES tracks;
		CREATE FUNCTION keep_takes() RETURNS trigger LANGUAGE plpgsql AS
			$$ BEGIN IF (SELECT count(*) FROM takes) > 10 THEN RAISE 'too many'; END IF; RETURN NULL; END $$;
		CREATE TRIGGER keep BEFORE TRUNCATE ON takes EXECUTE FUNCTION keep_takes();
		CREATE TRIGGER keep BEFORE TRUNCATE ON all_plays EXECUTE FUNCTION keep_takes()`)
	w.cluster.refused("TRUNCATE albums CASCADE", "TRUNCATE plays")
	w.each("DELETE FROM albums", "CREATE OR REPLACE FUNCTION keep_takes() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'",
		"TRUNCATE albums CASCADE", "TRUNCATE plays")
}

// To a snapshot from before a table was placed, its rows are on shard 0.
func testPlacedAfterSnapshot(t *testing.T, s servers) {
	c, other := connect(t, s.URL(0)), connect(t, s.URL(0))
	keys := keysApart(c)
	c.must(keys.Replace(`CREATE TABLE anchors (k int, n int); SELECT zoneproof.shard_table('anchors', 'k'); INSERT INTO anchors VALUES (KA), (KB);
		SET zoneproof.idle_lock_timeout = 0`))
	const convert = "SELECT zoneproof.reference_table('moving')"
	code := func(first, place, read string) string {
		other.must(keys.Replace("CREATE TABLE moving (k int); INSERT INTO moving VALUES (KB)"))
		defer other.must("DROP TABLE moving")
		c.must(keys.Replace("BEGIN ISOLATION LEVEL " + first))
		defer c.must("ROLLBACK")
		other.must(place)
		time.Sleep(2 * time.Second) // until routers and nodes have read the new catalog, any open transaction may get 40001
		return c.do(request{sql: keys.Replace(read)}).Code
	}
	const far, count = "REPEATABLE READ; SELECT FROM anchors WHERE k = KB", "SELECT 1 / count(*) FROM moving"
	assert.Equal(t, "40001", code(far, convert, count))
	assert.Equal(t, "40001", code("SERIALIZABLE; UPDATE anchors SET n = 1 WHERE k = KB", convert, "TABLE moving"))
	assert.Equal(t, "40001", code(far, "DELETE FROM moving; SELECT zoneproof.shard_table('moving', 'k')", "SELECT FROM moving WHERE k = KB"))
	assert.Equal(t, "40001", code(far, convert, `DO $$ DECLARE found_rows int; BEGIN
		BEGIN SELECT 1 INTO STRICT found_rows FROM moving; EXCEPTION WHEN no_data_found THEN found_rows := 0; END;
		UPDATE anchors SET n = found_rows WHERE k = KB; END $$`))
	other.must(`CREATE FUNCTION count_moving(int) RETURNS int LANGUAGE plpgsql SET enable_seqscan = off AS $$ DECLARE n int; BEGIN
		BEGIN n := (SELECT count(*) FROM moving WHERE k = $1); RAISE 'undo'; EXCEPTION WHEN raise_exception THEN RETURN n; END; END $$`)
	defer other.must("DROP FUNCTION count_moving")
	assert.Equal(t, "40001", code(far, convert, "SELECT count_moving(k) FROM anchors WHERE k = KB"))
	assert.Equal(t, "40001", code(far, "CREATE INDEX ON moving (k); "+convert, "SELECT count_moving(k) FROM anchors WHERE k = KB"))
	for first, read := range map[string]string{far: "SELECT FROM anchors WHERE k = KB", "READ COMMITTED; SELECT FROM anchors WHERE k = KB": count} {
		got := "40001"
		for try := 0; got == "40001" && try < 10; try++ {
			got = code(first, convert, read)
		}
		assert.Empty(t, got, first)
	}
}

// A foreign key's lock is on its own shard's copy, so FOR UPDATE has shard 0's by the time that it waits.
func testLockAfterReference(t *testing.T, s servers) {
	c, other := connect(t, s.URL(0)), connect(t, s.URL(0))
	c.must(`CREATE TABLE clubs (id int PRIMARY KEY, n int); SELECT zoneproof.reference_table('clubs'); INSERT INTO clubs VALUES (1);
		CREATE TABLE joiners (k int, club int REFERENCES clubs); SELECT zoneproof.shard_table('joiners', 'k'); SET zoneproof.idle_lock_timeout = 0`)
	c.must(keysApart(c).Replace("BEGIN; INSERT INTO joiners VALUES (KB, 1)"))
	locked := make(chan error)
	go func() { locked <- other.conn.Exec(t.Context(), "SELECT FROM clubs FOR UPDATE").Close() }()
	beneath, err := devtest.ConnectBeneath(t.Context(), s.Primary(1))
	require.NoError(t, err)
	defer func() { _ = beneath.Close(t.Context()) }()
	require.Eventually(t, func() bool {
		return len(client{t, beneath}.must("SELECT 1 FROM pg_locks WHERE NOT granted AND locktype = 'transactionid'")) > 0
	}, time.Minute, 10*time.Millisecond)
	err = c.conn.Exec(t.Context(), "UPDATE clubs SET n = 1").Close()
	c.must("ROLLBACK")
	knownbug.Expect(t, "reference-lock-deadlocks", errors.Join(err, <-locked), "40P01")
}
