package datadir

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

// SlotState is a slot's file: PostgreSQL 18's ReplicationSlotOnDisk.
type SlotState []byte

const (
	slotMagic, slotVersion, slotBytes = 0x1051CA1, 5, 200

	slotChecksumAt, slotVersionAt, slotLengthAt           = 4, 8, 12
	slotNameAt, slotCatalogXminAt, slotRestartAt          = 16, 92, 96
	slotPersistencyAt, slotInvalidatedAt, slotConfirmedAt = 84, 104, 112
)

// SlotPath is where a data directory has a slot's state.
func SlotPath(slot string) string { return filepath.Join("pg_replslot", slot, "state") }

// RestartFolder has the files that logical slots restart from.
const RestartFolder = "pg_logical/snapshots"

// RestartFile names the file of a data directory that a logical slot needs, once it has moved to restart at lsn.
func RestartFile(lsn wal.LSN) string {
	return fmt.Sprintf("%s/%X-%X.snap", RestartFolder, uint32(lsn>>32), uint32(lsn))
}

// Confirmed is where a logical slot goes on decoding. It is zero if the file is damaged, or the slot unfinished or invalid.
func (s SlotState) Confirmed() wal.LSN {
	order := binary.NativeEndian
	if _, _, ok := s.Holds(); !ok || order.Uint32(s) != slotMagic || order.Uint32(s[slotChecksumAt:]) != s.checksum() ||
		order.Uint32(s[slotPersistencyAt:]) != 0 || order.Uint32(s[slotInvalidatedAt:]) != 0 {
		return 0
	}
	return wal.LSN(order.Uint64(s[slotConfirmedAt:]))
}

func (s SlotState) checksum() uint32 {
	return crc32.Checksum(s[slotVersionAt:], crc32.MakeTable(crc32.Castagnoli))
}

// Holds returns the slot's horizon for the catalogs, and the start of its WAL.
func (s SlotState) Holds() (xmin uint32, restart wal.LSN, ok bool) {
	order := binary.NativeEndian
	if len(s) != slotBytes || order.Uint32(s[slotVersionAt:]) != slotVersion {
		return 0, 0, false
	}
	return order.Uint32(s[slotCatalogXminAt:]), wal.LSN(order.Uint64(s[slotRestartAt:])), true
}

// PhysicalState is that of a slot which holds the catalogs' rows from a horizon on, and WAL from a position on. Zero holds none.
func PhysicalState(slot string, horizon relfile.XID, restart wal.LSN) SlotState {
	s, order := make(SlotState, slotBytes), binary.NativeEndian
	order.PutUint32(s, slotMagic)
	order.PutUint32(s[slotVersionAt:], slotVersion)
	order.PutUint32(s[slotLengthAt:], slotBytes-slotNameAt)
	copy(s[slotNameAt:], slot)
	order.PutUint32(s[slotCatalogXminAt:], uint32(horizon))
	order.PutUint64(s[slotRestartAt:], uint64(restart))
	order.PutUint32(s[slotChecksumAt:], s.checksum())
	return s
}

// WriteSlot puts a slot, whole or not at all, into data that no PostgreSQL runs on.
func (d Dir) WriteSlot(slot string, state SlotState) error {
	folder := filepath.Join(d.name, filepath.Dir(SlotPath(slot)))
	draft := folder + ".tmp" // PostgreSQL removes one of these when it starts
	if err := errors.Join(d.ws.Remove(draft), os.Mkdir(d.ws.Path(draft), 0o700)); err != nil {
		return err
	}
	if err := errors.Join(d.ws.HandOver(draft), d.ws.WriteFile(filepath.Join(draft, "state"), string(state)), d.ws.Remove(folder)); err != nil {
		return err
	}
	return d.ws.Publish(draft, folder)
}

// HorizonSlot names a physical slot that each seat keeps.
//
// A standby loses its logical slot when the primary prunes old rows of the catalogs
// that the slot still needs. PostgreSQL's cure is hot_standby_feedback, which would
// also keep every old version of a hot row, and which a new primary hears too late.
// So this slot holds no WAL and only the horizon of
// the catalogs that all three need. It takes effect with the seat's promotion.
//
// The horizon is on disk before PostgreSQL starts, and then only rises. Lowering it
// would be in vain, since each session prunes by the highest that it has seen. A
// crash takes it back to its last checkpoint, which only keeps more rows.
const HorizonSlot = "zoneproof_horizon"

// ensureHorizon gives one to data that has none, while PostgreSQL is stopped.
func (d Dir) ensureHorizon() error {
	state, err := os.ReadFile(d.ws.Path(d.name, SlotPath(HorizonSlot)))
	if xmin, _, _ := SlotState(state).Holds(); xmin != 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	control, err := d.Control()
	if err != nil {
		return err
	}
	return d.WriteSlot(HorizonSlot, PhysicalState(HorizonSlot, control.nextXID.Patient(), 0))
}
