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

// whyFull is for operators, and for the clients whose writes are refused.
const whyFull = "writes are held back, since the change stream needs nearly all the WAL that max_slot_wal_keep_size keeps"

// Full says why a primary must begin no write, or is empty if it may.
func (c *Capture) Full() (why string) {
	if c.isFull() {
		return whyFull
	}
	return ""
}

// isFull has a new primary go by the slot that it had as a replica, until its first look.
func (c *Capture) isFull() bool {
	now, _ := c.Seat.Current()
	if now.Primary == nil {
		return false
	}
	if t := c.term.Load(); t != nil && t.duty.Primary == now.Primary && t.looked.Load() {
		return t.full.Load()
	}
	v, _ := c.board.read()
	return v.own.Restart != 0 && c.usageFrom(v.own.Restart, now.Status.Durable).full()
}

// usage is how much WAL the slot holds, and max_slot_wal_keep_size, or zero for no limit.
type usage struct {
	held, limit wal.LSN
	// part is the GID of the oldest transaction that has written, if that is prepared and the slot is crowded.
	part string
}

func (c *Capture) usageFrom(restart, end wal.LSN) usage {
	return usage{held: end - min(end, restart), limit: c.Postgres.SlotLimit()}
}

func (u usage) crowded() bool { return u.limit > 0 && u.held > u.limit/4*3 }
func (u usage) full() bool    { return u.limit > 0 && u.held > u.limit/8*7 }

const (
	usageSQL = `SELECT greatest(max(pg_current_wal_lsn() - restart_lsn), 0)
		FROM pg_replication_slots WHERE slot_name = '` + postgres.Slot + `' AND invalidation_reason IS NULL`
	longWriters = `FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND usename <> current_user AND xact_start < now() - interval '1 second'`
	// oldestSQL gives a backend or a part, and spares a part that may be about to finish.
	oldestSQL = `SELECT pid, NULL, age(backend_xid) ` + longWriters + `
		UNION ALL SELECT NULL, CASE WHEN prepared < now() - interval '1 second' THEN gid END, age(transaction) FROM pg_prepared_xacts
		ORDER BY 3 DESC LIMIT 1`
	// endWritersSQL includes the work that writes WAL with no transaction ID.
	endWritersSQL = `SELECT pg_terminate_backend(pid) FROM (SELECT pid ` + longWriters + `
		UNION SELECT pid FROM pg_stat_progress_vacuum UNION SELECT pid FROM pg_stat_progress_analyze
		UNION SELECT pid FROM pg_stat_progress_create_index) AS writers`
)

// enforceLimit bounds the WAL that the stream's slot holds (rule 15). A crowded slot has the oldest
// transaction that has written ended: no pause at the gate slows a single one, nor frees the WAL that it pins.
// That can fail, as it does for a part whose deciding shard is down. So a full slot stops all writes, whatever pins it.
func (t *term) enforceLimit(ctx context.Context) (u usage, _ error) {
	u.limit = t.Postgres.SlotLimit()
	row, err := t.session.row(ctx, usageSQL)
	if err == nil {
		_, err = fmt.Sscan(row[0], &u.held)
	}
	if err != nil {
		return u, err
	}
	v, _ := t.board.read()
	tip, _ := t.log.Tip()
	chosen := v.choose(tip.Through)
	// While a replica decodes, it is that one's slot that must not be lost.
	if restart := v.peers[chosen.peer].Restart; chosen.source == peerLog && restart != 0 {
		u.held = max(u.held, t.usageFrom(restart, t.durable()).held)
	}
	// The spare slot is never dropped either. It follows this one at a distance, so it gets a whole limit more.
	if spare := v.spare(); spare != 0 {
		u.held = max(u.held, t.usageFrom(spare+u.limit, t.durable()).held)
	}
	full := u.full() && chosen.source != lost
	if was := t.full.Swap(full); full && !was {
		t.Log.Warn(whyFull)
	}
	t.looked.Store(true)
	if u.crowded() {
		u.part, err = t.endOldest(ctx, u.limit)
	}
	if full && err == nil {
		_, err = t.session.row(ctx, endWritersSQL)
	}
	return u, err
}

// endOldest returns the transaction's GID if it is prepared. Only a router can end that, by its decision (rule 16).
func (t *term) endOldest(ctx context.Context, limit wal.LSN) (part string, _ error) {
	row, err := t.session.row(ctx, oldestSQL)
	if err != nil || row == nil {
		return "", err
	}
	if pid, _ := strconv.Atoi(row[0]); pid != 0 {
		return "", t.endTransaction(ctx, pid, limit)
	}
	if part = row[1]; part != "" && t.Disown != nil && t.Disown(part) {
		t.Log.Warn("asked routers to settle the oldest prepared transaction, since the change stream's slot holds nearly max_slot_wal_keep_size")
	}
	return part, nil
}

// endTransaction finds out how much WAL the transaction wrote from PostgreSQL's total, to
// which a backend adds its share only between transactions, or as it exits. Others may add theirs meanwhile.
// That of one which exits is not known, so if it had been writing for long, this transaction gets the benefit of the doubt.
func (t *term) endTransaction(ctx context.Context, pid int, limit wal.LSN) error {
	t.oversized.mu.Lock()
	defer t.oversized.mu.Unlock()
	others := fmt.Sprintf("FROM pg_stat_activity a, pg_stat_get_backend_wal(a.pid) w WHERE a.pid <> %d", pid)
	before, err := t.session.row(ctx, `SELECT (SELECT wal_bytes FROM pg_stat_wal), jsonb_object_agg(a.pid, w.wal_bytes),
		coalesce(array_agg(a.pid) FILTER (WHERE xact_start < now() - interval '1 second' AND w.wal_bytes IS NOT NULL
			AND (backend_xid IS NOT NULL OR a.pid IN (SELECT pid FROM pg_stat_progress_vacuum))), '{}') `+others)
	if err != nil {
		return err
	}
	ended, err := t.session.row(ctx, fmt.Sprintf("SELECT pg_terminate_backend(pid, 1000) FROM pg_stat_activity WHERE pid = %d AND backend_xid IS NOT NULL", pid))
	if err != nil || ended == nil {
		return err
	}
	t.Log.Warn("ended the oldest write transaction, since the change stream's slot holds nearly max_slot_wal_keep_size")
	after, err := t.session.row(ctx, fmt.Sprintf(`SELECT (SELECT wal_bytes FROM pg_stat_wal) - %s -
			coalesce(sum(w.wal_bytes - coalesce(('%s'::jsonb ->> a.pid::text)::numeric, 0)), 0) > %d
		AND array_agg(a.pid) FILTER (WHERE w.wal_bytes IS NOT NULL) @> '%s' %s`, before[0], before[1], uint64(limit/2), before[2], others))
	if err == nil && after[0] == "t" {
		t.oversized.pid = pid
	}
	return err
}
