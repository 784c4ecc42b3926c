package differential

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A query needs the privilege on the columns that it reads, whatever else has their names.
func testNamesOfUnreadColumns(t *testing.T, s servers) {
	owner := s.twins(t, "public")
	owner.create(`CREATE ROLE usher LOGIN PASSWORD 'pw'; CREATE TABLE doors (k int, note text);
		CREATE TABLE guests (gone int, k int, note text, count int, door int); ALTER TABLE guests DROP gone;
		GRANT SELECT ON doors TO usher; GRANT SELECT (k, door) ON guests TO usher`, "doors", "guests")
	owner.must(`INSERT INTO doors SELECT g, (ARRAY['open', 'shut'])[g % 2 + 1] FROM generate_series(1, 6) g;
		INSERT INTO guests SELECT g, 'secret', 0, g % 6 + 1 FROM generate_series(1, 12) g`)
	owner.must(`CREATE VIEW invited AS SELECT k, note, door FROM guests; GRANT SELECT ON invited TO usher;
		CREATE SCHEMA foyer; GRANT ALL ON SCHEMA foyer TO usher`)
	usher := s.as(t, "usher")
	usher.must("CREATE VIEW foyer.notes AS SELECT guests.k, max(guests.note) AS note FROM guests JOIN doors ON doors.k = door GROUP BY 1")
	const join = " FROM guests JOIN doors ON doors.k = door "
	for sql, code := range map[string]string{
		"SELECT guests.k" + join + "WHERE doors.k IN (SELECT d.k FROM doors d WHERE note = 'open')":            "",
		"SELECT guests.k" + join + "WHERE EXISTS (SELECT FROM doors d WHERE d.k = guests.k AND note = 'open')": "",
		"SELECT doors.note, count(*)" + join + "GROUP BY 1 ORDER BY note":                                      "",
		"SELECT k, x FROM guests NATURAL JOIN (SELECT k AS door, doors.note AS x FROM doors) d":                "",
		"SELECT a, d, f FROM (guests JOIN doors ON doors.k = door) AS j (a, b, c, d, e, f)":                    "",
		"SELECT i.note, guests.k FROM invited i JOIN guests ON guests.door = i.k ORDER BY note":                "",
		"SELECT note FROM foyer.notes": "42501",
		"SELECT guests.k FROM guests NATURAL JOIN (SELECT k + 1 AS door, note FROM doors) d": "42501",
		"SELECT to_json(guests)" + join: "42501",
		"SELECT count" + join:           "42501",
		"SELECT guests.*" + join:        "42501",
		"SELECT k FROM doors d WHERE EXISTS (SELECT FROM guests WHERE door = d.k AND note = 'open')":         "42501",
		"SELECT guests.k" + join + "WHERE EXISTS (SELECT FROM doors d WHERE d.k = guests.k AND d.k > count)": "42501",
	} {
		for _, inBlock := range []bool{false, true} {
			r := request{sql: sql, inBlock: inBlock}
			want, got := usher.stock.do(r), usher.cluster.do(r)
			assert.Equal(t, code, want.Code, sql)
			assert.Equal(t, code, got.Code, "%s: %v", sql, got.err)
			assert.ElementsMatch(t, want.Rows, got.Rows, sql)
		}
	}

	// PostgreSQL asks no privilege for a subquery that a parameter's value makes needless.
	const sometimes = "SELECT d.k FROM doors d WHERE CASE WHEN $1 THEN EXISTS (SELECT FROM guests WHERE door = d.k AND count = 0) END"
	assert.Equal(t, "42501", usher.cluster.do(bound(sometimes, "t")).Code)

	// The column's type and collation count all the same.
	owner.must(`CREATE DOMAIN fare AS numeric NOT NULL DEFAULT 1; ALTER TABLE guests ADD paid fare, ADD code text COLLATE "und-x-icu"`)
	const unread = "SELECT CASE WHEN $1 THEN (SELECT %s FROM guests g WHERE door = d.k) ELSE %s END %s FROM doors d"
	for _, sql := range []string{
		sometimes, strings.Replace(sometimes, "door = d.k AND count = 0", "count = d.k", 1),
		fmt.Sprintf(unread, "paid", "7", "/ 2"), fmt.Sprintf(unread, "g.note", "'007'", ""), fmt.Sprintf(unread, "code", "'a'", "< 'B'"),
	} {
		want, got := usher.stock.do(bound(sql, "f")), usher.cluster.do(bound(sql, "f"))
		require.Empty(t, want.Code, sql)
		assert.Empty(t, got.Code, "%s: %v", sql, got.err)
		assert.ElementsMatch(t, want.Rows, got.Rows, sql)
	}
}
