package differential

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAStatementOfSeveralStepsReadsAtOneMoment(t *testing.T) {
	t.Parallel()
	startServers(t, 2).runEach(t, map[string]func(*testing.T, servers){
		"behind a table's lock":     testReadsBehindALock,
		"beside a changing price":   testReadsOfAChangingPrice,
		"a random condition":        testRandomConditionOfABatch,
		"a key and a default":       testKeyAndDefault,
		"a list that sorts its key": testSortedListOfKeys,
	})
}

func testReadsBehindALock(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must(`CREATE TABLE receipts (k int, n int); SELECT zoneproof.shard_table('receipts', 'k'); CREATE TABLE counter (n int); INSERT INTO counter VALUES (1);
		CREATE FUNCTION counted() RETURNS int STABLE LANGUAGE sql AS 'SELECT n FROM counter'`)
	for _, sql := range lines(`
		SELECT n FROM receipts ORDER BY n DESC LIMIT 1 FOR UPDATE
		SELECT n FROM receipts WHERE n = 2 LIMIT 1 FOR UPDATE SKIP LOCKED
		UPDATE receipts SET n = n WHERE k IN (SELECT k FROM receipts ORDER BY n DESC LIMIT 1) RETURNING n
		DELETE FROM receipts WHERE ctid IN (SELECT ctid FROM receipts ORDER BY n DESC LIMIT 1) RETURNING n
		INSERT INTO receipts VALUES ((SELECT max(n) FROM receipts), 0) RETURNING k
		INSERT INTO receipts VALUES (counted(), 0) RETURNING k`) {
		c.must("DELETE FROM receipts; INSERT INTO receipts VALUES (1, 1); UPDATE counter SET n = 1")
		got := s.behind(t, "LOCK receipts IN EXCLUSIVE MODE", sql, "INSERT INTO receipts VALUES (2, 2); UPDATE counter SET n = 2")
		assert.Equal(t, []string{` "2"`}, got.Rows, "%s: %v", sql, got.err)
	}
}

// Each statement reads the price twice, and returns whether it saw the same.
func testReadsOfAChangingPrice(t *testing.T, s servers) {
	c, seller := connect(t, s.URL(0)), connect(t, s.URL(0))
	c.must(`CREATE TABLE shows (k int, price int); CREATE TABLE chairs (k int, n int, paid int); CREATE TABLE offer (price int);
		SELECT zoneproof.shard_table('shows', 'k'); SELECT zoneproof.shard_table('chairs', 'k');
		CREATE TABLE tariff (price int); SELECT zoneproof.reference_table('tariff');
		CREATE FUNCTION listed() RETURNS int STABLE LANGUAGE sql AS 'SELECT price FROM tariff';
		CREATE FUNCTION offered() RETURNS int STABLE LANGUAGE sql AS 'SELECT price FROM offer'`)
	c.must("INSERT INTO shows VALUES (7, 1); INSERT INTO offer VALUES (1); INSERT INTO tariff VALUES (1); INSERT INTO chairs VALUES (7, 0)")
	var done atomic.Bool
	var selling sync.WaitGroup
	defer selling.Wait()
	defer done.Store(true)
	selling.Go(func() {
		for !done.Load() {
			seller.do(request{sql: "UPDATE shows SET price = 3 - price WHERE k = 7"})
			seller.do(request{sql: "UPDATE offer SET price = 3 - price"})
			seller.do(request{sql: "UPDATE tariff SET price = 3 - price"})
		}
	})
	price := func(row string) string { return fmt.Sprintf("(SELECT price FROM shows WHERE shows.k = %s.k)", row) }
	cheap := func(row string) string {
		return fmt.Sprintf("FROM chairs %s WHERE n = 0 AND %s = 1 LIMIT 1 FOR UPDATE SKIP LOCKED", row, price(row))
	}
	for _, sql := range []string{
		"SELECT " + price("c") + " = 1 " + cheap("c"),
		"UPDATE chairs SET paid = " + price("chairs") + " WHERE (k, n) IN (SELECT k, n " + cheap("chairs") + ") RETURNING paid = 1",
		"UPDATE chairs SET paid = " + price("chairs") + " FROM (SELECT k, n " + cheap("c") + ") p WHERE p.k = chairs.k AND p.n = chairs.n RETURNING paid = 1",
		"UPDATE chairs SET paid = " + price("chairs") + " WHERE ctid IN (SELECT ctid " + cheap("c") + ") RETURNING paid = 1",
		"INSERT INTO chairs VALUES ((SELECT price FROM offer), (SELECT price FROM offer)) RETURNING k = n",
		"INSERT INTO chairs VALUES (offered(), offered()) RETURNING k = n",
		"INSERT INTO chairs VALUES (listed(), listed()) RETURNING k = n",
	} {
		answers := map[string]int{}
		for try := 0; try < 5000 && answers[` "t"`] < 30; try++ {
			got := c.do(request{sql: sql})
			require.Contains(t, []string{"", "40001"}, got.Code, "%s: %v", sql, got.err)
			for _, row := range got.Rows {
				answers[row]++
			}
		}
		assert.Equal(t, map[string]int{` "t"`: 30}, answers, sql)
	}
}

