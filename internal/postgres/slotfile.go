package postgres

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"

	"zoneproof/internal/wal"
)

// slotState is a slot's file: PostgreSQL 18's ReplicationSlotOnDisk.
type slotState []byte

const (
	slotMagic, slotVersion, slotBytes = 0x1051CA1, 5, 200

	slotChecksumAt, slotVersionAt, slotLengthAt  = 4, 8, 12
	slotNameAt, slotCatalogXminAt, slotRestartAt = 16, 92, 96
)

func statePath(slot string) string { return filepath.Join("pg_replslot", slot, "state") }

// holds returns the slot's horizon for the catalogs, and the start of its WAL.
func (s slotState) holds() (xmin uint32, restart wal.LSN, ok bool) {
	order := binary.NativeEndian
	if len(s) != slotBytes || order.Uint32(s[slotVersionAt:]) != slotVersion {
		return 0, 0, false
	}
	return order.Uint32(s[slotCatalogXminAt:]), wal.LSN(order.Uint64(s[slotRestartAt:])), true
}

// physicalState is that of a slot which holds only the catalogs' rows.
func physicalState(slot string, horizon XID) slotState {
	s, order := make(slotState, slotBytes), binary.NativeEndian
	order.PutUint32(s, slotMagic)
	order.PutUint32(s[slotVersionAt:], slotVersion)
	order.PutUint32(s[slotLengthAt:], slotBytes-slotNameAt)
	copy(s[slotNameAt:], slot)
	order.PutUint32(s[slotCatalogXminAt:], uint32(horizon))
	order.PutUint32(s[slotChecksumAt:], crc32.Checksum(s[slotVersionAt:], crc32.MakeTable(crc32.Castagnoli)))
	return s
}

// writeSlot puts a slot, whole or not at all, into data that no PostgreSQL runs on.
func (i *Instance) writeSlot(dir, slot string, state slotState) error {
	folder := filepath.Join(dir, filepath.Dir(statePath(slot)))
	draft := folder + ".tmp" // PostgreSQL removes one of these when it starts
	if err := errors.Join(i.remove(draft), os.Mkdir(i.ws.Path(draft), 0o700)); err != nil {
		return err
	}
	if err := errors.Join(i.ws.handOver(draft), i.ws.WriteFile(filepath.Join(draft, "state"), string(state)), i.remove(folder)); err != nil {
		return err
	}
	return i.publish(draft, folder)
}
