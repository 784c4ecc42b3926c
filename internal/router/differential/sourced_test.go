package differential

import (
	_ "embed"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

//go:embed testdata/sourced.sql
var sourcedSQL string

// shop makes a schema with sharded orders and unsharded buyers.
func (s servers) shop(t *testing.T, schema string) (twins, *strings.Replacer) {
	w := s.twins(t, schema)
	w.create("CREATE SCHEMA "+schema+`; CREATE SEQUENCE invoices;
		CREATE TABLE orders (k int, id int, buyer int, total numeric(9, 2) DEFAULT 5, note varchar(20), PRIMARY KEY (k, id));
		CREATE TABLE archive (k bigint NOT NULL, id int, total numeric(9, 2) DEFAULT 3, note varchar(20));
		CREATE TABLE buyers (id int PRIMARY KEY, name text, spent numeric); CREATE TABLE banned (buyer int)`, "orders", "archive")
	w.must(`INSERT INTO orders SELECT g / 4, g, g % 5, g FROM generate_series(4, 43) g; INSERT INTO banned VALUES (1), (2), (3);
		INSERT INTO buyers SELECT g, (ARRAY['"\ ü{', 'NULL', NULL, '', 'now'])[g + 1], 1 FROM generate_series(0, 4) g`)
	return w, keysApart(w.cluster)
}

func testSourcedWrites(t *testing.T, s servers) {
	w, keys := s.shop(t, "sourced")
	w.create(`CREATE TYPE size AS ENUM ('small', 'now'); CREATE TYPE pair AS (a int, b text); CREATE DOMAIN email AS text CHECK (VALUE LIKE '%@%');
		CREATE TABLE kinds (k int, f float8, j json, tags text[], bits bit(3), pad char(4), span interval, day date, at timestamptz, box box, raw bytea,
			size size, pair pair, email email);
		CREATE TABLE loose_kinds (LIKE kinds); CREATE TABLE extras (k int, order_id int); CREATE TABLE rates (id int PRIMARY KEY, rate int);
		CREATE TABLE named (k text, id int); CREATE TABLE numbered (k serial, v int);
		CREATE TABLE stamped (k int, id bigserial, at timestamptz DEFAULT now(), seen timestamptz);
		CREATE TABLE parted (k int, day int) PARTITION BY RANGE (day);
		CREATE TABLE early PARTITION OF parted FOR VALUES FROM (0) TO (15); CREATE TABLE late PARTITION OF parted DEFAULT;
		CREATE VIEW large AS SELECT * FROM orders WHERE total > 30; CREATE FUNCTION twice(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2 * n; END';
		CREATE FUNCTION bans() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM banned); END';
		CREATE VIEW counting AS SELECT id, bans() FROM buyers;
		CREATE TABLE watched (k int, id int); CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE TRIGGER once AFTER INSERT ON watched EXECUTE FUNCTION pass(); CREATE TABLE recalled (id int, again int DEFAULT lastval())`,
		"watched", "kinds", "extras", "named", "numbered", "stamped", "parted")
	w.cluster.must("SELECT zoneproof.reference_table('rates')")
	w.must(`INSERT INTO extras SELECT k, id FROM orders; INSERT INTO parted SELECT k, buyer FROM orders; INSERT INTO rates VALUES (1, 1), (2, 2), (3, 6);
		INSERT INTO loose_kinds SELECT g, 1.0 / g, '{"a":  1, "a": 2}', '[0:1]={"a,b",NULL}', '101', 'a', '-1 day +2 hours', '0044-03-15 BC', 'infinity',
			'(1,2),(3,4)', '\x005c22', 'now', (g, 'a "b"')::pair, 'a@b' FROM generate_series(1, 7) g;
		INSERT INTO loose_kinds (k, pair) VALUES (8, NULL), (9, (NULL, NULL)); INSERT INTO kinds SELECT * FROM loose_kinds`)
	for i, sql := range lines(keys.Replace(sourcedSQL)) {
		r := request{sql: sql, extended: i%2 == 1, binary: true}
		w.must("BEGIN")
		got, want := w.cluster.do(r), w.stock.do(r)
		reason := got.err
		got.err, want.err = nil, nil
		if assert.Equal(t, want, got, "%+v\n%v", r, reason) && reason == nil {
			all := request{sql: "TABLE orders; TABLE archive; TABLE buyers; TABLE banned; TABLE extras; TABLE kinds; TABLE named; TABLE rates; TABLE parted"}
			assert.Equal(t, w.stock.do(all), w.cluster.do(all), "after %+v", r)
		}
		w.must("ROLLBACK")
	}
	w.sameRequests(bound("INSERT INTO archive SELECT id + $1, $2, $3, $4 FROM buyers WHERE id > $1 RETURNING k + $1, *", "1", "2", "'2.5'", "'x'"),
		bound("INSERT INTO archive VALUES ($1, (SELECT id FROM buyers WHERE name = $2), nextval($3) + 1) RETURNING *", keys.Replace("KB"), "'NULL'", "'invoices'"),
		bound("UPDATE orders o SET total = b.id + $1, note = $2 FROM buyers b WHERE b.id = o.buyer AND k = $3 RETURNING o.*", "1", "'x'", keys.Replace("KB")),
		request{sql: "SELECT o.id, name FROM orders o JOIN buyers b ON b.id = buyer ORDER BY 1 FOR UPDATE OF o", extended: true, inBlock: true, pageRows: 3})
	w.same("INSERT INTO stamped (k, seen) SELECT id, now() FROM orders ORDER BY total DESC RETURNING at = now(), seen = at", "SELECT k FROM stamped ORDER BY id")

	w.cluster.refused(lines(keys.Replace(`
		INSERT INTO banned SELECT bans() FROM orders
		INSERT INTO banned SELECT bans FROM orders JOIN counting c ON c.id = buyer
		INSERT INTO archive SELECT id FROM buyers FOR UPDATE
		INSERT INTO archive SELECT id FROM buyers RETURNING (SELECT count(*) FROM rates)
		INSERT INTO archive (k, note) SELECT id, 'x' FROM buyers GROUP BY id, ROLLUP (2)
		INSERT INTO archive SELECT id, nextval('invoices') FROM buyers ORDER BY 2 DESC
		INSERT INTO archive SELECT id, nextval('invoices') FROM buyers OFFSET 1
		INSERT INTO archive SELECT id, sum(nextval('invoices')) FROM buyers GROUP BY id
		INSERT INTO recalled SELECT nextval('invoices') FROM orders
		INSERT INTO archive SELECT id, tableoid FROM buyers
		WITH gone AS (DELETE FROM banned RETURNING *) INSERT INTO archive TABLE gone
		WITH gone AS (DELETE FROM banned RETURNING *) DELETE FROM orders WHERE buyer IN (TABLE gone)
		WITH orders AS (TABLE banned) DELETE FROM orders WHERE buyer IN (TABLE orders)
		UPDATE orders SET k = (SELECT max(id) FROM buyers)
		UPDATE orders SET total = coalesce(total, nextval('invoices')) WHERE k = KB
		UPDATE orders SET total = 1 WHERE k = KB AND nextval('invoices') > 0
		INSERT INTO rates SELECT id, k FROM orders
		INSERT INTO archive (k, note) SELECT id, 'a & (b & c)'::tsquery FROM buyers
		UPDATE orders SET note = (SELECT ARRAY['a'::tsquery] FROM buyers LIMIT 1)
		UPDATE rates SET rate = (SELECT count(*) FROM orders)
		SELECT FROM orders o JOIN buyers b ON b.id = o.buyer FOR UPDATE
		SELECT FROM buyers b LEFT JOIN orders o ON b.id = o.buyer FOR UPDATE OF o
		INSERT INTO stamped (k, seen) SELECT id, statement_timestamp() FROM buyers RETURNING seen = statement_timestamp()
		UPDATE stamped SET at = statement_timestamp(), seen = (SELECT statement_timestamp() FROM buyers LIMIT 1)
		EXPLAIN ANALYZE INSERT INTO archive TABLE banned
		BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO archive TABLE banned
		BEGIN; SET LOCAL extra_float_digits = 0; INSERT INTO kinds TABLE loose_kinds
		BEGIN; ALTER DOMAIN email ADD CHECK (false) NOT VALID; INSERT INTO kinds TABLE loose_kinds`))...)
	assert.Equal(t, "54000", w.cluster.do(request{sql: "INSERT INTO named SELECT repeat('x', 1000), generate_series(1, 100000000) FROM buyers"}).Code)
	assert.Equal(t, "25006", w.cluster.do(request{sql: "BEGIN READ ONLY; INSERT INTO archive SELECT id FROM buyers WHERE false"}).Code)
}

// A search sees and locks the very rows that the write would only if one condition serves every command.
func testSourcedUnderPolicies(t *testing.T, s servers) {
	w, _ := s.shop(t, "policed")
	w.must("ALTER TABLE orders ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own ON orders USING (total < 30)")
	w.stock.must("CREATE ROLE clerk IN ROLE pg_read_all_data, pg_write_all_data; SET ROLE clerk") // no policy binds a superuser
	const purge, copied = "DELETE FROM orders WHERE buyer IN (TABLE banned) RETURNING id", "INSERT INTO banned SELECT id FROM orders"
	w.rolledBack(purge, copied, "UPDATE orders SET total = (SELECT count(*) FROM banned)")
	w.same("UPDATE orders SET total = 99 WHERE buyer IN (TABLE banned)", "INSERT INTO orders SELECT id, 0, 0, 99 FROM buyers")
	w.stock.must("RESET ROLE")
	w.must(`CREATE POLICY reads ON orders FOR SELECT USING (true);
		ALTER TABLE banned ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY known ON banned USING (buyer IN (SELECT id FROM buyers))`)
	w.cluster.refused(purge, copied)
}

// Each statement waits for a transaction, which then commits. PostgreSQL's snapshot may come before that commit or after it.
func testSourcedRaces(t *testing.T, s servers) {
	w, keys := s.shop(t, "raced")
	const (
		charge = "UPDATE orders o SET total = total + b.spent FROM buyers b WHERE b.id = o.buyer AND total < 20 RETURNING o.id, total"
		purge  = "DELETE FROM orders WHERE buyer IN (TABLE banned) RETURNING id, total"
		lock   = "SELECT o.id, total, spent FROM orders o JOIN buyers b ON b.id = o.buyer WHERE total < 20 ORDER BY 1 FOR UPDATE OF o"
		tally  = "UPDATE buyers b SET spent = spent + (SELECT sum(total) FROM orders o WHERE o.buyer = b.id) RETURNING *"
		upsert = "INSERT INTO orders AS o SELECT id, id * 4 + 2, id, spent FROM buyers ON CONFLICT (k, id) DO UPDATE SET total = o.total + excluded.total RETURNING *"
		number = "UPDATE orders SET note = nextval('invoices') * 0 + total WHERE id IN (6, KB * 4) AND total < 50 RETURNING *"
		others = "UPDATE buyers SET spent = 100; UPDATE banned SET buyer = 4 WHERE buyer = 2; INSERT INTO orders VALUES (KB, 99, 2, 1), (KA, 98, 4, 1)"
	)
	races := [][2]string{
		{"LOCK orders IN EXCLUSIVE MODE", "INSERT INTO orders SELECT id, 97 FROM buyers WHERE NOT EXISTS (SELECT FROM orders WHERE id > 90)"},
		{"LOCK orders IN SHARE MODE", "DELETE FROM orders WHERE id > 90 AND buyer IN (TABLE banned)"},
		{"UPDATE buyers SET spent = 7", tally},
	}
	for _, first := range []string{"SELECT FROM orders WHERE id = 6 FOR UPDATE", "UPDATE orders SET total = 7 WHERE id = 6",
		"UPDATE orders SET total = 70, buyer = 0 WHERE id = 6", "DELETE FROM orders WHERE id = 6"} {
		for _, sql := range []string{charge, purge, lock, upsert, number} {
			races = append(races, [2]string{first, sql})
		}
	}
	w.must("CREATE TABLE first_orders (LIKE orders); INSERT INTO first_orders TABLE orders")
	holders, waiters := s.twins(t, "raced"), s.twins(t, "raced")
	holders.cluster.must("SET zoneproof.idle_lock_timeout = '1min'")
	for _, race := range races {
		first, r := race[0], request{sql: keys.Replace(race[1])}
		outcome := func(watcher, holder, waiter client, waits bool) []answer {
			watcher.must("DELETE FROM orders; INSERT INTO orders TABLE first_orders; UPDATE buyers SET spent = 1; UPDATE banned SET buyer = 2 WHERE buyer = 4")
			holder.must("BEGIN; " + first)
			got := make(chan answer, 1)
			if waits {
				go func() { got <- waiter.do(r) }()
				watcher.awaitWaiter(holder)
			}
			if holder.must(keys.Replace(others) + "; COMMIT"); !waits {
				got <- waiter.do(r)
			}
			return []answer{<-got, watcher.do(request{sql: "TABLE orders; TABLE buyers"})}
		}
		possible := [][]answer{outcome(w.stock, holders.stock, waiters.stock, true), outcome(w.stock, holders.stock, waiters.stock, false)}
		if strings.HasPrefix(first, "LOCK") { // a statement that the router has yet to describe would wait for that reason alone
			assert.Equal(t, possible[1], outcome(w.cluster, holders.cluster, waiters.cluster, false), r.sql)
		}
		assert.Contains(t, possible, outcome(w.cluster, holders.cluster, waiters.cluster, true), "%s behind %s", r.sql, first)
	}
}

// Commits across shards keep a sum at zero. Writes that read it must never see another, and none may lose an increment.
func testSourcedBesideTransfers(t *testing.T, s servers) {
	w, keys := s.shop(t, "crowded")
	w.must(keys.Replace("UPDATE orders SET total = 0; UPDATE buyers SET spent = 0; INSERT INTO archive VALUES (KB, 0, 0)"))
	const rounds, sum = 15, "(SELECT sum(total) FROM orders) + (SELECT sum(spent) FROM buyers)"
	const count = "UPDATE archive SET total = total + 1 + " + sum + " WHERE k = KB AND id = 0"
	var clients sync.WaitGroup
	for _, sql := range []string{
		"UPDATE buyers SET spent = spent - 8; UPDATE orders SET total = total + 1", count, count, count,
		"INSERT INTO archive SELECT buyer, 1, " + sum + " FROM banned",
	} {
		c, r := s.twins(t, "crowded"), request{sql: keys.Replace(sql)}
		clients.Go(func() {
			for done := 0; done < rounds; {
				if got := c.cluster.do(r); got.Code != "40001" { // as when a starved machine holds up a commit
					assert.Equal(t, c.stock.do(r), got, r.sql)
					done++
				}
			}
		})
	}
	clients.Wait()
	w.same("TABLE archive")
	require.Equal(t, fmt.Sprint(3*rounds), w.cluster.must("SELECT sum(total)::int FROM archive")[0][0])
}
