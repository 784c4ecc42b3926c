package differential

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// With a scan of all the gathered rows for each outer row, each of the large queries would take minutes.
func testCorrelatedSubqueries(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.must("SET statement_timeout = '60s'; CREATE INDEX by_visitor ON events (visitor); CREATE INDEX by_name ON events (name)")
	w.create("CREATE TABLE visitors (id numeric, name varchar(40))")
	w.must("INSERT INTO visitors SELECT n * 1.0, md5(n::text) FROM generate_series(1, 30000) n")
	w.same(lines(`
		SELECT e.id, (SELECT sum(o.amount) FROM events o WHERE o.visitor = e.visitor) FROM events e ORDER BY 2 DESC, 1 LIMIT 3
		SELECT sum((SELECT max(o.kind) FROM events o WHERE o.name = v.name)) FROM visitors v
		SELECT count(*), sum(l.id) FROM events e, LATERAL (SELECT o.id FROM events o WHERE o.visitor = e.visitor ORDER BY o.at LIMIT 1) l
		SELECT count(*) FROM events e WHERE e.kind = 1 OR EXISTS (SELECT FROM events o WHERE o.visitor = e.visitor AND o.at > e.at)
		SELECT sum((SELECT sum(p.amount) FROM events o, events p WHERE o.visitor = e.visitor AND p.name = o.name)) FROM events e`)...)
	w.must("DROP INDEX by_visitor, by_name")

	w.create(`CREATE COLLATION any_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
		CREATE TABLE odd (k int, n numeric, c char(4), t text, i text COLLATE any_case, d date, at timestamp, f float8, a int[], j json)`, "odd")
	w.must(`INSERT INTO odd SELECT g, round(g % 4, g % 3), (ARRAY['a', 'a ', 'NULL', NULL])[g % 4 + 1], (ARRAY['a', 'a ', 'A', '"{,\', ''])[g % 5 + 1],
		(ARRAY['a', 'A'])[g % 2 + 1], date '2020-01-02' + g % 3, date '2020-01-02' + g % 4, g / 7.0::float8, ARRAY[g, NULL], '{"a":  1}' FROM generate_series(1, 40) g`)
	const query = "SELECT k, (SELECT array_agg(ROW(o.k, o.c, o.t, o.f = o.k / 7.0::float8, o.j) ORDER BY o.k)::text FROM odd o WHERE %s) FROM odd e ORDER BY k"
	for _, condition := range []string{
		"o.n = e.n", "o.k = e.n", "o.c = e.c", "o.c = e.t", "o.t = e.c AND o.n = e.n", "o.i = e.t", "o.t = e.i", "o.d = e.at", "(o.d, o.t) = (e.d, e.t)",
	} {
		w.same(fmt.Sprintf(query, condition))
	}
	for _, from := range []string{
		"odd o, odd p WHERE p.n = o.n AND", "odd o JOIN odd p ON (p.c, p.d) = (o.t, o.d) WHERE", "odd p JOIN odd o ON p.i = o.t WHERE",
		"odd o, odd p, odd q WHERE p.i = o.t AND q.k = p.n AND", "odd o, odd q JOIN odd p ON q.t = p.t WHERE q.k = o.n AND p.d = e.d AND",
		"odd o LEFT JOIN odd p ON p.k = o.n WHERE", "odd o RIGHT JOIN odd p ON p.n = o.k WHERE", "odd o JOIN odd p USING (n) WHERE",
	} {
		w.same("SELECT k, (SELECT array_agg(o.k * 100 + p.k ORDER BY o.k, p.k) FROM " + from + " o.c = e.c) FROM odd e ORDER BY k")
	}
	w.must("SET extra_float_digits = -3; SET array_nulls = off")
	assert.Equal(t, w.stock.must(fmt.Sprintf(query, "o.n = e.n")), w.cluster.must(fmt.Sprintf(query, "o.n = e.n")))
	w.must("RESET extra_float_digits; RESET array_nulls")
	w.same("SELECT v.id, (SELECT max(o.a) FROM odd o WHERE o.n = v.id) FROM visitors v WHERE v.id < 9")
}

