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
		"a recalled value":           testRecalledValues,
		"a draw in dynamic SQL":      testDrawInDynamicSQL,
		"draws of AFTER triggers":    testDrawsOfAfterTriggers,
		"a key behind a lock":        testKeyDrawnBehindALock,
		"a block's first snapshot":   testFirstSnapshotOfABlock,
		"a recall of a new sequence": testRecallOfANewSequence,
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

func testRecalledValues(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	keys := keysApart(c)
	c.must(`CREATE TABLE baskets (k int, id serial); CREATE TABLE items (k int, id serial, basket bigint);
		SELECT zoneproof.shard_table('baskets', 'k'); SELECT zoneproof.shard_table('items', 'k');
		CREATE FUNCTION add_item(key int) RETURNS bigint LANGUAGE plpgsql AS
			'DECLARE last bigint := lastval(); BEGIN INSERT INTO items (k, basket) VALUES (key, last); RETURN last; END';
		CREATE FUNCTION fill(key int) RETURNS bool LANGUAGE plpgsql AS
			'DECLARE made int; BEGIN INSERT INTO baskets VALUES (key) RETURNING id INTO made; RETURN add_item(key) = made; END'`)
	const elsewhere = "INSERT INTO items (k) SELECT KA FROM generate_series(1, 9)"
	c.must(keys.Replace(elsewhere))
	assert.Equal(t, [][]string{{"t"}}, c.must(keys.Replace("SELECT fill(KB)")))
	c.must(keys.Replace(elsewhere))
	own := c.must(keys.Replace("BEGIN; INSERT INTO baskets VALUES (KB) RETURNING id"))
	require.Equal(t, own, c.must(keys.Replace("SELECT add_item(KB)")))

	t.Run("after a draw on another shard", func(t *testing.T) {
		last := c.must(keys.Replace("INSERT INTO baskets VALUES (KA) RETURNING id"))[0][0]
		knownbug.Expect(t, "lastval-gives-a-value-never-drawn", unlike("[t]", c.must(keys.Replace("SELECT add_item(KB) = "+last))), "gives [f]")
	})
}

func testRecallOfANewSequence(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	keys := keysApart(c)
	c.must(`BEGIN; CREATE TABLE stubs (k int, id serial, copy bigint); SELECT zoneproof.shard_table('stubs', 'k');
		CREATE FUNCTION copy_id() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.copy := lastval(); RETURN NEW; END';
		CREATE TRIGGER copy_id BEFORE INSERT ON stubs FOR EACH ROW EXECUTE FUNCTION copy_id()`)
	for key := range strings.FieldsSeq("KA KA KA KA KB") {
		c.must(keys.Replace("INSERT INTO stubs (k) VALUES (" + key + ")"))
	}
	assert.Equal(t, [][]string{{"t"}}, c.must(keys.Replace("SELECT k = KB FROM stubs ORDER BY id DESC LIMIT 1")))
	c.must("ROLLBACK")
}

func testDrawInDynamicSQL(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	keys := keysApart(c)
	c.must(`CREATE TABLE slips (k int, id serial); SELECT zoneproof.shard_table('slips', 'k');
		CREATE FUNCTION slip(key int, OUT made int) LANGUAGE plpgsql SET zoneproof.keeps_to_shard = on AS $$
		BEGIN PERFORM FROM slips WHERE k = key; EXECUTE format('INSERT INTO %I VALUES ($1) RETURNING id', lower('SLIPS')) INTO made USING key; END $$`)
	var err error
	for try := 0; try < 100 && err == nil; try++ { // routers also spread levels in the background
		last := c.must(keys.Replace("INSERT INTO slips SELECT KA FROM generate_series(1, 9) RETURNING id"))[8][0]
		err = unlike("[t]", c.must(keys.Replace("SELECT slip(KB) > "+last)))
	}
	knownbug.Expect(t, "serial-falls-in-dynamic-sql", err, "gives [f]")
}

