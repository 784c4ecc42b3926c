package wal

import (
	"bytes"
	"time"
)

// Step is what a record does to a transaction.
type Step uint8

// The steps. A transaction in two phases takes Prepare, and then one of the others.
const (
	Commit Step = iota + 1
	Prepare
	Rollback
)

// Outcome is a record that prepares or ends a transaction.
type Outcome struct {
	Step Step
	// Time is by the clock of the primary that wrote the record.
	Time time.Time
	// GID is empty unless the transaction is in two phases.
	GID string
}

const operationMask, commitPrepared = 0x70, 0x30

func (r *Record) commitsPrepared() bool {
	return r.manager == managerTransaction && r.info&operationMask == commitPrepared
}

// Outcome reports whether the record prepares or ends a transaction.
func (r *Record) Outcome() (Outcome, bool) {
	const (
		commit, prepare, abort, rollbackPrepared = 0x00, 0x10, 0x20, 0x40
		preparedAt, preparedNameAt               = 16, 72
	)
	data := r.mainData()
	if r.manager != managerTransaction || len(data) < 8 {
		return Outcome{}, false
	}
	switch r.info & operationMask {
	case commit:
		return Outcome{Step: Commit, Time: timestamp(data)}, true
	case abort:
		return Outcome{Step: Rollback, Time: timestamp(data)}, true
	case commitPrepared:
		return Outcome{Step: Commit, Time: timestamp(data), GID: finishedName(data[8:])}, true
	case rollbackPrepared:
		return Outcome{Step: Rollback, Time: timestamp(data), GID: finishedName(data[8:])}, true
	case prepare:
		if len(data) > preparedNameAt {
			return Outcome{Step: Prepare, Time: timestamp(data[preparedAt:]), GID: cString(data[preparedNameAt:])}, true
		}
	}
	return Outcome{}, false
}

func timestamp(data []byte) time.Time {
	const year2000 = 946_684_800_000_000
	return time.UnixMicro(year2000 + int64(native.Uint64(data)))
}

func cString(data []byte) string {
	text, _, _ := bytes.Cut(data, []byte{0})
	return string(text)
}

// finishedName skips the lists that come before a prepared transaction's name in its last record.
func finishedName(data []byte) string {
	const hasDatabase, hasName = 1 << 0, 1 << 7
	lists := [...]struct{ flag, itemBytes int }{
		{1 << 1, 4},  // subtransactions
		{1 << 2, 12}, // dropped files
		{1 << 8, 16}, // dropped statistics
		{1 << 3, 16}, // invalidations
	}
	f := fields{data}
	flags := f.number(4)
	if flags&hasDatabase != 0 {
		f.take(8)
	}
	for _, list := range lists {
		if flags&list.flag != 0 {
			f.take(f.number(4) * list.itemBytes)
		}
	}
	if f.take(4); flags&hasName == 0 {
		return ""
	}
	return cString(f.rest)
}

// fields reads a record's body from the front. Past its end all is zero.
type fields struct{ rest []byte }

func (f *fields) take(count int) []byte {
	count = min(max(count, 0), len(f.rest))
	taken := f.rest[:count]
	f.rest = f.rest[count:]
	return taken
}

// number reads an unsigned integer of 1, 2 or 4 bytes.
func (f *fields) number(size int) int {
	switch data := f.take(size); {
	case len(data) < size:
		return 0
	case size == 1:
		return int(data[0])
	case size == 2:
		return int(native.Uint16(data))
	default:
		return int(native.Uint32(data))
	}
}
