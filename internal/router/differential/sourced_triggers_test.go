package differential

import (
	"testing"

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
	w.cluster.must("UPDATE lots SET price = b.price FROM bids b WHERE b.lot = lots.k")
	knownbug.Expect(t, "skipped-row-misses-its-partners", unlike("[t]", w.cluster.must("SELECT count(price) = 6 FROM lots")), "gives [f]")
}

func testDrawsOfAWriteAndItsDefault(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must("CREATE TABLE pairs (k int, a int, b serial); SELECT zoneproof.shard_table('pairs', 'k'); CREATE TABLE wanted (k int)")
	c.must(keysApart(c).Replace("INSERT INTO wanted VALUES (KB), (KB); INSERT INTO pairs SELECT k, nextval('pairs_b_seq') FROM wanted"))
	knownbug.Expect(t, "write-draws-before-its-defaults", unlike("[t]", c.must("SELECT min(b) < max(a) FROM pairs")), "gives [f]")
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
	knownbug.Expect(t, "serials-fall-between-routers", err, "gives [f]")
}
