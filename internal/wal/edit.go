package wal

// Edit is a record's change to a table's rows, which shows once its transaction commits.
type Edit struct {
	File File
	// Old and New are the row before and after. Either is nil if there is none, and both are if the record doesn't tell.
	Old, New Tuple
}

// Edit reports whether the record has one. Its Scanner must keep all of it.
func (r *Record) Edit() (_ Edit, ok bool) {
	const (
		insert, remove, update, updateHot, insertMany = 0x00, 0x10, 0x20, 0x40, 0x50
		insertFlagsAt, flagsAt                        = 2, 7
		deleteBytes, updateBytes                      = 8, 14
		// These flags say that the record has whole rows.
		inserted, removed, updated = 1 << 3, 1 << 1, 1<<2 | 1<<4
	)
	operation := r.info & heapOperationMask
	ofOne := r.manager == managerHeap && (operation <= update || operation == updateHot)
	if !ofOne && (Manager(r.manager) != ManagerHeap2 || operation != insertMany) {
		return Edit{}, false
	}
	var room [2]Block
	blocks, main := r.Parse(room[:0])
	has := func(at int, flags byte) bool { return ofOne && at < len(main) && main[at]&flags == flags }
	edit := Edit{File: blocks[0].File}
	switch {
	case operation == insert && has(insertFlagsAt, inserted):
		edit.New = blocks[0].Data
	case operation == remove && has(flagsAt, removed):
		edit.Old = main[deleteBytes:]
	case operation >= update && has(flagsAt, updated):
		edit.Old, edit.New = main[updateBytes:], blocks[0].Data
	}
	return edit, true
}

const heapOperationMask = 0x70

// ShowsAtOnce reports whether a reader may notice the record before any commit: it overwrites a row of a catalog, or locks readers out of a table.
func (r *Record) ShowsAtOnce() bool {
	const managerStandby, lock, overwrite = 8, 0x00, 0x70
	return r.manager == managerStandby && r.info&0xF0 == lock || r.manager == managerHeap && r.info&heapOperationMask == overwrite
}

// Tuple is a row as a record has it: the end of its header, and then its columns.
type Tuple []byte

// Column says how a column's values lie in a row, as pg_attribute does. Bytes is negative if each begins with its length.
type Column struct{ Bytes, Alignment int }

// Last returns the value of the last of a row's leading columns. It is nil unless that lies there plainly.
func (t Tuple) Last(leading []Column) (value []byte) {
	const countMask, hasNulls = 0x07FF, 1
	f := fields{t}
	count, flags := f.number(2)&countMask, f.number(2)
	present := f.take(f.number(1) - tupleHeaderBytes)
	if count < len(leading) || flags&hasNulls != 0 && len(present)*8 < count {
		return nil
	}
	at := 0
	for i, column := range leading {
		if value = nil; flags&hasNulls != 0 && present[i/8]>>(i%8)&1 == 0 {
			continue
		}
		if column.Bytes > 0 || at < len(f.rest) && f.rest[at] == 0 { // a short value is not aligned
			at = (at + column.Alignment - 1) / column.Alignment * column.Alignment
		}
		rest := f.rest[min(at, len(f.rest)):]
		header, size, plain := 0, column.Bytes, true
		if size < 0 {
			header, size, plain = measure(rest)
		}
		if size < max(header, 1) || size > len(rest) {
			return nil
		}
		if at += size; plain {
			value = rest[header:size]
		}
	}
	return value
}

// measure reads the header of a value of variable length, as a little-endian machine writes it.
func measure(data []byte) (header, size int, plain bool) {
	const external, pointerBytes = 0x01, 18
	f := fields{data}
	switch {
	case len(data) == 0 || native.Uint16([]byte{1, 0}) != 1:
		return 0, 0, false
	case data[0] == external:
		return 1, pointerBytes, false
	case data[0]&1 != 0:
		return 1, int(data[0] >> 1), true
	}
	return 4, f.number(4) >> 2, data[0]&2 == 0
}
