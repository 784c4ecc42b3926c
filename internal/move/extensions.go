package move

import (
	"context"
	"fmt"
)

// ExtensionsTables lists the tables in which extensions keep their users' rows, each with the WHERE that picks those, or nothing.
const ExtensionsTables = `(SELECT unnest(extconfig), unnest(extcondition) FROM pg_catalog.pg_extension) AS kept (relid, condition)`

// isIdle is true of such a table that the dump's role can't write, and that has no such row. A load could not even begin to fill it.
func (w *dumper) isIdle(ctx context.Context, t table) (bool, error) {
	if !t.isWithheld {
		return false, nil
	}
	rows, err := w.rows(ctx, "SELECT 1 FROM ONLY "+t.name+" "+t.condition+" LIMIT 1")
	if err != nil {
		return false, fmt.Errorf("read %s, in which an extension keeps its users' rows: %w", t.name, err)
	}
	return len(rows) == 0, nil
}