func testRandomConditionOfABatch(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must(`CREATE TABLE lots (k int, n float); SELECT zoneproof.shard_table('lots', 'k');
		CREATE TABLE odds (share float); SELECT zoneproof.reference_table('odds')`)
	c.must("INSERT INTO lots SELECT generate_series(1, 400); INSERT INTO odds VALUES (0.5)")
	const sample = " FROM lots WHERE random() < (TABLE odds) AND k > (TABLE odds) LIMIT 20 FOR UPDATE SKIP LOCKED"
	assert.Len(t, c.must("SELECT (TABLE odds)"+sample), 20)
	assert.Len(t, c.must("UPDATE lots SET n = (TABLE odds) WHERE k IN (SELECT k"+sample+") RETURNING k"), 20)
}

// The key's query waits for a table, once it has its snapshot.
func testKeyAndDefault(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must(`CREATE TABLE deal (event int, price int); CREATE TABLE turnstile ();
		CREATE FUNCTION asked() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT price FROM deal); END';
		CREATE FUNCTION passed() RETURNS bool STABLE LANGUAGE plpgsql AS 'BEGIN RETURN NOT EXISTS (TABLE turnstile); END';
		CREATE FUNCTION tidy(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n; END';
		CREATE TABLE bookings (k int, price int DEFAULT asked(), n int); SELECT zoneproof.shard_table('bookings', 'k')`)
	c.must(keysApart(c).Replace("INSERT INTO deal VALUES (KA, 10)"))
	assert.Equal(t, [][]string{{"10"}}, c.must("INSERT INTO bookings VALUES ((SELECT event FROM deal), asked(), tidy(1)) RETURNING asked()"))
	const key = "(SELECT event FROM deal WHERE passed())"
	for _, rest := range []string{") RETURNING price", ", 0) RETURNING asked()", ", 0) RETURNING (SELECT price FROM deal)", ", asked(), tidy(1)) RETURNING price"} {
		sql := "INSERT INTO bookings VALUES (" + key + rest
		c.must(keysApart(c).Replace("UPDATE deal SET event = KA, price = 10"))
		assert.Equal(t, []string{` "20"`}, s.behind(t, "LOCK turnstile", sql, "UPDATE deal SET price = 20").Rows, sql)
		assert.Equal(t, "40001", s.behind(t, "LOCK turnstile", sql, "UPDATE deal SET event = 0, price = 30").Code, sql)
	}

	const lucky = "(SELECT min(k) FROM lucky, generate_series(n, 199) k WHERE zoneproof.shard_of(k) = 0)"
	c.must(`CREATE VIEW lucky AS SELECT n FROM generate_series(1, 99) n ORDER BY random() LIMIT 1;
		CREATE TABLE raffles (k int, id serial); SELECT zoneproof.shard_table('raffles', 'k')`)
	for range 5 {
		c.must("INSERT INTO raffles VALUES (" + lucky + ") RETURNING id")
	}

	// No shard can check these keys under the snapshot of the write.
	c.must(keysApart(c).Replace(`CREATE TABLE rates (price int); INSERT INTO rates VALUES (10); SELECT zoneproof.reference_table('rates');
		CREATE OR REPLACE FUNCTION asked() RETURNS int STABLE LANGUAGE sql AS 'TABLE rates'; UPDATE deal SET event = KB; TRUNCATE bookings`))
	for _, key := range []string{key, lucky, "(SELECT tidy(event) FROM deal)"} {
		c.refused("INSERT INTO bookings VALUES ("+key+")", "INSERT INTO bookings VALUES ("+key+") RETURNING price = asked()",
			"INSERT INTO raffles VALUES ("+key+") RETURNING asked()")
		c.must("INSERT INTO raffles VALUES (" + key + ") RETURNING id")
	}
	assert.Equal(t, [][]string{{"0", "8"}}, c.must("SELECT (SELECT count(*) FROM bookings), (SELECT count(*) FROM raffles)"))
}

func testSortedListOfKeys(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create("CREATE TABLE codes (k text, word text); CREATE TABLE drawn (k serial, word text)", "codes", "drawn")
	w.same("INSERT INTO codes VALUES (3 * 3, 'nine'), (4 * 3, 'twelve') ORDER BY 1 LIMIT 1 RETURNING *",
		"INSERT INTO drawn (word) VALUES ('b'), ('a') ORDER BY 1 LIMIT 1 RETURNING *")
}
