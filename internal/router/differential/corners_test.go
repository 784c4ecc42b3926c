package differential

import (
	_ "embed"
	"testing"
)

//go:embed testdata/corners.sql
var cornersSQL string

// testCorners has the queries that the generator doesn't write. Each must be answered.
func testCorners(t *testing.T, s servers) {
	w := s.twins(t, "corners")
	w.define("corners")
	w.restore()
	for _, sql := range lines(cornersSQL) {
		w.stock.must(sql)
		w.same(sql)
	}
}
