package wal

import "fmt"

// NextXID reads the checkpoint whose record starts at lsn, in the log of an epoch. It
// returns the first transaction id, with its count of wraparounds, that was yet to be given out.
func (d Dir) NextXID(epoch Epoch, lsn LSN) (next uint64, _ error) {
	history, err := d.History(epoch)
	if err == nil {
		err = d.scan(lsn-lsn%pageBytes, func(at LSN) Epoch { return history.EpochAt(at, epoch) }, func(record *Record) bool {
			if record.Start == lsn {
				next = record.nextXID()
			}
			return record.End <= lsn
		})
	}
	if err == nil && next == 0 {
		err = ErrInvalid
	}
	if err != nil {
		return 0, fmt.Errorf("read the checkpoint at %s: %w", lsn, err)
	}
	return next, nil
}

func (r *Record) isCheckpoint() bool {
	const operationShutdown, operationOnline = 0x00, 0x10
	return r.manager == managerLog && (r.info&0xF0 == operationShutdown || r.info&0xF0 == operationOnline)
}

func (r *Record) nextXID() uint64 {
	const nextXIDAt = 24
	if data := r.mainData(); r.isCheckpoint() && len(data) >= nextXIDAt+8 {
		return native.Uint64(data[nextXIDAt:])
	}
	return 0
}
