package schema

import (
	"context"
	"encoding/binary"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/owners"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/wire"
)

// HasOutbox must be on in a client's backend, or the entries of asynchronous indexes come first too.
const HasOutbox = "zoneproof.has_outbox"

// ClearOutbox removes the rows that some durable entries cover. Two calls at once could deadlock.
func ClearOutbox(ctx context.Context, conn *pgconn.PgConn, stored []wire.Posted) error {
	if len(stored) == 0 {
		return nil
	}
	var writers, indexes, hashes, dates array
	for _, row := range stored {
		writers.addInt(int64(row.Writer))
		indexes.addInt(int64(row.Entry.Value.Index))
		hashes.addHash(row.Entry.Value.Hash)
		dates.addInt(int64(row.Entry.Date))
	}
	if _, err := queryOften(ctx, conn, "SELECT zoneproof.clear_outbox($1, $2, $3, $4)", writers.text(), indexes.text(), hashes.text(), dates.text()); err != nil {
		return fmt.Errorf("clear the outbox: %w", err)
	}
	return nil
}

// ListOutbox returns the oldest rows outside some ranges. No writer before from may have any. Next is such a writer for later calls.
func ListOutbox(ctx context.Context, conn *pgconn.PgConn, from uint64, skip []owners.Range, most int) (rows []wire.Posted, next uint64, _ error) {
	const sql = "SELECT * FROM zoneproof.list_outbox($1, $2, $3, $4)"
	var firsts, lasts array
	for _, skipped := range skip {
		firsts.addHash(skipped.First)
		lasts.addHash(skipped.Last)
	}
	if err := pgsql.PrepareOnce(ctx, conn, sql); err != nil {
		return nil, from, err
	}
	args := textParams([]string{strconv.FormatUint(from, 10), firsts.text(), lasts.text(), strconv.Itoa(most)})
	result := conn.ExecPrepared(ctx, sql, args, nil, []int16{1}).Read()
	if result.Err != nil {
		return nil, from, fmt.Errorf("list the outbox: %w", result.Err)
	}
	number := binary.BigEndian
	for _, row := range result.Rows[1:] {
		value := wire.Value{Index: wire.IndexID(number.Uint32(row[1])), Hash: number.Uint64(row[2])}
		rows = append(rows, wire.Posted{Writer: number.Uint64(row[0]), Entry: wire.Entry{Value: value, Date: wire.Date(number.Uint64(row[3]))}})
	}
	return rows, number.Uint64(result.Rows[0][0]), nil
}
