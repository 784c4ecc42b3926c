package wal

import (
	"context"
	"errors"
	"fmt"
)

// OIDBlock is how many OIDs, and so numbers of files, a primary reserves with one record. It doesn't flush that record.
const OIDBlock = 8192

// NextOIDs shows the records that end after from and set the next OID of whoever replays them, until visit returns
// false. Each reserves a block, or is a shutdown that gives back the rest of one. Last marks those of end's epoch.
func (d Dir) NextOIDs(ctx context.Context, from LSN, end Position, visit func(next uint32, last bool) bool) error {
	if from >= end.LSN {
		return nil
	}
	history, err := d.History(end.Epoch)
	if err == nil {
		err = d.scan(from-from%pageBytes, func(at LSN) Epoch { return history.EpochAt(at, end.Epoch) }, func(record *Record) bool {
			next, sets := record.nextOID()
			if sets && record.End > from && !visit(next, record.End > history.Fork()) {
				return false
			}
			return record.End < end.LSN && ctx.Err() == nil
		})
	}
	if err = errors.Join(err, ctx.Err()); err != nil {
		return fmt.Errorf("read WAL from %s to %s: %w", from, end.LSN, err)
	}
	return nil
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
