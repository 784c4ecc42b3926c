package plan

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/catalog"
)

func scopeWithCopies() Scope {
	return Scope{SearchPath: "public", Role: "app", Catalog: &catalog.Catalog{Relations: []catalog.Relation{
		sharded("t", "k", catalog.IntegerKey, "k", "v"),
		{
			Schema: "public", Name: "r", Kind: catalog.Table, Reference: true, Columns: []string{"id", "org", "price", "ns"},
			PrimaryKey: []string{"id"}, Sortable: []string{"id", "org"},
		},
	}}}
}

// A merge can refuse what each shard could run by itself.
func TestExactSumsAndExtremesOfCopiesScatter(t *testing.T) {
	for sql := range strings.Lines(`SELECT k, (SELECT org FROM r WHERE id = v) FROM t WHERE v > (SELECT max(price + 0.5) FROM r)
		SELECT * FROM t JOIN (SELECT DISTINCT id, row(id, price) FROM r) s ON id = v
		SELECT k, (SELECT sum(ns[1]) FROM r) FROM t
		UPDATE t SET v = (SELECT sum(price * $1) FROM r)`) {
		assert.True(t, planOf(t, New(0), scopeWithCopies(), sql).Scatters(), sql)
	}
}

func TestAnItemOfFromScattersOnlyIfNoOrderShowsInItsValues(t *testing.T) {
	for query, scatters := range map[string]bool{
		"SELECT org, max(id + 1), sum(price * 2), avg(CASE WHEN org > 1 THEN price END), count(DISTINCT price) FROM r GROUP BY org": true,
		"SELECT id, price FROM r GROUP BY id":                           true,
		"SELECT org FROM r UNION SELECT id FROM r":                      true,
		"SELECT price FROM r UNION ALL SELECT price FROM r":             true,
		"SELECT max(price::numeric(9, 2)), sum(ns[1]::numeric) FROM r":  true,
		"SELECT (SELECT max(price) FROM r)":                             true,
		"SELECT max(price) FROM r":                                      false,
		"SELECT max(round(1::numeric, id)) FROM r":                      false,
		"SELECT min(price) OVER () FROM r":                              false,
		"SELECT DISTINCT price FROM r":                                  false,
		"SELECT price::text FROM r GROUP BY price":                      false,
		"SELECT array_agg(DISTINCT price) FROM r":                       false,
		"SELECT org FROM r INTERSECT ALL SELECT price FROM r":           false,
		"SELECT sum(sqrt(id)) FROM r":                                   false,
		"SELECT sum(ns[1]) FROM r":                                      false,
		"SELECT sum(n) FROM (SELECT id::float8 AS n FROM r) AS floated": false,
	} {
		for _, sql := range []string{"SELECT * FROM t, (" + query + ") s", "WITH s AS (" + query + ") DELETE FROM t USING s"} {
			assert.Equal(t, scatters, planOf(t, New(0), scopeWithCopies(), sql).Scatters(), sql)
		}
	}
	const ofShardedRows = "WITH x AS (SELECT k, price FROM t, r), y AS (SELECT k, max(price) FROM x GROUP BY k) SELECT * FROM t JOIN y USING (k)"
	assert.True(t, planOf(t, New(0), scopeWithCopies(), ofShardedRows).Scatters())
}

