package schema

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/wal"
)

// HasCodeIndex reports whether an index may run code that writes. It is false until the shard has this release's SQL.
func HasCodeIndex(ctx context.Context, conn *pgconn.PgConn) (bool, error) {
	for _, sql := range []string{"SELECT to_regclass('zoneproof.indexed_by_code') IS NOT NULL", "SELECT EXISTS (TABLE zoneproof.indexed_by_code)"} {
		rows, err := queryOften(ctx, conn, sql)
		if err != nil {
			return false, fmt.Errorf("look for indexes that run code: %w", err)
		}
		if string(rows[0][0]) != "t" {
			return false, nil
		}
	}
	return true, nil
}

// SuspectTangle comes before Seal. Its value is for ParseSuspect.
func SuspectTangle() Call { return Call{SQL: "SELECT zoneproof.suspect_tangle()"} }

// ParseSuspect returns the transaction's id if it may be one of [wal.Tangles], or else zero.
// Defers says that its commit will stop as after PlanWaitForEntries.
func ParseSuspect(value string) (xid uint32, defers bool) {
	number, _, defers := strings.Cut(value, " ")
	parsed, _ := strconv.ParseUint(number, 10, 32) // it is empty for none
	return uint32(parsed), defers
}

// Stretch is the WAL between two records' bounds.
type Stretch struct{ From, To wal.LSN }

// FlushUndecoded flushes the WAL, and returns a stretch that has all the records of open transactions. It begins
// at zero unless a slot says otherwise, as one that is still being made cannot: another seat may be decoding from before that.
func FlushUndecoded(ctx context.Context, conn *pgconn.PgConn) (undecoded Stretch, err error) {
	row, err := queryRow(ctx, conn, `SELECT coalesce((SELECT min(restart_lsn) FROM pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL), '0/0') - '0/0', flushed - '0/0'
		FROM pg_logical_emit_message(false, 'zoneproof.barrier', '', true) AS flushed`)
	if err == nil {
		_, err = fmt.Sscan(string(row[0])+" "+string(row[1]), &undecoded.From, &undecoded.To)
	}
	if err != nil {
		return undecoded, fmt.Errorf("flush the WAL: %w", err)
	}
	return undecoded, nil
}
