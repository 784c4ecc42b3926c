package postgres

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/wal"
)

// Hold keeps a primary from removing WAL that a seat will ask for. It is a temporary
// slot, so it ends with its session, or by DropSurplusSlots.
type Hold struct{ conn *pgconn.PgConn }

const holdName = "'zoneproof_hold_' || pg_backend_pid()"

// HoldWAL holds all WAL from the primary's last checkpoint on. The hold lapses
// after half a minute with no Advance, in case this seat has gone silent.
func HoldWAL(ctx context.Context, source Source) (*Hold, error) {
	conn, err := connect(ctx, source, Database, Superuser, map[string]string{"idle_session_timeout": "30s"})
	if err != nil {
		return nil, err
	}
	h := &Hold{conn}
	if err := conn.Exec(ctx, "SELECT pg_create_physical_replication_slot("+holdName+", true, true)").Close(); err != nil {
		h.Release()
		return nil, err
	}
	return h, nil
}

// Advance lets go of what a log that has reached an LSN no longer needs.
func (h *Hold) Advance(ctx context.Context, reached wal.LSN) error {
	needed := max(reached, wal.SegmentBytes) - wal.SegmentBytes // a stream starts at the start of a segment
	return h.conn.Exec(ctx, fmt.Sprintf(`SELECT pg_replication_slot_advance(slot_name, '%s') FROM pg_replication_slots
		WHERE slot_name = %s AND restart_lsn < '%[1]s'`, needed, holdName)).Close()
}

// Release ends the hold.
func (h *Hold) Release() { _ = h.conn.Conn().Close() }

// Copied is a position that the WAL of the Copy at work has passed, or zero. It may
// be called at any time.
func (i *Instance) Copied() wal.Position {
	end, err := wal.Dir(i.ws.Path(buildingDir, "pg_wal")).End()
	if err != nil {
		return wal.Position{}
	}
	return end
}
