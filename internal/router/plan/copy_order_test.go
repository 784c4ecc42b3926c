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
