package postgres

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/wal"
)

// A seat that is rewound may have the last slot that can continue the change log (rule 15). That slot stays sound if it stands
// in the WAL that both logs share. The rewound data replays all that the primary has written since, and PostgreSQL
// itself invalidates the slot at any record that removes a catalog's row which it needs. A copy replays less, and so can't keep its own.

// ownSlot is what Slot needs of the data from before a rewind.
type ownSlot struct {
	state   datadir.SlotState
	restart wal.LSN
	// restartFile is nil if the slot has none.
	restartFile []byte
}

// neededSlot is nil unless this seat has a slot to keep, and the primary's is of no use.
func (r *rewind) neededSlot(ctx context.Context, shared wal.LSN) *ownSlot {
	if own := r.readOwnSlot(shared); own != nil && r.instance.LeaderLacksSlot != nil && r.instance.LeaderLacksSlot(ctx) {
		return own
	}
	return nil
}

// readOwnSlot is nil unless the slot owes nothing to the WAL after shared.
func (r *rewind) readOwnSlot(shared wal.LSN) *ownSlot {
	state := r.instance.SavedSlot()
	if confirmed := state.Confirmed(); confirmed == 0 || confirmed > shared {
		return nil
	}
	// Those files tell of a rewritten catalog. The primary may have dropped them, and some may be of the lost WAL.
	if mappings, err := os.ReadDir(r.instance.Data.Path("pg_logical/mappings")); err != nil || len(mappings) > 0 {
		return nil
	}
	own := &ownSlot{state: state}
	_, own.restart, _ = own.state.Holds()
	own.restartFile, _ = os.ReadFile(r.instance.Data.Path(datadir.RestartFile(own.restart))) // a decoder proves that it can do without
	return own
}

// keepOwnSlot puts the slot, if there is one, into the rewound data. A failure costs only that.
func (r *rewind) keepOwnSlot(ctx context.Context, own *ownSlot) {
	if own == nil {
		return
	}
	if err := r.restoreOwnSlot(ctx, own); err != nil {
		r.ws.Log().Warn("cannot keep the change stream's slot through the rewind", "err", err)
		return
	}
	r.ws.Log().Info("keeps its own slot through the rewind, since the primary's cannot continue the change stream")
}

func (r *rewind) restoreOwnSlot(ctx context.Context, own *ownSlot) error {
	conn, err := r.source.Connect(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	open, _ := wal.ParseSegmentName(r.openSegment)
	if err := r.fetchWAL(ctx, &inheritance{conn: conn, restart: own.restart, epoch: open.Epoch}); err != nil {
		return err
	}
	return r.putSlot(own.state, own.restartFile)
}

// putSlot replaces Slot. The files that it might restart from go too, since a slot that began later knows less.
func (r rebuild) putSlot(state datadir.SlotState, restartFile []byte) error {
	folder := filepath.Join(r.dir, datadir.RestartFolder)
	others, err := os.ReadDir(r.ws.Path(folder))
	for _, file := range others {
		err = errors.Join(err, r.ws.Remove(filepath.Join(folder, file.Name())))
	}
	if _, restart, _ := state.Holds(); err == nil && restartFile != nil {
		err = r.ws.WriteDurably(filepath.Join(r.dir, datadir.RestartFile(restart)), string(restartFile))
	}
	if err != nil {
		return err
	}
	return r.data().WriteSlot(Slot, state)
}

// SavedSlot is the state of Slot on disk, or nil if the data has none that is finished. It may be called at any time.
func (i *Instance) SavedSlot() datadir.SlotState {
	if i.ws.Exists(filepath.Join(dataDir, UnripeFile)) {
		return nil
	}
	state, _ := os.ReadFile(i.Data.Path(datadir.SlotPath(Slot))) // without it, nothing is confirmed
	return state
}
