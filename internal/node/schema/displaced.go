package schema

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
)

// DisplacedTables names those of which a repeated step has set rows aside (rule 35).
func DisplacedTables(ctx context.Context, conn *pgconn.PgConn) (string, error) {
	row, err := queryRow(ctx, conn, "SELECT string_agg(DISTINCT name, ', ') FROM zoneproof.displaced_rows")
	if err != nil {
		return "", fmt.Errorf("list the tables with displaced rows: %w", err)
	}
	return string(row[0]), nil
}

// DisplacedMayChange says that the shard has such rows, or may yet repeat a step.
func DisplacedMayChange(ctx context.Context, conn *pgconn.PgConn) (bool, error) {
	rows, err := query(ctx, conn, "SELECT 1 WHERE EXISTS (TABLE zoneproof.map_doubts) OR EXISTS (TABLE zoneproof.displaced_rows)")
	return len(rows) > 0, err
}
