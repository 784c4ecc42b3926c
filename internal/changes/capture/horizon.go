package capture

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/postgres"
)

// A standby loses its logical slot when the primary prunes old rows of the catalogs
// that the slot still needs. PostgreSQL's cure is hot_standby_feedback, which would
// also keep every old version of a hot row, and which a new primary hears too late.
// So each seat keeps a physical slot, which holds no WAL and only the horizon of
// the catalogs that all three need. It takes effect with the seat's promotion.
const horizonSlot = "zoneproof_horizon"

const (
	// horizonPatience is how many transactions an absent seat's slot may fall behind.
	horizonPatience = 2 << 20
	raiseEvery      = 15 * time.Second
)

// xid is a transaction's id, with its count of wraparounds.
type xid uint64

// horizon is the oldest transaction whose view of the catalogs a slot needs, or zero.
func (v view) horizon() (oldest xid) {
	newest := max(v.own.Xmin, v.peers[0].Xmin, v.peers[1].Xmin)
	for _, s := range []state{v.own, v.peers[0], v.peers[1]} {
		if s.Xmin != 0 && (s.Epoch != 0 || s.Xmin+horizonPatience > newest) && (oldest == 0 || s.Xmin < oldest) {
			oldest = s.Xmin
		}
	}
	return oldest
}

// keepHorizon lowers the horizon at once, and raises it at leisure.
func (t *term) keepHorizon(ctx context.Context) error {
	var held xid
	var since time.Time
	for {
		v, changed := t.board.read()
		if wanted := v.horizon(); wanted != 0 && (held == 0 || wanted < held || wanted > held && time.Since(since) > raiseEvery) {
			if err := t.holdHorizon(ctx, wanted); err != nil {
				return err
			}
			held, since = wanted, time.Now()
		}
		if !await(ctx, changed) {
			return nil
		}
	}
}

// holdHorizon plays a standby for a moment, since no function sets a slot's horizon.
func (t *term) holdHorizon(ctx context.Context, horizon xid) error {
	conn, err := t.Connect(ctx, postgres.Superuser, map[string]string{"replication": "database"})
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	results, err := conn.Exec(ctx, `SELECT pg_snapshot_xmax(pg_current_snapshot()),
			CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END;
		SELECT pg_create_physical_replication_slot('`+horizonSlot+`')
		WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '`+horizonSlot+`')`).ReadAll()
	if err != nil {
		return err
	}
	now := results[0].Rows[0]
	next, err := strconv.ParseUint(string(now[0]), 10, 64)
	if err != nil {
		return err
	}
	horizon = min(horizon, xid(next)) // PostgreSQL ignores one that it has not reached
	const clockAndXmin = 16
	feedback := append([]byte{'h'}, make([]byte, clockAndXmin)...)
	feedback = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(feedback, uint32(horizon)), uint32(horizon>>32))
	conn.Frontend().Send(&pgproto3.Query{String: fmt.Sprintf("START_REPLICATION SLOT %s PHYSICAL %s", horizonSlot, now[1])})
	conn.Frontend().Send(&pgproto3.CopyData{Data: feedback})
	conn.Frontend().Send(&pgproto3.CopyDone{})
	return errors.Join(conn.Frontend().Flush(), awaitReady(ctx, conn))
}

func awaitReady(ctx context.Context, conn *pgconn.PgConn) error {
	for {
		message, err := conn.ReceiveMessage(ctx)
		if err != nil {
			return err
		}
		switch message := message.(type) {
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			return nil
		}
	}
}
