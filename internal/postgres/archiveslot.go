package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/workspace"
	"zoneproof/internal/wal"
)

// archiveSlot keeps the WAL that is not yet in the backups. Unlike a Hold, it outlasts a run of PostgreSQL, and
// each seat has its own, so it outlasts a failover. Like one, it ends by DropSurplusSlots.
const archiveSlot = "zoneproof_archive"

// RoomForArchive fails if a hold of some size may soon fill the disk, which would stop the writes that it must never hold up.
// A large one needs as much free again, and some more, since other seats may share the disk.
func (i *Instance) RoomForArchive(held wal.LSN) error { return roomForArchive(i.ws, held) }

func roomForArchive(ws *workspace.Workspace, held wal.LSN) error {
	const small, more = 256 << 20, 3 << 30
	if held <= small {
		return nil
	}
	return ws.CheckFree(uint64(held) + more)
}

// heldForArchive is where the hold starts on disk, or zero.
func heldForArchive(ws *workspace.Workspace) wal.LSN {
	state, _ := os.ReadFile(ws.Path(dataDir, datadir.SlotPath(archiveSlot))) // there may be none
	if _, from, ok := datadir.SlotState(state).Holds(); ok && datadir.IsSealed(datadir.SlotPath(archiveSlot), state) {
		return from
	}
	return 0
}

// inheritArchiveHold gives rewound or copied data the earlier of its former hold and the primary's, and the WAL of the primary's.
// A new hold would start at the last checkpoint, so three rebuilds in one outage of the storage would leave a gap.
func (r rebuild) inheritArchiveHold(ctx context.Context, own wal.LSN) error {
	data := r.data()
	checkpoint, err := data.BackupCheckpoint()
	if err != nil {
		return err
	}
	theirs, unfetched := r.fetchUnarchived(ctx, checkpoint)
	segments, err := wal.Dir(data.WALDir()).Segments()
	if from := min(cmp.Or(own, theirs), cmp.Or(theirs, own), checkpoint); from != 0 && len(segments) > 0 {
		// WAL that is gone must not count towards the limit.
		first := slices.MinFunc(segments, func(a, b wal.Position) int { return cmp.Compare(a.LSN, b.LSN) })
		err = data.WriteSlot(archiveSlot, datadir.PhysicalState(archiveSlot, 0, max(from, first.LSN)))
	}
	return errors.Join(unfetched, err)
}

// fetchUnarchived returns where the primary's hold starts, or zero, even if it has got only some of that WAL.
func (r rebuild) fetchUnarchived(ctx context.Context, checkpoint wal.LSN) (wal.LSN, error) {
	conn, err := r.source.Connect(ctx)
	if err != nil {
		return 0, err
	}
	defer func() { _ = conn.Close(ctx) }()
	results, err := conn.Exec(ctx, "SELECT (restart_lsn - '0/0') || ' ' || "+currentEpochSQL+
		" FROM pg_replication_slots WHERE restart_lsn IS NOT NULL AND slot_name = '"+archiveSlot+"'").ReadAll()
	if err != nil || len(results[0].Rows) == 0 {
		return 0, err
	}
	h := &inheritance{conn: conn}
	if _, err := fmt.Sscan(string(results[0].Rows[0][0]), &h.restart, &h.epoch); err != nil {
		return 0, err
	}
	if err := roomForArchive(r.ws, checkpoint-min(h.restart, checkpoint)); err != nil {
		return 0, err
	}
	return h.restart, r.fetchWAL(ctx, h)
}

// HoldForArchive lets go of the WAL before a position. A new hold starts at the last checkpoint. It returns where the hold now starts.
func (i *Instance) HoldForArchive(ctx context.Context, archived wal.LSN) (wal.LSN, error) {
	results, err := query(ctx, i.Dial, Database,
		fmt.Sprintf("SELECT pg_create_physical_replication_slot('%s', true) WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '%[1]s')", archiveSlot),
		fmt.Sprintf("SELECT pg_replication_slot_advance(slot_name, '%s') FROM pg_replication_slots WHERE slot_name = '%s' AND restart_lsn < '%[1]s'", archived.PageStart(), archiveSlot),
		fmt.Sprintf("SELECT coalesce(min(restart_lsn), '0/0') FROM pg_replication_slots WHERE slot_name = '%s'", archiveSlot))
	if err != nil {
		return 0, err
	}
	return wal.ParseLSN(string(results[0].Rows[0][0]))
}

// ReleaseArchive ends that hold, if there is one, and has PostgreSQL free the WAL.
func (i *Instance) ReleaseArchive(ctx context.Context) error {
	if !i.ws.Exists(filepath.Join(dataDir, datadir.SlotPath(archiveSlot))) {
		return nil
	}
	return execute(ctx, i.Dial, Database, "SELECT pg_drop_replication_slot('"+archiveSlot+"')", "CHECKPOINT")
}
