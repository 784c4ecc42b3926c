package postgres

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// A standby loses its logical slot when the primary prunes old rows of the catalogs
// that the slot still needs. PostgreSQL's cure is hot_standby_feedback, which would
// also keep every old version of a hot row, and which a new primary hears too late.
// So each seat keeps a physical slot, which holds no WAL and only the horizon of
// the catalogs that all three need. It takes effect with the seat's promotion.
const horizonSlot = "zoneproof_horizon"

// XID is a transaction's id, with its count of wraparounds.
type XID uint64

// Widen returns the XID nearest to x that ends in the given 32 bits.
func (x XID) Widen(short uint32) XID { return x + XID(int32(short-uint32(x))) }

// HorizonPatience is how many transactions behind a slot is still protected while
// its seat cannot be asked.
const HorizonPatience XID = 2 << 20

// LowerHorizon keeps at least the catalogs' rows that a transaction could see.
func (i *Instance) LowerHorizon(ctx context.Context, oldest XID) error {
	return i.moveHorizon(ctx, func(held, _ XID) XID { return min(oldest, held) })
}

// SetHorizon also lets older rows go.
func (i *Instance) SetHorizon(ctx context.Context, oldest XID) error {
	return i.moveHorizon(ctx, func(_, _ XID) XID { return oldest })
}

// A session remembers the latest horizon that it has seen, and would prune by it.
const endSessionsSQL = `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
	WHERE backend_type IN ('client backend', 'walsender') AND pid <> pg_backend_pid()`

// ensureHorizon guesses one for a standby that has none, as after a rebuild. Its
// first session as a primary might otherwise cost both its peers their slots. No
// promotion fails for the want of it.
func (s *Server) ensureHorizon(ctx context.Context) {
	if !s.accepting() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	row, err := s.monitor.row(ctx, "SELECT count(catalog_xmin) FROM pg_get_replication_slots() WHERE slot_name = '"+horizonSlot+"'")
	if err == nil && string(row[0]) == "0" {
		const firstXID = 3
		err = s.instance.moveHorizon(ctx, func(_, next XID) XID { return max(next, HorizonPatience+firstXID) - HorizonPatience })
		err = errors.Join(err, execute(ctx, s.instance.Dial, Database, endSessionsSQL))
	}
	if err != nil {
		s.instance.ws.log.Warn("cannot protect the other seats' slots", "err", err)
	}
}

// moveHorizon plays a standby for a moment, since no function sets a slot's horizon.
// With none held, choose is given the next transaction for both.
func (i *Instance) moveHorizon(ctx context.Context, choose func(held, next XID) XID) error {
	conn, err := i.Connect(ctx, Superuser, map[string]string{"replication": "database"})
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	const ofSlot = " FROM pg_replication_slots WHERE slot_name = '" + horizonSlot + "'"
	results, err := conn.Exec(ctx, `SELECT concat_ws(' ', next, coalesce((SELECT catalog_xmin`+ofSlot+`), next::xid),
			CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END)
		FROM pg_snapshot_xmax(pg_current_snapshot()) AS next;
		SELECT pg_create_physical_replication_slot('`+horizonSlot+`') WHERE NOT EXISTS (SELECT`+ofSlot+`)`).ReadAll()
	if err != nil {
		return err
	}
	var (
		next XID
		held uint32
		end  string
	)
	if _, err := fmt.Sscan(string(results[0].Rows[0][0]), &next, &held, &end); err != nil {
		return err
	}
	horizon := min(choose(next.Widen(held), next), next) // PostgreSQL ignores one that it has not reached
	conn.Frontend().Send(&pgproto3.Query{String: fmt.Sprintf("START_REPLICATION SLOT %s PHYSICAL %s", horizonSlot, end)})
	if horizon < next.Widen(held) {
		// Feedback moves a horizon only forward, unless it has been cleared. For that
		// instant the one for all tables stands in for it.
		conn.Frontend().Send(feedback(horizon, 0))
	}
	conn.Frontend().Send(feedback(0, horizon))
	conn.Frontend().Send(&pgproto3.CopyDone{})
	return errors.Join(conn.Frontend().Flush(), awaitReady(ctx, conn))
}

func feedback(tables, catalogs XID) *pgproto3.CopyData {
	data := binary.BigEndian.AppendUint64([]byte{'h'}, 0) // a clock
	for _, x := range []XID{tables, catalogs} {
		data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(data, uint32(x)), uint32(x>>32))
	}
	return &pgproto3.CopyData{Data: data}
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
