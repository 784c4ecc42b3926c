package schema

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/footprint"
)

const linkedSQL = `SELECT nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
	WHERE c.oid >= 16384 AND (relhasrules OR c.oid IN (
		SELECT unnest(ARRAY[inhparent, inhrelid]) FROM pg_inherits
		UNION ALL
		SELECT confrelid FROM pg_constraint WHERE contype = 'f' AND (confupdtype NOT IN ('a', 'r') OR confdeltype NOT IN ('a', 'r'))))`

// LinkedTables returns the marks of the relations whose writes may change what a query of another finds.
func LinkedTables(ctx context.Context, conn *pgconn.PgConn) (map[uint32]bool, error) {
	rows, err := queryOften(ctx, conn, linkedSQL)
	if err != nil {
		return nil, fmt.Errorf("list the tables that pass writes on: %w", err)
	}
	linked := map[uint32]bool{}
	for _, row := range rows {
		linked[footprint.TableMark(string(row[0]), string(row[1]))] = true
	}
	return linked, nil
}
