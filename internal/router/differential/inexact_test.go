package differential

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/lab/knownbug"
)

// inexact writes out columns whose output stands for other values, their values for a number g, and what shows those of a row a.
var inexact = strings.NewReplacer(
	"COLUMNS", "s width, near seg, ss seg[], q tsquery, qs tsquery[], x xml, f finding, spans spans",
	"FILLED", `('1.00000' || g)::seg, ('1.23456' || g || '(+-)0.1')::seg, '[0:1][2:3]={{1234567,NULL},{1 .. 2,<7654321}}'::seg[], `+
		`($q$'a\\''"é':*AB & (!b & (c <300> (d | (e | f$q$ || g || '))))')::tsquery, ARRAY['a | (b | c)', 'a']::tsquery[], '<?xml version="1.0"?><a/>'::xml, `+
		`ROW(E'"\\, (%s', NULL, '1234567', ARRAY['<?xml version="1.0"?><b/>', 'NULL']::xml[])::finding, spans(span('1.000001', '1.000002'), span('2.000001', NULL))`,
	"SHOWN", `seg_lower(a.s), a.near::text, seg_lower(a.near), seg_upper(a.near), a.ss::text, seg_lower(a.ss[0][2]), a.q, tsquerysend(a.q), tsquerysend(a.qs[1]), a.x::text, `+
		`a.f::text, seg_lower((a.f).s), (a.f).x[1]::text, a.spans::text, seg_lower(lower(a.spans))`)

