package schema

import (
	"context"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/footprint"
)

// AffectedTables returns those of each prepared transaction, by its GID. It leaves out DDL.
// Believe it only for a transaction that was prepared before the call.
func AffectedTables(ctx context.Context, conn *pgconn.PgConn) (map[string]footprint.Affected, error) {
	rows, err := query(ctx, conn, "SELECT * FROM zoneproof.affected_tables()")
	if err != nil {
		return nil, fmt.Errorf("list the tables of prepared transactions: %w", err)
	}
	found := map[string]footprint.Affected{}
	for _, row := range rows {
		affected := found[string(row[0])]
		if affected.Catalog, err = strconv.ParseUint(string(row[1]), 10, 64); err != nil {
			return nil, fmt.Errorf("read the catalog version: %w", err)
		}
		affected.Marks = append(affected.Marks, footprint.TableMark(string(row[2]), string(row[3])))
		found[string(row[0])] = affected
	}
	return found, nil
}