func TestAWriteScattersOnlyIfItStoresOneValueOfASubquery(t *testing.T) {
	for sql, scatters := range map[string]bool{
		"UPDATE t SET v = (SELECT DISTINCT price FROM r)":                              false,
		"UPDATE t SET v = (SELECT price FROM r GROUP BY price)":                        false,
		"UPDATE t SET v = (SELECT DISTINCT max(price) OVER () FROM r)":                 false,
		"UPDATE t SET v = (SELECT array_agg(DISTINCT price) FROM r)":                   false,
		"UPDATE t SET v = (SELECT max(price) FROM r)":                                  true,
		"UPDATE t SET v = (SELECT DISTINCT org FROM r)":                                true,
		"UPDATE t SET v = (SELECT DISTINCT price FROM r WHERE org = t.k)":              true,
		"UPDATE t SET v = 1 WHERE v IN (SELECT DISTINCT price FROM r)":                 true,
		"UPDATE t SET v = 1 WHERE v BETWEEN 2 * (SELECT DISTINCT price FROM r) AND 5":  true,
		"UPDATE t SET v = nullif((SELECT DISTINCT price FROM r), 0)":                   false,
		"DELETE FROM t WHERE isfinite((SELECT DISTINCT price FROM r))":                 true,
		"DELETE FROM t WHERE EXISTS (SELECT FROM (SELECT DISTINCT price FROM r) AS p)": true,
		"SELECT k, (SELECT DISTINCT price FROM r) FROM t":                              true,
	} {
		assert.Equal(t, scatters, planOf(t, New(0), scopeWithCopies(), sql).Scatters(), sql)
	}
}

func TestAPolicySortsOnlyByColumnsThatItReads(t *testing.T) {
	const policy = "ALTER POLICY p ON t USING (v = (SELECT "
	for query, want := range map[string]string{
		"org FROM r m WHERE org IN (SELECT id FROM r) LIMIT 1": "org FROM r m WHERE org IN (SELECT id FROM r) ORDER BY m.org LIMIT 1",
		"org FROM r m WHERE EXISTS (SELECT * FROM r) LIMIT 1":  "org FROM r m WHERE EXISTS (SELECT * FROM r) ORDER BY m.org LIMIT 1",
		"org + (SELECT id FROM r) FROM r m LIMIT 1":            "org + (SELECT id FROM r) FROM r m ORDER BY m.org LIMIT 1",
		"org AS id FROM r ORDER BY id LIMIT 1":                 "org AS id FROM r ORDER BY id, r.org LIMIT 1",
		"org FROM r ORDER BY id LIMIT 1":                       "",
		"max(price + 0.5) FROM r":                              "",
	} {
		stored := planOf(t, New(0), scopeWithCopies(), policy+query+"))").Definition
		assert.Equal(t, want, strings.TrimSuffix(strings.TrimPrefix(stored, policy), "))"), query)
	}

	// A dump spells the first as the second.
	orderOf := func(row string) string {
		_, order, _ := strings.Cut(planOf(t, New(0), scopeWithCopies(), policy+"length(concat("+row+")) FROM r m LIMIT 1))").Definition, "ORDER BY")
		return order
	}
	assert.NotEmpty(t, orderOf("m"))
	assert.Equal(t, orderOf("m.*"), orderOf("m"))
}

func TestOnlyDoubtfulSumsOfCopiesAreStoredWithAnOrder(t *testing.T) {
	for _, around := range []string{"ALTER POLICY p ON t USING (v = (SELECT ?))", "CREATE VIEW w AS SELECT k, (SELECT ?) FROM t"} {
		for query, want := range map[string]string{
			"sum(sqrt(org)) FROM r":                    "sum(sqrt(org) ORDER BY sqrt(org)) FROM r",
			"sum(sqrt(org) ORDER BY sqrt(org)) FROM r": "",
			"sum(sqrt(org)) FROM r WHERE id = t.v":     "",
			"sum(sqrt(v)) FROM t":                      "",
			"sum(org) FROM r":                          "",
			"max(price + 0.5) FROM r":                  "",
		} {
			if want != "" {
				want = strings.Replace(around, "?", want, 1)
			}
			assert.Equal(t, want, planOf(t, New(0), scopeWithCopies(), strings.Replace(around, "?", query, 1)).Definition, query)
		}
	}
	const besideRefused = "CREATE VIEW w AS SELECT set_config('role', 'x', true), (SELECT sum(sqrt(org)) FROM r) FROM t"
	assert.Contains(t, planOf(t, New(0), scopeWithCopies(), besideRefused).Definition, "ORDER BY sqrt(org)")
}