// Clients and their bills have the key that the query gives. Their payments lie on all shards.
func testAnchoredTables(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create(`CREATE TABLE clients (k int, id int, due numeric, PRIMARY KEY (k, id)); CREATE TABLE bills (k int, id int, client int, PRIMARY KEY (k, id));
		CREATE TABLE lines (k int, bill int, amount numeric, note text); CREATE TABLE payments (k int, home int, client int, amount numeric);
		CREATE TABLE rates (client int, rate numeric); CREATE INDEX ON bills (k, client); CREATE INDEX ON lines (k, bill)`, "clients", "bills", "lines", "payments")
	w.must(`INSERT INTO clients SELECT n % 6, n / 6, n FROM generate_series(0, 239) n; INSERT INTO bills SELECT n % 6, n, n % 37 FROM generate_series(0, 599) n;
		INSERT INTO lines SELECT n % 6, n % 600, n % 11 FROM generate_series(0, 1799) n; INSERT INTO rates SELECT n, n FROM generate_series(0, 30) n;
		INSERT INTO payments SELECT n % 7, n % 6, nullif(n % 43, 3), n % 13 FROM generate_series(0, 999) n`)
	const billed = "(SELECT sum(l.amount) FROM bills b, lines l WHERE l.k = b.k AND l.bill = b.id AND b.k = KB AND b.client = c.id)"
	const paid = "(SELECT sum(p.amount) FROM payments p WHERE p.home = KA AND p.client = c.id)"
	queries := lines(`
		SELECT c.id, BILLED, PAID FROM clients c WHERE c.k = KA ORDER BY 1
		SELECT count(*), sum(owed) FROM (SELECT c.due, BILLED - PAID AS owed FROM clients c WHERE c.k = KA) t WHERE due > owed
		SELECT c.id % 3, sum(BILLED), max(PAID) FROM clients c WHERE c.k = KA GROUP BY 1 ORDER BY 1
		SELECT c.k, c.id, BILLED FROM clients c WHERE c.due < 50 ORDER BY 1, 2
		SELECT c, BILLED, PAID, r.rate FROM clients c LEFT JOIN rates r ON r.client = c.id WHERE c.k = KA ORDER BY c.id LIMIT 35 OFFSET 2
		SELECT c.id, p.amount, BILLED FROM payments p LEFT JOIN clients c ON c.k = KA AND c.id = p.client WHERE p.home = KA ORDER BY 1, 2
		SELECT c.id, (SELECT count(*) FROM bills b JOIN payments p ON p.amount = b.id WHERE b.k = c.k AND b.client = c.id) FROM clients c WHERE c.k = KA ORDER BY 1
		SELECT c.id FROM clients c WHERE c.k = KA AND PAID > 20 AND NOT EXISTS (SELECT FROM bills b WHERE b.k = c.k AND b.client = c.id AND b.id < 99) ORDER BY 1`)
	spell := func(sql string, a, b int) string {
		sql = strings.NewReplacer("BILLED", billed, "PAID", paid).Replace(sql)
		return strings.NewReplacer("KA", fmt.Sprint(a), "KB", fmt.Sprint(b)).Replace(sql)
	}
	for _, keys := range [][2]int{{1, 1}, {2, 2}, {3, 3}, {1, 2}, {1, 3}, {2, 3}} { // some of these share a shard
		for _, sql := range queries {
			require.NotEmpty(t, w.stock.must(spell(sql, keys[0], keys[1])), sql)
			w.same(spell(sql, keys[0], keys[1]))
		}
	}
	w.must("UPDATE lines SET note = repeat('x', 200000) WHERE k = 1") // more than can be gathered
	w.same(spell(strings.Replace(queries[0], "BILLED", strings.Replace(billed, "l.amount", "length(l.note)", 1), 1), 1, 1))
}
