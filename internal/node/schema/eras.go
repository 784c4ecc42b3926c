package schema

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/changes"
	"zoneproof/internal/wal"
)

// BeginEra records that the change stream may have had other lines from start on. The record is a
// function, since the shard may not have been migrated yet.
func BeginEra(ctx context.Context, conn *pgconn.PgConn, start, end wal.LSN, now time.Time) error {
	eras, err := ReadEras(ctx, conn)
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(eras.Begin(start, end, now))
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
