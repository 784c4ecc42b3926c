package serve

import (
	"strings"

	"zoneproof/internal/node/schema"
)

// blamePlacement replaces a statement's error if a table has been sharded or copied since its transaction began.
// Its snapshot may lack that table's rows, and no check follows a statement that fails.
func (j blaming) blamePlacement() {
	const raisedInCode = "P0"
	s, code := j.server, j.failure.Code
	if len(j.Steps) == 0 || j.first || j.Catalog == j.catalog || j.changedDDL || s.config.Shard == 0 ||
		!dependsOnSchema(code) && !strings.HasPrefix(code, raisedInCode) || !s.migration.migrated(j.duty) {
		return
	}
	if placed, err := withOwn(s.own, j.duty, schema.LastPlacement); err != nil || placed > j.catalog {
		j.refuseCatalog()
	}
}
