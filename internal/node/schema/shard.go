package schema

import (
	"context"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"
)

// Shard returns the number of the shard as which the data was founded.
func Shard(ctx context.Context, conn *pgconn.PgConn) (int, error) {
	row, err := queryRow(ctx, conn, "SELECT zoneproof.this_shard()")
	if err != nil {
		return 0, fmt.Errorf("read the shard's number: %w", err)
	}
	return strconv.Atoi(string(row[0]))
}
