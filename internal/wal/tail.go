package wal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
)

// Tail says what follows the last whole record of a log.
type Tail uint8

const (
	// Clean is nothing, or the first pages of one record.
	Clean Tail = iota
	// Ragged is bytes that make no record, on the last page that was written. A kill
	// can leave those, and so can damage.
	Ragged
	// Holed is written pages beyond such bytes. That takes damage, or a power cut.
	Holed
)

// Tail reads what follows a log's End.
func (d Dir) Tail(end Position) (Tail, error) {
	tail, stop, err := d.readOn(end)
	if err != nil {
		return tail, err
	}
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		segment, ok := ParseSegmentName(entry.Name())
		if !ok || segment.Epoch != end.Epoch || segment.LSN+SegmentBytes <= stop {
			continue
		}
		data, err := d.read(entry.Name(), 0, make([]byte, SegmentBytes))
		if err != nil && !isEnd(err) {
			return tail, err
		}
		at := segment.LSN
		for page := range slices.Chunk(data, pageBytes) {
			if at > stop && isPageAt(page, at) {
				return Holed, nil
			}
			at += pageBytes
		}
	}
	return tail, err
}

// readOn finds the page at which the log can be read no further.
func (d Dir) readOn(end Position) (_ Tail, stop LSN, _ error) {
	scanner, buffer := &Scanner{at: end.LSN - end.LSN%pageBytes}, make([]byte, pageBytes)
	for {
		stop = scanner.At()
		page, err := d.read(SegmentName(end.Epoch, stop), stop%SegmentBytes, buffer)
		if err == nil {
			err = scanner.Feed(page, func(*Record) {})
		}
		switch {
		case err == nil:
			continue
		case !isEnd(err):
			return Clean, stop, err
		case stop < end.LSN:
			page = page[min(int(end.LSN-stop), len(page)):]
		}
		if IsBlank(page) {
			return Clean, stop, nil
		}
		return Ragged, stop, nil
	}
}

// isPageAt goes by a page's header. A recycled file still holds valid pages, of an earlier address.
func isPageAt(page []byte, at LSN) bool {
	return len(page) >= shortHeaderBytes && native.Uint16(page) == pageMagic && LSN(native.Uint64(page[8:])) == at
}

// IsBlank reports whether every byte is zero.
func IsBlank(data []byte) bool { return bytes.Count(data, []byte{0}) == len(data) }

// SegmentsAfter lists the segments that hold nothing of a log that has an End, the latest first.
func (d Dir) SegmentsAfter(end Position) (names []string, _ error) {
	entries, err := os.ReadDir(string(d))
	for _, entry := range slices.Backward(entries) {
		if segment, ok := ParseSegmentName(entry.Name()); ok && (segment.Epoch > end.Epoch || segment.LSN >= end.LSN) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// Check fails unless the log is whole from a record's start to its End.
func (d Dir) Check(ctx context.Context, from LSN, end Position) error {
	return d.visit(ctx, from, end, func(*Record) {})
}

// visit shows each record that ends after from, and no later than end.
func (d Dir) visit(ctx context.Context, from LSN, end Position, each func(*Record)) error {
	return d.walk(ctx, from, end, func(record *Record, _ History) bool {
		if record.End <= end.LSN {
			each(record)
		}
		return true
	})
}

// walk shows the records that end after from, with end's history, until one reaches end or each returns false.
func (d Dir) walk(ctx context.Context, from LSN, end Position, each func(*Record, History) bool) error {
	if from >= end.LSN {
		return nil
	}
	history, err := d.History(end.Epoch)
	if err == nil {
		// The segment of a fork is whole only under the later timeline.
		err = d.scan(from-from%pageBytes, func(at LSN) Epoch { return history.EpochAt(at, end.Epoch) }, func(record *Record) bool {
			if record.End > from && !each(record, history) {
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
