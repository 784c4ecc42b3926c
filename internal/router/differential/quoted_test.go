package differential

import (
	"testing"

	"zoneproof/internal/lab/knownbug"
)

func testCurrentQuery(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create("CREATE TABLE quoted (k int, q text)", "quoted")
	w.must("INSERT INTO quoted SELECT generate_series(1, 9)")
	const sql = "UPDATE quoted SET q = current_query() RETURNING q"
	knownbug.Expect(t, "bug-current-query-is-rewritten", w.cluster.neitherGivesNorRefuses(sql, sql))
}
