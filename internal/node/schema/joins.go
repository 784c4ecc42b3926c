package schema

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// Joins is a shard's part in those of others (rule 36).
type Joins struct {
	// Shards counts those that have joined, with the founders. Prepared says that one more may have.
	Shards   int
	Prepared bool
	// Dates are from just before it prepared each shard's join. Release 0.3.0 recorded none.
	Dates map[int]struct {
		Time time.Time
		LSN  uint64
	}
}

// ReadJoins misses none that was prepared before the call.
func ReadJoins(ctx context.Context, conn *pgconn.PgConn) (joins Joins, _ error) {
	// A commit is visible before it frees its locks, so those are read first.
	row, err := queryRow(ctx, conn, `SELECT count(DISTINCT relation) = 2, to_regclass('zoneproof.joins') IS NOT NULL FROM pg_locks
		WHERE pid IS NULL AND mode = 'RowExclusiveLock' AND relation IN ('zoneproof.holdings'::regclass, 'zoneproof.ddl'::regclass)`)
	if err == nil {
		dates := "NULL"
		if joins.Prepared = string(row[0]) == "t"; string(row[1]) == "t" {
			dates = "(SELECT json_object_agg(shard, json_build_object('Time', prepared, 'LSN', lsn - '0/0')) FROM zoneproof.joins)"
		}
		row, err = queryRow(ctx, conn, "SELECT json_build_object('Shards', count(*), 'Dates', "+dates+") FROM zoneproof.holdings")
	}
	if err == nil {
		err = json.Unmarshal(row[0], &joins)
	}
	if err != nil {
		return Joins{}, fmt.Errorf("count the shards that have joined: %w", err)
	}
	return joins, nil
}
