package transfer

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/chans"
	"zoneproof/internal/wire"
)

// keysPerMillisecond is how many distinct keys a step can look through, in about a fifth of that much of its hold.
const keysPerMillisecond = 25

// buildInterval is about how long a build waits for readers.
const buildInterval = 500 * time.Millisecond

// indexHashes builds what a move's steps need to find rows quickly. They are right without it.
func indexHashes(ctx context.Context, node Store, conn *pgconn.PgConn, move *wire.Move) error {
	if err := dropIndexes(ctx, conn, "NOT valid"); err != nil {
		return err
	}
	if lacking, err := column(ctx, conn, "TABLE zoneproof.unindexed_tables LIMIT 1"); err != nil || lacking == nil {
		return err
	}
	tables, err := tablesToIndex(ctx, conn, move)
	for _, t := range tables {
		if err == nil {
			err = buildIndex(ctx, node, conn, &t)
		}
	}
	return err
}

// buildIndex doesn't wait for readers. A concurrent build's last act is to outlast the snapshots whose rows the finished index may lack.
// So this cancels that. The index's condition, which every row meets, keeps all but steps from it, and their snapshots are later.
func buildIndex(ctx context.Context, node Store, conn *pgconn.PgConn, t *table) error {
	var finished uint32
	var watching sync.WaitGroup
	building, stop := context.WithCancel(ctx)
	watch := fmt.Sprintf(`coalesce(max(index_relid::bigint) FILTER (WHERE pg_cancel_backend(pid)), 0) FROM pg_stat_progress_create_index
		WHERE pid = %d AND phase = 'waiting for old snapshots' AND current_locker_pid <> 0`, conn.PID())
	watching.Go(func() {
		for finished == 0 && chans.Sleep(building, buildInterval) {
			_ = readOwn(node, &finished, watch) // the next round makes up for an error
		}
	})
	_, err := column(ctx, conn, fmt.Sprintf("CREATE INDEX CONCURRENTLY zoneproof_moving_%d ON %s (zoneproof.moving_hash(%s)) WHERE %s", t.OID, t.Name, t.Key, onlyForSteps(t.Key)))
	stop()
	if watching.Wait(); err == nil || finished == 0 {
		return err
	}
	_, err = askOwn(node, fmt.Sprintf("UPDATE pg_index SET indisvalid = true WHERE indexrelid = %d AND indisready AND indislive", finished))
	return cmp.Or(err, conn.Exec(ctx, "SET default_transaction_read_only = off").Close()) // as the build's end would have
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
