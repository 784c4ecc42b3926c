package schema

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/wal"
)

// EntriesDoubt is a mark like that of MarkEntriesLost, which an absent seat may yet show to be needless.
// Its shard is firstDoubt less that seat, and its date is the epoch.
type EntriesDoubt struct {
	Absent int
	// Ended is the epoch in which the winner's log ended when a vouch elected it.
	Ended wal.Epoch
}

const firstDoubt = -2

// Begin keeps an earlier doubt about the same seat, which is the harder to end.
func (d EntriesDoubt) Begin(ctx context.Context, conn *pgconn.PgConn) error {
	return markEntries(ctx, conn, firstDoubt-d.Absent, int64(d.Ended))
}

// End has the marked indexes answer lookups again, or else marks them for good.
func (d EntriesDoubt) End(ctx context.Context, conn *pgconn.PgConn, whole bool) error {
	_, err := query(ctx, conn, `WITH ended AS (DELETE FROM zoneproof.entries WHERE shard = $1 AND date = $2 RETURNING index)
		INSERT INTO zoneproof.entries SELECT index, '', -1, 0 FROM ended WHERE NOT $3 ON CONFLICT DO NOTHING`,
		fmt.Sprint(firstDoubt-d.Absent), fmt.Sprint(int64(d.Ended)), fmt.Sprint(whole))
	return err
}

// EntriesDoubts lists those that have not ended.
func EntriesDoubts(ctx context.Context, conn *pgconn.PgConn) ([]EntriesDoubt, error) {
	rows, err := query(ctx, conn, "SELECT DISTINCT $1 - shard, date FROM zoneproof.entries WHERE shard <= $1", fmt.Sprint(firstDoubt))
	doubts := make([]EntriesDoubt, len(rows))
	for i, row := range rows {
		if _, err := fmt.Sscan(string(row[0])+" "+string(row[1]), &doubts[i].Absent, &doubts[i].Ended); err != nil {
			return nil, err
		}
	}
	return doubts, err
}

// HasMarkedIndex reports whether some global index has either kind of mark.
func HasMarkedIndex(ctx context.Context, conn *pgconn.PgConn) (bool, error) {
	rows, err := query(ctx, conn, `SELECT FROM zoneproof.global_indexes
		WHERE relid IS NOT NULL AND EXISTS (SELECT FROM zoneproof.entries WHERE index = id AND hash = '' OFFSET 0) LIMIT 1`)
	return len(rows) > 0, err
}
