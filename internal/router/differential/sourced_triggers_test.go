package differential

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
)

func testTriggerThatSkipsAPartner(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create("CREATE TABLE lots (k int, price int, turn int); CREATE TABLE bids (k int, lot int, price int); CREATE SEQUENCE turns", "lots", "bids")
	w.must(`INSERT INTO lots SELECT generate_series(1, 9); INSERT INTO bids SELECT n, n % 10, n FROM generate_series(1, 45) n;
		CREATE FUNCTION choosy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF new.price % 7 = 0 THEN RETURN new; END IF; RETURN NULL; END';
		CREATE TRIGGER choosy BEFORE UPDATE ON lots FOR EACH ROW EXECUTE FUNCTION choosy()`)
	w.must("CREATE FUNCTION spare() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF old.k > 3 THEN RETURN old; END IF; RETURN NULL; END'")
	w.each(lines(`
		WITH few AS (SELECT k FROM lots ORDER BY k LIMIT 5) UPDATE lots l SET price = b.price FROM few, bids b WHERE l.k = few.k AND b.lot = l.k RETURNING l.*
		UPDATE lots SET price = b.price, turn = sign(nextval('turns')) FROM bids b WHERE b.lot = lots.k RETURNING lots.*, b.k
		SELECT count(price) FROM lots
		CREATE TRIGGER spare BEFORE DELETE ON lots FOR EACH ROW EXECUTE FUNCTION spare()
		DELETE FROM lots USING bids b WHERE b.lot = lots.k RETURNING lots.price, b.lot
		TABLE lots`)...)

	w.create(`CREATE TABLE tags (k int, price int) PARTITION BY RANGE (k); CREATE TABLE all_tags PARTITION OF tags DEFAULT;
		CREATE TRIGGER same BEFORE UPDATE ON all_tags FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()`, "tags")
	w.each(lines(`
		INSERT INTO tags SELECT generate_series(1, 9), 1
		UPDATE tags t SET price = sign(b.price % 7) FROM bids b WHERE b.lot = t.k RETURNING t.*
		UPDATE tags SET price = 1
		UPDATE all_tags t SET price = sign(b.price % 7) FROM bids b WHERE b.lot = t.k RETURNING t.*`)...)

	// The statistics know none of these keys, and one row has as many partners as there are rows.
	w.cluster.must("TRUNCATE lots, bids; INSERT INTO lots SELECT -(n % 9) FROM generate_series(1, 900) n; ANALYZE lots")
	w.cluster.must("INSERT INTO lots SELECT generate_series(1, 5000); INSERT INTO bids SELECT n, least(n, 5000), 7 FROM generate_series(1, 10000) n")
	assert.Len(t, w.cluster.must("SET statement_timeout = '10s'; UPDATE lots SET price = b.price FROM bids b WHERE b.lot = lots.k RETURNING 1"), 5000)
}

func testDrawsOfAWriteAndItsDefault(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	keys := keysApart(c)
	c.must(`CREATE TABLE pairs (k int, a int, b serial); CREATE TABLE duos (k int, b int GENERATED ALWAYS AS IDENTITY, a int); CREATE TABLE wanted (k int);
		SELECT zoneproof.shard_table('pairs', 'k'); SELECT zoneproof.shard_table('duos', 'k')`)
	c.must(keys.Replace("INSERT INTO wanted VALUES (KB), (KB), (KA)"))
	turns := func(table, source string) [][]string {
		c.must(strings.NewReplacer("TABLE", table, "DRAW", "nextval('"+table+"_b_seq')").Replace("DELETE FROM TABLE; INSERT INTO TABLE (k, a) " + keys.Replace(source)))
		return c.must("SELECT string_agg(name, '' ORDER BY n) FROM " + table + ", LATERAL (VALUES ('a', a), ('b', b)) AS drawn (name, n)")
	}
	for _, table := range []string{"pairs", "duos"} {
		for _, source := range lines(`
			SELECT k, DRAW FROM wanted
			SELECT *, DRAW FROM wanted ORDER BY k
			VALUES (KB, DRAW), (KB, DRAW), (KB, DRAW)
			VALUES (KB, DRAW), (KA, DRAW), (KB, DRAW)
			VALUES (KB, DRAW + 0), (KB, DRAW + 0), (KB, DRAW + 0)
			SELECT k, DRAW FROM unnest(ARRAY[KB, KA, KB]) k`) {
			assert.NoError(t, unlike("[ababab]", turns(table, source)), "%s %s", table, source)
		}
	}
	assert.NoError(t, unlike("[ba]", turns("duos", "VALUES (KB, DRAW)")))
	assert.Len(t, c.must("WITH few AS (TABLE wanted) INSERT INTO pairs SELECT *, nextval('pairs_b_seq') FROM few RETURNING k"), 3)
	assert.Len(t, c.must("WITH duos AS (TABLE wanted) INSERT INTO pairs SELECT *, nextval('pairs_b_seq') FROM duos RETURNING k"), 3)

	c.must(`CREATE FUNCTION pair() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN new.b := nextval('pairs_b_seq'); RETURN new; END $$;
		CREATE TRIGGER pair BEFORE INSERT ON pairs FOR EACH ROW EXECUTE FUNCTION pair()`)
	knownbug.Limit(t, "write-draws-before-its-defaults", unlike("[abab]", turns("pairs", "SELECT KB, DRAW FROM wanted WHERE k = KB")), "gives [aabb]")
}

func TestSerialsRiseBetweenRouters(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Options{Shards: 2, Routers: 2, Direct: true}).Steady()
	first, second := connect(t, cluster.URL(0)), connect(t, cluster.URL(1))
	keys := keysApart(first)
	first.must("CREATE TABLE sales (k int, id serial); SELECT zoneproof.shard_table('sales', 'k')")
	var err error
	for try := 0; try < 200 && err == nil; try++ { // routers spread levels in the background
		last := first.must(keys.Replace("INSERT INTO sales SELECT KA FROM generate_series(1, 9) RETURNING id"))[8][0]
		err = unlike("[t]", second.must(keys.Replace("INSERT INTO sales VALUES (KB) RETURNING id > "+last)))
	}
	knownbug.Limit(t, "serials-fall-between-routers", err, "gives [f]")
}
