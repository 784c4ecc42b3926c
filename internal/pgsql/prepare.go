package pgsql

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"
)

// PrepareOnce prepares a statement, whose text is its name, unless the connection has it. PostgreSQL heeds only the first 63 bytes of a name.
func PrepareOnce(ctx context.Context, conn *pgconn.PgConn, sql string) error {
	if conn.CustomData()[sql] == nil {
		if _, err := conn.Prepare(ctx, sql, sql, nil); err != nil {
			return err
		}
		conn.CustomData()[sql] = true
	}
	return nil
}
