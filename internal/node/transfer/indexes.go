package transfer

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/wire"
)

// keysPerMillisecond is how many distinct keys a step can look through, in about a fifth of that much of its hold.
const keysPerMillisecond = 25

// indexHashes builds what a move's steps need to find rows quickly. They are right without it.
func indexHashes(ctx context.Context, conn *pgconn.PgConn, move *wire.Move) error {
	if err := dropIndexes(ctx, conn, "NOT valid"); err != nil {
		return err
	}
	if lacking, err := column(ctx, conn, "TABLE zoneproof.unindexed_tables LIMIT 1"); err != nil || lacking == nil {
		return err
	}
	tables, err := tablesToIndex(ctx, conn, move)
	for _, t := range tables {
		if err == nil {
			_, err = column(ctx, conn, fmt.Sprintf("CREATE INDEX CONCURRENTLY zoneproof_moving_%d ON %s (zoneproof.moving_hash(%s))", t.OID, t.Name, t.Key))
		}
	}
	return err
}

// tablesToIndex spares a move of one hash those with few keys.
func tablesToIndex(ctx context.Context, conn *pgconn.PgConn, move *wire.Move) (tables []table, _ error) {
	s, err := begin(ctx, conn)
	if err != nil {
		return nil, err
	}
	room := move.MaxHold.Milliseconds() * keysPerMillisecond
	for _, t := range s.tables {
		if !t.Unindexed {
			continue
		}
		keys := room + 1
		if t.KeySorted && move.Hashes.First == move.Hashes.Last {
			sql := fmt.Sprintf("SELECT NULL::tid, NULL::xid, count(*)::text, ''::bytea FROM (%s LIMIT %d)", t.keys(), keys)
			if err := s.run(ctx, &t, sql, nil, func(r row) error {
				keys = integer(string(r.line))
				return nil
			}); err != nil {
				return nil, err
			}
		}
		if keys > room {
			tables = append(tables, t)
		} else {
			room -= keys
		}
	}
	return tables, conn.Exec(ctx, "ROLLBACK").Close()
}

// dropIndexes, like a build, waits for the tables' open transactions and holds up none.
func dropIndexes(ctx context.Context, conn *pgconn.PgConn, condition string) error {
	if _, err := column(ctx, conn, "SET lock_timeout = 0"); err != nil {
		return err
	}
	names, err := column(ctx, conn, "SELECT name FROM zoneproof.moving_indexes WHERE "+condition)
	for _, name := range names {
		if err == nil {
			_, err = column(ctx, conn, "DROP INDEX CONCURRENTLY IF EXISTS "+name)
		}
	}
	return err
}
