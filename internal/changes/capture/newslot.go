package capture

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"

	"zoneproof/internal/changes/decode"
	"zoneproof/internal/chans"
	"zoneproof/internal/disk"
	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

// dropSlot and replaceSlot need slotUse.
func (t *term) dropSlot(ctx context.Context) error {
	_, err := t.session.row(ctx, "SELECT pg_terminate_backend(active_pid, 1000), pg_drop_replication_slot(slot_name) "+
		"FROM pg_replication_slots WHERE slot_name = '"+postgres.Slot+"'")
	return err
}

// replaceSlot waits for the open write transactions.
func (t *term) replaceSlot(ctx context.Context) error {
	// A new slot starts out holding all that the horizon does, and a standby's is lost
	// if the primary prunes any of that.
	if err := errors.Join(t.dropSlot(ctx), t.raiseHorizon(ctx)); err != nil {
		return err
	}
	if err := t.Postgres.Data.WriteFile(postgres.UnripeFile, nil); err != nil {
		return err
	}
	if err := decode.CreateSlot(ctx, t.Postgres.Connect); err != nil {
		return err
	}
	if err := t.ripen(ctx); err != nil {
		return err
	}
	flag := t.Postgres.Data.Path(postgres.UnripeFile)
	return errors.Join(os.Remove(flag), disk.SyncDir(filepath.Dir(flag)))
}

func (t *term) isUnripe() bool {
	_, err := os.Stat(t.Postgres.Data.Path(postgres.UnripeFile))
	return err == nil
}

// ripen moves a new slot past the transactions that were open when it was made. PostgreSQL would
// decode those by catalogs that lack what committed during the first of its two waits.
func (t *term) ripen(ctx context.Context) error {
	next, err := t.session.row(ctx, "SELECT x::text::bigint + age(x::xid) FROM pg_snapshot_xmax(pg_current_snapshot()) AS x")
	if err != nil {
		return err
	}
	allEnded := func() bool {
		row, _ := t.session.row(ctx, "SELECT 1 WHERE pg_snapshot_xmin(pg_current_snapshot()) >= '"+next[0]+"'") // replay may cancel it
		return row != nil
	}
	for pause := firstRetry; !allEnded(); pause = min(2*pause, relaxedPace) {
		if !chans.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
	// A standby shows a commit just before it counts that as replayed. 48 bytes reach into the next record, past any page's header.
	row, err := t.session.row(ctx, `SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() + 48
		ELSE pg_logical_emit_message(false, 'zoneproof.slot', '', true) END`)
	if err != nil {
		return err
	}
	end, err := wal.ParseLSN(row[0])
	if err != nil {
		return err
	}
	return decode.AdvanceSlot(ctx, t.Postgres.Connect, end)
}

// remakeSlot also tells the number of the last definition before the new slot.
func (t *term) remakeSlot(ctx context.Context) (slot, uint64, error) {
	// The lock waits for DDL whose commit is in the WAL, and not yet visible.
	const lastSQL = "LOCK zoneproof.ddl IN SHARE MODE; SELECT coalesce(max(number), 0) FROM zoneproof.definitions"
	before, err := t.session.row(ctx, lastSQL)
	if err == nil {
		err = t.replaceSlot(ctx)
	}
	if err != nil {
		return slot{}, 0, err
	}
	after, err := t.session.row(ctx, lastSQL)
	if err != nil || after[0] != before[0] {
		return slot{}, 0, errors.Join(errors.New("the tables changed while the slot was made"), err)
	}
	number, err := strconv.ParseUint(after[0], 10, 64)
	s, inspectErr := t.inspect(ctx)
	return s, number, errors.Join(err, inspectErr)
}
