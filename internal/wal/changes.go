package wal

import (
	"fmt"
	"slices"
)

// Change is a record's effect on a relation.
type Change struct {
	// End is the record's.
	End LSN
	// File is the relation's number, in whichever database.
	File  uint32
	Block uint32
	// Whole says that the file was made or truncated, which may change any block.
	Whole bool
}

// Changes yields the changes to relations' main forks by the records that end after from, and
// until one ends at or after to. It gets each segment by its start, and fails unless all are whole.
func Changes(from, to LSN, segment func(start LSN) ([]byte, error), yield func(Change)) error {
	scanner, reached := &Scanner{at: from - from%pageBytes, keepsHeaders: true}, from
	for reached < to {
		offset := scanner.At() % SegmentBytes
		data, err := segment(scanner.At() - offset)
		if err == nil && len(data) != SegmentBytes {
			err = fmt.Errorf("the WAL at %s is gone", scanner.At())
		}
		if err == nil {
			err = scanner.Feed(data[offset:], func(record *Record) {
				if record.End > from && reached < to {
					reached = record.End
					record.changes(yield)
				}
			})
		}
		if err != nil && reached < to {
			return err
		}
	}
	return nil
}

// changes reads the references to blocks, which come first in a record's body.
func (r *Record) changes(yield func(Change)) {
	const (
		lastBlockID                        = 32
		forkMask, hasImage, sameFile       = 0x0F, 0x10, 0x80
		imageHasHole, imageCompressed      = 0x01, 0x1C
		referenceBytes, imageBytes, fileAt = 4, 5, 8
		operationTruncate                  = 0x20
	)
	if data := r.mainData(); r.manager == managerStorage && len(data) >= 4+fileAt+4 {
		if r.info&0xF0 == operationTruncate {
			data = data[4:] // the new length
		}
		yield(Change{End: r.End, File: native.Uint32(data[fileAt:]), Whole: true})
		return
	}
	// Padding spares a check of the length at each field.
	body, change := slices.Concat(r.body, make([]byte, 32)), Change{End: r.End}
	for at, payload := 0, uint32(0); at < len(r.body) && uint32(at)+payload < r.length && body[at] <= lastBlockID; at += 4 {
		flags := body[at+1]
		payload += uint32(native.Uint16(body[at+2:]))
		if at += referenceBytes; flags&hasImage != 0 {
			payload += uint32(native.Uint16(body[at:]))
			info := body[at+imageBytes-1]
			if at += imageBytes; info&imageHasHole != 0 && info&imageCompressed != 0 {
				at += 2
			}
		}
		if flags&sameFile == 0 {
			change.File = native.Uint32(body[at+fileAt:])
			at += fileAt + 4
		}
		if change.Block = native.Uint32(body[at:]); flags&forkMask == 0 {
			yield(change)
		}
	}
}
