package schema

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/wire"
)

const (
	undefinedObject = "42704"
	refused         = "0A000"
	objectBusy      = "55000"
	busyRetry       = 2 * time.Millisecond
)

// Decide records a decision unless its GID has one, and says whether the one
// recorded is to commit. Act on that only after the gate (rule 16).
//
// Ended says that this shard's own part is not prepared. A decision may then have
// been dropped already, so no new one can be to commit.
func Decide(ctx context.Context, conn *pgconn.PgConn, d wire.Decision) (commit, ended bool, err error) {
	// DO NOTHING would return no row to the loser of a race. RETURNING looks at the part
	// while the new row keeps every other decision waiting.
	row, err := queryRow(ctx, conn, `
		INSERT INTO zoneproof.decisions AS d (gid, commit) VALUES ($1, $2)
		ON CONFLICT (gid) DO UPDATE SET commit = d.commit
		RETURNING commit, CASE
			WHEN EXISTS (SELECT FROM pg_catalog.pg_prepared_xacts WHERE gid OPERATOR(pg_catalog.=) d.gid) THEN false
			WHEN old.gid IS NULL AND commit THEN zoneproof.refuse('the part has ended', '')
			ELSE true END`,
		d.GID, strconv.FormatBool(d.Commit))
	switch {
	case pgsql.State(err) == refused:
		return false, true, nil
	case err != nil:
		return false, false, fmt.Errorf("decide %q: %w", d.GID, err)
	}
	return string(row[0]) == "t", string(row[1]) == "t", nil
}

// Sweep drops the old decisions to abort that predate every running or prepared
// transaction. This shard's part is over then, so Decide would refuse to commit. It
// returns some of the old decisions to commit, which must stay until all parts have.
func Sweep(ctx context.Context, conn *pgconn.PgConn, age time.Duration) (leftovers []string, err error) {
	rows, err := query(ctx, conn, `
		WITH old AS (SELECT gid, commit FROM zoneproof.decisions
			WHERE pg_catalog.now() OPERATOR(pg_catalog.-) decided OPERATOR(pg_catalog.>) $1::pg_catalog.interval),
		dropped AS (DELETE FROM zoneproof.decisions d USING old WHERE d.gid OPERATOR(pg_catalog.=) old.gid AND NOT d.commit
			AND pg_catalog.age(d.xmin) OPERATOR(pg_catalog.>) pg_catalog.age(pg_catalog.xid(pg_catalog.pg_snapshot_xmin(pg_catalog.pg_current_snapshot()))))
		SELECT gid FROM old WHERE commit ORDER BY gid LIMIT 64`, strconv.FormatInt(age.Milliseconds(), 10)+" ms")
	if err != nil {
		return nil, fmt.Errorf("sweep old decisions: %w", err)
	}
	for _, row := range rows {
		leftovers = append(leftovers, string(row[0]))
	}
	return leftovers, nil
}

// Forget drops a decision, if there is one.
func Forget(ctx context.Context, conn *pgconn.PgConn, gid string) error {
	if _, err := query(ctx, conn, "DELETE FROM zoneproof.decisions WHERE gid OPERATOR(pg_catalog.=) $1", gid); err != nil {
		return fmt.Errorf("forget %q: %w", gid, err)
	}
	return nil
}

// Finish commits or rolls back a prepared transaction. One that doesn't exist
// counts as finished. It waits for one that another backend is working on.
func Finish(ctx context.Context, conn *pgconn.PgConn, d wire.Decision) error {
	gid, err := conn.EscapeString(d.GID)
	if err != nil {
		return fmt.Errorf("finish %q: %w", d.GID, err)
	}
	sql := "ROLLBACK PREPARED '" + gid + "'"
	if d.Commit {
		sql = "COMMIT PREPARED '" + gid + "'"
	}
	for {
		_, err := query(ctx, conn, sql)
		switch code := pgsql.State(err); {
		case err == nil || code == undefinedObject:
			return nil
		case code != objectBusy:
			return fmt.Errorf("finish %q: %w", d.GID, err)
		}
		select {
		case <-time.After(busyRetry):
		case <-ctx.Done():
			return fmt.Errorf("finish %q: %w", d.GID, ctx.Err())
		}
	}
}

// ListPrepared lists the GIDs of the prepared transactions, oldest first.
func ListPrepared(ctx context.Context, conn *pgconn.PgConn) (gids []string, err error) {
	rows, err := query(ctx, conn, "SELECT gid FROM pg_catalog.pg_prepared_xacts ORDER BY prepared")
	if err != nil {
		return nil, fmt.Errorf("list prepared transactions: %w", err)
	}
	for _, row := range rows {
		gids = append(gids, string(row[0]))
	}
	return gids, nil
}
