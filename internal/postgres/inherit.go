package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/chans"
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/verify"
	"zoneproof/internal/wal"
)

// Neither the copier nor pg_rewind brings a slot along, and a new one cannot
// decode the past. Three quick rebuilds would leave no seat able to continue the
// change log (rule 15), so a rebuilt copy takes over the primary's slots.
//
// A slot's state file is what the primary itself would restart from after a crash.
// It is valid in the copy too, if that has what the slot held when the file was
// read: catalog rows, the files in pg_logical, and WAL. A temporary twin of the slot
// holds those on the primary until the copy is complete.
const pinSQL = `SELECT pg_copy_logical_replication_slot(slot_name, ` + twinName + `, true)
		FROM pg_replication_slots
		WHERE slot_name = '` + Slot + `' AND invalidation_reason IS NULL AND confirmed_flush_lsn IS NOT NULL
			AND pg_stat_file('` + UnripeFile + `', true) IS NULL;
	SELECT restart_lsn || ' ' || catalog_xmin || ' ' || ` + currentEpochSQL + ofTwin

// UnripeFile lies in the data directory while the node is making Slot, which takes longer than PostgreSQL thinks.
const UnripeFile = "global/pgsql_tmp.unripe"

const currentEpochSQL = "(SELECT ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int)"

const (
	twinName = "'zoneproof_twin_' || pg_backend_pid()"
	ofTwin   = " FROM pg_replication_slots WHERE slot_name = " + twinName
)

var errNoSlot = errors.New("the primary has no usable slot")

// inheritance is what a rebuild takes from the primary besides its data.
type inheritance struct {
	conn *pgconn.PgConn
	// restart and xmin are what the twin holds, and epoch is the primary's.
	restart wal.LSN
	xmin    uint32
	epoch   wal.Epoch
	// states are the slots' files, by name.
	states map[string][]byte
}

// withSlots calls fill, which makes the folder a copy of the primary's data, and adds the
// primary's slots. If the primary is in reach and has none to give, the copy does without.
func (r rebuild) withSlots(ctx context.Context, fill func() error) error {
	conn, err := connect(ctx, r.source, Database, Superuser, nil)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	h := &inheritance{conn: conn, states: map[string][]byte{}}
	unavailable := h.pin(ctx)
	if unavailable != nil && conn.IsClosed() {
		return unavailable
	}
	own := heldForArchive(r.ws)
	if err := fill(); err != nil {
		return err
	}
	if unavailable == nil {
		unavailable = r.fetchWAL(ctx, h)
	}
	if err := r.inheritArchiveHold(ctx, own); err != nil {
		r.ws.Log().Warn("this copy may lack WAL that the backups still need", "why", err)
	}
	// The twin ends with its session, or by DropSurplusSlots.
	held, err := conn.Exec(ctx, "SELECT"+ofTwin+" AND invalidation_reason IS NULL").ReadAll()
	// That ends the session too, which is no reason to copy again.
	if err != nil && execute(ctx, r.source, Database, "SELECT") != nil {
		return err
	}
	if unavailable == nil && (err != nil || len(held[0].Rows) == 0) {
		unavailable = errors.New("the primary wrote more than max_slot_wal_keep_size meanwhile")
	}
	if unavailable != nil {
		r.ws.Log().Info("this copy will have to make its own slot", "why", unavailable)
		return nil
	}
	return r.writeSlots(h.states)
}

func (h *inheritance) pin(ctx context.Context) error {
	results, err := h.conn.Exec(ctx, pinSQL).ReadAll()
	if err != nil {
		return err
	}
	if len(results[1].Rows) == 0 {
		return errNoSlot
	}
	var restart string
	if _, err := fmt.Sscan(string(results[1].Rows[0][0]), &restart, &h.xmin, &h.epoch); err != nil {
		return err
	}
	if h.restart, err = wal.ParseLSN(restart); err != nil {
		return err
	}
	if h.states[datadir.HorizonSlot], err = verify.FetchFile(ctx, h.conn, datadir.SlotPath(datadir.HorizonSlot)); err != nil {
		return err
	}
	// PostgreSQL moves a slot in memory, where the twin came from, just before it does on disk.
	const attempts, pause = 200, 10 * time.Millisecond
	for range attempts {
		if h.states[Slot], err = verify.FetchFile(ctx, h.conn, datadir.SlotPath(Slot)); err != nil || h.covers(h.states[Slot]) {
			return err
		}
		chans.Sleep(ctx, pause)
	}
	return errNoSlot
}

// covers reports whether the twin holds all that a state file needs.
func (h *inheritance) covers(state datadir.SlotState) bool {
	xmin, restart, ok := state.Holds()
	return ok && int32(xmin-h.xmin) >= 0 && restart >= h.restart
}

// fetchWAL extends the copy's WAL back to where the slot restarts.
func (r rebuild) fetchWAL(ctx context.Context, h *inheritance) error {
	newest, err := r.data().BackupCheckpoint()
	if err != nil {
		return err
	}
	return h.eachMissing(wal.Dir(r.data().WALDir()), newest, func(name string) error { return r.fetchSegment(ctx, h.conn, name) })
}

// eachMissing names the segments that a log lacks between the slot's restart and a place
// that it holds. It goes from the newest to the oldest, so that a failure leaves no gap.
func (h *inheritance) eachMissing(log wal.Dir, newest wal.LSN, fetch func(name string) error) error {
	history, err := log.History(h.epoch)
	for last := newest | (wal.SegmentBytes - 1); err == nil && last >= h.restart && last >= wal.SegmentBytes; last -= wal.SegmentBytes {
		name := wal.SegmentName(history.EpochAt(last, h.epoch), last)
		if _, absent := os.Lstat(filepath.Join(string(log), name)); errors.Is(absent, fs.ErrNotExist) {
			err = fetch(name)
		}
	}
	return err
}

func readSegment(ctx context.Context, conn *pgconn.PgConn, path string) ([]byte, error) {
	segment, err := verify.FetchFile(ctx, conn, path)
	if err == nil && len(segment) != wal.SegmentBytes {
		err = fmt.Errorf("the primary lacks %s", path)
	}
	return segment, err
}

func (r rebuild) fetchSegment(ctx context.Context, conn *pgconn.PgConn, name string) error {
	path := filepath.Join("pg_wal", name)
	segment, err := readSegment(ctx, conn, path)
	if err != nil {
		return err
	}
	if err := r.ws.WriteFile(filepath.Join(r.dir, path), string(segment)); err != nil {
		return errors.Join(err, r.ws.Remove(filepath.Join(r.dir, path)))
	}
	return nil
}

func (r rebuild) writeSlots(states map[string][]byte) error {
	for slot, state := range states {
		if state == nil {
			continue
		}
		if err := r.data().WriteSlot(slot, state); err != nil {
			return err
		}
	}
	return nil
}
