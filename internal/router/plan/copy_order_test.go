package plan

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/catalog"
)

// Each shard runs a read by itself, unless its copy's order could show in a sum or in the spelling of a value.
func TestOnlyValuesThatShowTheOrderOfCopiesAreMerged(t *testing.T) {
	scope := Scope{SearchPath: "public", Role: "app", Catalog: &catalog.Catalog{Relations: []catalog.Relation{
		sharded("t", "k", catalog.IntegerKey, "k", "v"),
		{
			Schema: "public", Name: "r", Kind: catalog.Table, Reference: true, Columns: []string{"id", "name", "fixed", "loose", "float"},
			PrimaryKey: []string{"id"}, Scaled: []string{"fixed"}, Spelled: []string{"loose", "float"}, Floats: []string{"float"},
		},
	}}}
	for scatters, queries := range map[bool]string{
		true: `SELECT (SELECT max(fixed) + min(id + 1) + max(length(lower(name))) FROM r) FROM t
			SELECT (SELECT sum(round(loose * 1.5, 2)) + avg(coalesce(fixed, 0)) + sum(float::numeric) FROM r) FROM t
			SELECT (SELECT sum(n) FROM (SELECT count(*) AS n, sum(id) FROM r GROUP BY name) s) FROM t
			SELECT * FROM t, (SELECT name, sum(loose) FROM r GROUP BY name) s
			SELECT * FROM t, (SELECT DISTINCT id / 2, fixed FROM r) s, (SELECT loose FROM r UNION ALL SELECT 1) u
			SELECT * FROM t, (SELECT sum(id * w) OVER () FROM r JOIN (VALUES (1, 2)) v (id, w) USING (id)) s
			SELECT (SELECT max(loose * v) + sum(sqrt(id)) FROM r) FROM t
			SELECT * FROM (TABLE t) s, LATERAL (SELECT max(loose) FROM r WHERE id = v) l
			WITH c AS (TABLE t), d AS (SELECT k, sum(v), max(v) FROM c, r GROUP BY k) SELECT * FROM t JOIN d ON d.k = t.k`,
		false: `SELECT (SELECT max(coalesce(fixed, 0)) FROM r) FROM t
			SELECT (SELECT sum(x) FROM (SELECT id AS x FROM r UNION ALL SELECT float FROM r) s) FROM t
			SELECT (SELECT sum(id ^ 2) FROM r) FROM t
			SELECT (SELECT sum(id * $1) FROM r) FROM t
			SELECT (SELECT (SELECT sum(a.float)) FROM r a) FROM t
			SELECT * FROM t, (SELECT (SELECT max(b.loose) FROM r b WHERE b.name = a.name) FROM r a) s
			SELECT * FROM t, (SELECT loose, count(*) FROM r GROUP BY 1) s`,
	} {
		for sql := range strings.Lines(queries) {
			assert.Equal(t, scatters, planOf(t, New(0), scope, sql).Scatters(), sql)
		}
	}
}