func testDrawsOfAfterTriggers(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must(`CREATE TABLE deeds (k int, n int); CREATE TABLE annals (k int, n int, id serial);
		SELECT zoneproof.shard_table('deeds', 'k'); SELECT zoneproof.shard_table('annals', 'k');
		CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO annals VALUES (new.k, new.n); RETURN NULL; END';
		CREATE TRIGGER record AFTER INSERT ON deeds FOR EACH ROW EXECUTE FUNCTION record()`)
	c.must(keysApart(c).Replace("INSERT INTO deeds VALUES (KB, 1), (KB, 2), (KB, 3), (KA, 4)"))
	knownbug.Expect(t, "after-triggers-draw-out-of-order", unlike("[4]", c.must("SELECT n FROM annals ORDER BY id DESC LIMIT 1")), "gives [3]")
}

func testKeyDrawnBehindALock(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	const insert = "INSERT INTO parcels DEFAULT VALUES"
	c.must("CREATE TABLE parcels (k serial PRIMARY KEY); SELECT zoneproof.shard_table('parcels', 'k')")
	c.must(insert)
	require.Empty(t, s.behind(t, "LOCK parcels IN EXCLUSIVE MODE", insert, "SELECT setval('parcels_k_seq', 1)").Code)
	again := c.conn.Exec(t.Context(), "INSERT INTO parcels SELECT FROM generate_series(1, 1000)").Close()
	knownbug.Expect(t, "key-drawn-before-the-tables-lock", again, "23505")
}

func testFirstSnapshotOfABlock(t *testing.T, s servers) {
	reader, writer := connect(t, s.URL(0)), connect(t, s.URL(0))
	writer.must("CREATE TABLE dials (v int); INSERT INTO dials VALUES (1)")
	reader.must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT set_config('app.tenant', '7', true)")
	writer.must("UPDATE dials SET v = 2")
	knownbug.Expect(t, "snapshot-after-set-config", unlike("[1]", reader.must("TABLE dials")), "gives [2]")
}

func testValueOfASubquery(t *testing.T, s servers) {
	w := s.twins(t, "public")
	s.shuffledCopies(w, "weights", "PRIMARY KEY")
	w.create("CREATE TABLE loads (k int, total float8)", "loads")
	w.cluster.must(keysApart(w.cluster).Replace("INSERT INTO loads VALUES (KA), (KB)"))
	w.cluster.must("UPDATE loads SET total = (SELECT sum(w) FROM (SELECT weight AS w FROM weights) AS renamed)")
	knownbug.Expect(t, "order-of-copies-splits-subquery", unlike("[1]", w.cluster.must("SELECT count(DISTINCT total) FROM loads")), "gives [2]")
}

func testTodayInAMadeUpZone(t *testing.T, s servers) {
	const day = 24 * 60 * 60
	c := connect(t, s.URL(0))
	keys := keysApart(c)
	c.must(`CREATE TABLE dates (k int, at timestamptz); SELECT zoneproof.shard_table('dates', 'k');
		CREATE FUNCTION date_it(key int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN INSERT INTO dates VALUES (key, 'today XYZ'); END $$`)
	c.must(keys.Replace("BEGIN; DELETE FROM dates WHERE k = KA"))
	midnight := time.Now().Truncate(time.Minute).Add(time.Minute)
	west := time.FixedZone("", int((midnight.Unix()+day/2)%day-day/2))
	c.must("SET LOCAL TimeZone = 'XYZ" + midnight.In(west).Format("-07:00") + "'")
	c.must(keys.Replace("SELECT date_it(KA)"))
	time.Sleep(time.Until(midnight))
	c.must(keys.Replace("SELECT date_it(KB)"))
	c.must("COMMIT")
	knownbug.Expect(t, "odd-spellings-of-now", unlike("[1]", c.must("SELECT count(DISTINCT at) FROM dates")), "gives [2]")
}

func testWrongValueForAnExtension(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must("CREATE EXTENSION pg_trgm; CREATE TABLE words (word text)")
	c.must("BEGIN; INSERT INTO words VALUES (similarity('a', 'b'))")
	var err error
	if c.do(request{sql: "SET pg_trgm.similarity_threshold = 30"}).Code != "22023" {
		err = fmt.Errorf("the SET has passed, and the next statement gives: %w", c.conn.Exec(t.Context(), "TABLE words").Close())
	}
	knownbug.Expect(t, "extensions-setting-goes-unchecked", err, "22023")
}
