package differential

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
)

func TestWhatShardsDecideAlone(t *testing.T) {
	t.Parallel()
	startServers(t, 2).runEach(t, map[string]func(*testing.T, servers){
		"draws of AFTER triggers":    testDrawsOfAfterTriggers,
		"a block's first snapshot":   testFirstSnapshotOfABlock,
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
	c.must(`CREATE TABLE deeds (k int, n int); CREATE TABLE annals (k int, n int, id serial);
		SELECT zoneproof.shard_table('deeds', 'k'); SELECT zoneproof.shard_table('annals', 'k');
		CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO annals VALUES (new.k, new.n); RETURN NULL; END';
		CREATE TRIGGER record AFTER INSERT ON deeds FOR EACH ROW EXECUTE FUNCTION record()`)
	c.must(keysApart(c).Replace("INSERT INTO deeds VALUES (KB, 1), (KB, 2), (KB, 3), (KA, 4)"))
	knownbug.Expect(t, "after-triggers-draw-out-of-order", unlike("[4]", c.must("SELECT n FROM annals ORDER BY id DESC LIMIT 1")), "gives [3]")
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
