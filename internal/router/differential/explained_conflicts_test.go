package differential

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func testExplainedConflicts(t *testing.T, s servers) {
	w := s.twins(t, "explained_conflicts")
	w.create("CREATE SCHEMA explained_conflicts; CREATE TABLE sold (k int, id int PRIMARY KEY, code int UNIQUE)", "sold")
	keys, counts := threeKeys(w.cluster), regexp.MustCompile(`(Tuples.Inserted|Conflicting.Tuples)[":> ]+\d+`)
	w.must(keys.Replace("INSERT INTO sold VALUES (KA, 1, 1), (KB, 2, 2), (KC, 3, 3)"))
	for _, format := range []string{"text", "json", "xml", "yaml"} {
		explain := func(c client) []string {
			defer c.must("DELETE FROM sold WHERE id > 3")
			plan := c.must(keys.Replace("EXPLAIN (ANALYZE, FORMAT " + format + `) INSERT INTO sold
				VALUES (KA, 1, 4), (KA, 2, 2), (KA, 5, 3), (KA, 2, 6), (KA, 7, 7) ON CONFLICT DO NOTHING`))
			return counts.FindAllString(strings.Join(slices.Concat(plan...), "\n"), -1)
		}
		want := explain(w.stock)
		require.Len(t, want, 2)
		require.Equal(t, want, explain(w.cluster))
	}
}