func testValuesThatPrintAlike(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create(inexact.Replace(`CREATE EXTENSION IF NOT EXISTS seg; CREATE DOMAIN width AS seg; CREATE TYPE finding AS (note text, unset int, s seg, x xml[]);
		CREATE TYPE span AS RANGE (subtype = seg, multirange_type_name = spans);
		CREATE TABLE lengths (k int PRIMARY KEY, COLUMNS); CREATE TABLE cuts (k int, s seg, n serial);
		CREATE TABLE aliases (q tsquery PRIMARY KEY, n int)`), "lengths", "cuts")
	noXML := strings.NewReplacer("::xml", "::text", " xml", " text", "finding", "remark") // which no reference table can have
	w.must(noXML.Replace(inexact.Replace(`CREATE TYPE finding AS (note text, unset int, s seg, x xml[]); CREATE TABLE norms (id int, COLUMNS);
		INSERT INTO norms SELECT g, FILLED FROM generate_series(1, 5) g`)))
	w.cluster.must("SELECT zoneproof.reference_table('norms'); SELECT zoneproof.reference_table('aliases')")
	w.script(inexact.Replace("INSERT INTO lengths SELECT g, FILLED FROM generate_series(1, 9) g"), inexact.Replace(`
		SELECT count(DISTINCT s), count(DISTINCT near) FROM lengths
		SELECT count(*) FROM lengths GROUP BY s
		SELECT ARRAY(SELECT k FROM lengths ORDER BY s DESC LIMIT 8)
		SELECT DISTINCT s FROM lengths
		SELECT s FROM lengths UNION SELECT near FROM lengths
		SELECT SHOWN FROM (SELECT * FROM lengths ORDER BY k LIMIT 5) a
		SELECT SHOWN FROM lengths a JOIN lengths b ON a.k = b.k + 1
		SELECT (SELECT seg_lower(a.s) || a.x::text FROM lengths a WHERE a.k = b.n) FROM (SELECT k + 1 AS n FROM lengths LIMIT 9) b
		INSERT INTO cuts SELECT k + 1, s FROM lengths ORDER BY s DESC RETURNING k, seg_lower(s)
		SELECT array_agg(k ORDER BY n) FROM cuts
		INSERT INTO cuts VALUES (KA, (SELECT s FROM lengths WHERE k = KB)) RETURNING seg_lower(s)
		INSERT INTO cuts VALUES ((SELECT max(k) FROM lengths), (SELECT s FROM lengths WHERE k = KB)) RETURNING seg_lower(s)
		INSERT INTO cuts VALUES ((SELECT max(id) FROM norms), (SELECT s FROM norms WHERE id = 2)) RETURNING seg_lower(s)
		UPDATE cuts SET s = a.near FROM lengths a WHERE a.k = cuts.k + 1 RETURNING seg_lower(cuts.s)
		WITH a AS (SELECT * FROM lengths ORDER BY 1 LIMIT 4 FOR UPDATE SKIP LOCKED) UPDATE lengths l SET s = a.near, x = a.x, q = a.q FROM a WHERE l.k = a.k
		WITH a AS (SELECT k, f FROM lengths ORDER BY k DESC LIMIT 4) UPDATE lengths l SET f = a.f FROM a WHERE l.k = a.k
		SELECT SHOWN FROM lengths a
		SELECT k, (SELECT s FROM norms WHERE id = k) FROM lengths ORDER BY k LIMIT 3 FOR UPDATE
		INSERT INTO norms SELECT id + 5, s, near, ss, q, qs, x, f, spans FROM norms
		UPDATE norms SET q = 'z' && q WHERE id % 2 = 0
		DELETE FROM norms WHERE id = 9
		SELECT SHOWN FROM lengths JOIN norms a ON id = k
		INSERT INTO aliases VALUES ('a & (b & c)', 1), ('a & b & c', 2)
		UPDATE aliases SET n = 3 WHERE n = 1
		SELECT k, n, tsquerysend(a.q) FROM lengths, aliases a`), "aliases")
	w.cluster.refused("UPDATE aliases SET n = 2")

	w.create(`CREATE TABLE forms (k int, x xml, day date, share float8)`, "forms")
	w.must("INSERT INTO forms SELECT g, '<a/>', date '2026-01-02', g / 3::float8 FROM generate_series(1, 9) g; SET DateStyle = 'SQL, DMY'; SET extra_float_digits = 0")
	w.same("SELECT json_agg(f ORDER BY k) FROM forms f")
	w.must("RESET DateStyle; RESET extra_float_digits")

	w.cluster.must("ALTER TABLE norms ADD UNIQUE (id); ALTER TABLE forms ADD norm int REFERENCES norms (id)")
	w.cluster.must("BEGIN; DO 'BEGIN PERFORM FROM norms WHERE id = 1 FOR UPDATE; UPDATE norms SET x = NULL WHERE id = 1; END'")
	child := keysApart(w.cluster).Replace("SET lock_timeout = 200; INSERT INTO forms (k, norm) VALUES (KB, 1)")
	assert.Equal(t, "55P03", connect(t, s.URL(0)).do(request{sql: child}).Code, "each copy of the row must be locked")
	w.cluster.must("ROLLBACK")

	t.Run("fragments of XML", func(t *testing.T) {
		w.must("UPDATE forms SET x = ' words <b/> '; SET xmloption = document")
		defer w.must("RESET xmloption")
		w.same("SELECT a.x FROM forms a JOIN forms b ON a.k = b.k + 1")
		w.same("SELECT xmlagg(x) FROM (SELECT x FROM forms ORDER BY k LIMIT 3) f")
		w.same("SELECT (SELECT a.x::text || b.x::text FROM forms a WHERE a.k = b.n) FROM (SELECT k + 1 AS n, x FROM forms LIMIT 9) b")
		w.same("SELECT a.x FROM (SELECT k, x FROM forms ORDER BY k LIMIT 4) a, norms n, forms b WHERE n.id = a.k AND b.k = n.id + 1")
		expectRefusedText(t, w.cluster, "SELECT xs::text FROM (SELECT ARRAY[x] AS xs FROM forms ORDER BY k LIMIT 3) f", "2200M")
	})
	t.Run("an empty seg", func(t *testing.T) {
		expectRefusedText(t, w.cluster, "SELECT count(DISTINCT seg_inter(s, '50 .. 51')) FROM lengths", "22023")
	})

	w.must("UPDATE lengths SET s = seg_union('1.3(+-)0.1', '<5')")
	assert.Equal(t, "22000", w.cluster.do(request{sql: "SELECT count(DISTINCT s) FROM lengths"}).Code, "no text stands for that value")
}

func expectRefusedText(t *testing.T, c client, sql, code string) {
	var err error
	if got := c.do(request{sql: sql}); got.err != nil {
		err = got.err
	}
	knownbug.Expect(t, "merge-cannot-read-its-own-text", err, code)
}
