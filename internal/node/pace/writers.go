package pace

import (
	"cmp"
	"context"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/wal"
)

// prepare comes before the rest of this file. On a cluster of several shards, to plan the first of these takes
// many times as long as to run it, since its function is wrapped.
func prepare(ctx context.Context, conn *pgconn.PgConn) error {
	for name, sql := range map[string]string{
		"end":        "SELECT pg_current_wal_insert_lsn()",
		"little":     "SELECT pg_logical_emit_message(false, 'zoneproof.barrier', '')",
		"statements": statementsSQL,
	} {
		if _, err := conn.Prepare(ctx, name, sql, nil); err != nil {
			return err
		}
	}
	return nil
}

// findEnd counts the WAL that is still in PostgreSQL's buffers too.
func findEnd(ctx context.Context, conn *pgconn.PgConn) (wal.LSN, error) {
	return askLSN(ctx, conn, "end")
}

// writeLittle gives up if a parked backend holds it up, by a spinlock.
func writeLittle(ctx context.Context, conn *pgconn.PgConn) (wal.LSN, error) {
	ctx, cancel := context.WithTimeout(ctx, calm)
	defer cancel()
	return askLSN(ctx, conn, "little")
}

func askLSN(ctx context.Context, conn *pgconn.PgConn, name string) (wal.LSN, error) {
	result := conn.ExecPrepared(ctx, name, nil, nil, nil).Read()
	if result.Err != nil {
		return 0, result.Err
	}
	return wal.ParseLSN(string(result.Rows[0][0]))
}

// statementsSQL goes by time, since PostgreSQL counts a backend's WAL only once its transaction has ended.
// Quick statements need no pacing: each one's commit waits for the gate. Vacuums and concurrent builds of indexes have no transaction ID.
const statementsSQL = `SELECT pid, query_start, writes, query_start < clock_timestamp() - interval '1 s'
	FROM (SELECT *, backend_xid IS NOT NULL OR coalesce(leader_pid, pid) IN (
		SELECT pid FROM pg_stat_get_progress_info('VACUUM') UNION ALL SELECT pid FROM pg_stat_get_progress_info('CREATE INDEX')) AS writes
		FROM pg_stat_get_activity(NULL)) AS backends
	WHERE state = 'active' AND query_start < clock_timestamp() - interval '15 ms' AND wait_event_type IS DISTINCT FROM 'Lock'
	AND (writes OR usesysid <> current_user::regrole AND query_start < clock_timestamp() - interval '100 ms')`

// statement is one run of one.
type statement struct {
	pid   int
	began string
}

// suspects are the backends that may be writing much WAL.
type suspects struct {
	at time.Time
	// Readers log each page whose hints they set, which just after a load is all that they read.
	writers, readers []int
	// lasting has the statements that have run for a second, and where the WAL ended when each was first found so.
	lasting map[statement]wal.LSN
	// bulk are the backends of those that have gone on while a window of WAL was written. A checkout that waited is not.
	bulk []int
}

// next searches again, now that the WAL has reached end.
func (s suspects) next(ctx context.Context, conn *pgconn.PgConn, end wal.LSN) (suspects, error) {
	found := suspects{at: time.Now(), lasting: map[statement]wal.LSN{}}
	result := conn.ExecPrepared(ctx, "statements", nil, nil, nil).Read()
	for _, row := range result.Rows {
		pid, err := strconv.Atoi(string(row[0]))
		if err != nil {
			return suspects{}, err
		}
		if string(row[2]) != "t" {
			found.readers = append(found.readers, pid)
			continue
		}
		found.writers = append(found.writers, pid)
		if run := (statement{pid, string(row[1])}); string(row[3]) == "t" {
			found.lasting[run] = cmp.Or(s.lasting[run], end)
			if end >= found.lasting[run]+narrowestBytes {
				found.bulk = append(found.bulk, pid)
			}
		}
	}
	return found, result.Err
}
