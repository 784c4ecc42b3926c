package capture

import (
	"context"
	"fmt"
	"strconv"
	"sync"

	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

// oversized has the backend that was last ended for what its own transaction wrote.
type oversized struct {
	// mu is held from before a backend is ended until the reason is known.
	mu  sync.Mutex
	pid int
}

// Oversized reports whether a backend was ended for a transaction that would be ended again.
// Others that the limit ends were only the oldest, and may succeed another time.
func (c *Capture) Oversized(pid int) bool {
	c.oversized.mu.Lock()
	defer c.oversized.mu.Unlock()
	if pid != c.oversized.pid {
		return false
	}
	c.oversized.pid = 0
	return true
}

// enforceLimit returns how much WAL the slot holds, and max_slot_wal_keep_size, or
// zero for no limit. At three quarters of that it ends the oldest transaction that
// has written: no pause at the gate slows a single one, nor frees the WAL that it pins.
func (t *term) enforceLimit(ctx context.Context) (held, limit wal.LSN, _ error) {
	row, err := t.session.row(ctx, `SELECT held, greatest(most, 0), CASE WHEN most > 0 AND held > most * 0.75 THEN (
			SELECT pid FROM pg_stat_activity
			WHERE backend_xid IS NOT NULL AND usename <> current_user AND xact_start < now() - interval '1 second'
			ORDER BY age(backend_xid) DESC LIMIT 1) END
		FROM pg_size_bytes(current_setting('max_slot_wal_keep_size')) AS most, (
			SELECT greatest(max(pg_current_wal_lsn() - restart_lsn), 0) AS held
			FROM pg_replication_slots WHERE slot_name = '`+postgres.Slot+`') AS slot`)
	if err != nil {
		return 0, 0, err
	}
	if _, err = fmt.Sscan(row[0]+" "+row[1], &held, &limit); err != nil {
		return 0, 0, err
	}
	if pid, _ := strconv.Atoi(row[2]); pid != 0 { // it is NULL if none is to be ended
		err = t.endTransaction(ctx, pid, limit)
	}
	return held, limit, err
}

// endTransaction finds out how much WAL the transaction wrote from PostgreSQL's total, to
// which a backend adds its share only between transactions, or as it exits.
func (t *term) endTransaction(ctx context.Context, pid int, limit wal.LSN) error {
	t.oversized.mu.Lock()
	defer t.oversized.mu.Unlock()
	before, err := t.session.row(ctx, fmt.Sprintf(`SELECT wal_bytes, pg_terminate_backend(pid, 1000)
		FROM pg_stat_wal, pg_stat_activity WHERE pid = %d AND backend_xid IS NOT NULL`, pid))
	if err != nil || before == nil {
		return err
	}
	t.Log.Warn("ended the oldest write transaction, since the change stream's slot holds nearly max_slot_wal_keep_size")
	after, err := t.session.row(ctx, fmt.Sprintf("SELECT wal_bytes - %s > %d FROM pg_stat_wal", before[0], uint64(limit/2)))
	if err == nil && after[0] == "t" {
		t.oversized.pid = pid
	}
	return err
}
