package schema

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/wire"
)

const (
	undefinedObject = "42704"
	objectBusy      = "55000"
	busyRetry       = 2 * time.Millisecond
)

// Decide records a decision unless its GID has one, and says whether the one
// recorded is to commit. Act on that only after the gate (rule 16).
func Decide(ctx context.Context, conn *pgconn.PgConn, d wire.Decision) (commit bool, err error) {
	// DO NOTHING would return no row to the loser of a race.
	row, err := queryRow(ctx, conn, `
		INSERT INTO zoneproof.decisions AS d (gid, commit) VALUES ($1, $2)
		ON CONFLICT (gid) DO UPDATE SET commit = d.commit RETURNING commit`,
		d.GID, strconv.FormatBool(d.Commit))
	if err != nil {
		return false, fmt.Errorf("decide %q: %w", d.GID, err)
	}
	return strconv.ParseBool(string(row[0]))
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
		switch code := sqlState(err); {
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

func sqlState(err error) string {
	if pgErr, ok := errors.AsType[*pgconn.PgError](err); ok {
		return pgErr.Code
	}
	return ""
}

// Pending is a prepared transaction.
type Pending struct {
	GID string
	// Age is by the wall clock, which after a failover is another machine's. It
	// may say when to look into a transaction, never what became of it.
	Age time.Duration
}

// ListPrepared lists the prepared transactions, oldest first.
func ListPrepared(ctx context.Context, conn *pgconn.PgConn) ([]Pending, error) {
	rows, err := query(ctx, conn, `
		SELECT gid, EXTRACT(epoch FROM pg_catalog.now() OPERATOR(pg_catalog.-) prepared)
		FROM pg_catalog.pg_prepared_xacts ORDER BY prepared`)
	if err != nil {
		return nil, fmt.Errorf("list prepared transactions: %w", err)
	}
	pending := make([]Pending, len(rows))
	for i, row := range rows {
		age, err := time.ParseDuration(string(row[1]) + "s")
		if err != nil {
			return nil, fmt.Errorf("list prepared transactions: %w", err)
		}
		pending[i] = Pending{GID: string(row[0]), Age: age}
	}
	return pending, nil
}
