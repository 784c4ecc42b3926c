package wal

import "context"

// OIDBlock is how many OIDs, and so numbers of files, a primary reserves with one record. It doesn't flush that record.
const OIDBlock = 8192

// NextOIDs shows the records that end after from and set the next OID of whoever replays them, until visit returns
// false. Each reserves a block, or is a shutdown that gives back the rest of one. Last marks those of end's epoch.
func (d Dir) NextOIDs(ctx context.Context, from LSN, end Position, visit func(next uint32, last bool) bool) error {
	return d.walk(ctx, from, end, func(record *Record, history History) bool {
		next, sets := record.nextOID()
		return !sets || visit(next, record.End > history.Fork())
	})
}

func (r *Record) reservesOIDs() bool {
	const operationNextOID = 0x30
	return r.manager == managerLog && r.info&0xF0 == operationNextOID
}

func (r *Record) nextOID() (next uint32, sets bool) {
	const operationShutdown, nextOIDAt = 0x00, 32
	switch data := r.mainData(); {
	case r.reservesOIDs() && len(data) >= 4:
		return native.Uint32(data), true
	case r.isCheckpoint() && r.info&0xF0 == operationShutdown && len(data) >= nextOIDAt+4:
		return native.Uint32(data[nextOIDAt:]), true
	}
	return 0, false
}
