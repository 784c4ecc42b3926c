package differential

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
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
