package schema

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/changes"
)

// RecordEras keeps those of the change stream in a function, since the shard may not have been migrated yet.
func RecordEras(ctx context.Context, conn *pgconn.PgConn, eras changes.Eras) error {
	encoded, err := json.Marshal(eras)
	if err == nil {
		_, err = query(ctx, conn, "SELECT zoneproof.define_constant('eras', $1::text)", string(encoded))
	}
	if err != nil {
		return fmt.Errorf("begin an era of the change stream: %w", err)
	}
	return nil
}

// ReadEras works on a standby too.
func ReadEras(ctx context.Context, conn *pgconn.PgConn) (eras changes.Eras, _ error) {
	rows, err := query(ctx, conn, "SELECT WHERE to_regprocedure('zoneproof.eras()') IS NOT NULL")
	if err == nil && len(rows) > 0 {
		if rows, err = query(ctx, conn, "SELECT zoneproof.eras()"); err == nil {
			err = json.Unmarshal(rows[0][0], &eras)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read the eras of the change stream: %w", err)
	}
	return eras, nil
}
