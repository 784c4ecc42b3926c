// Package waltransfer carries WAL from one seat to another between two epochs, so that the second can win the election.
// A transfer counts as WAL that arrives late. journal/decisions/wal-transfers.md has its uses and their proofs.
package waltransfer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"zoneproof/internal/election"
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/wal"
)

// usualBytes is where a transfer stops, at the end of a record.
const usualBytes = 4 << 20

// Transfer is whole records of one epoch, which continue a shorter log. If the epoch is not that log's, it begins where that ends.
type Transfer struct {
	election.Gift
	// WAL begins with the page in which the shorter log ends, which shows that the two are one log.
	WAL []byte
}

func (t *Transfer) from() wal.LSN { return (t.After.LSN - 1).PageStart() }

func cannotBring(after, end wal.Position) error {
	return fmt.Errorf("a log that ends at %s cannot be brought to %s", after, end)
}

// Read gives the next transfer for a shorter log, from one that is durable and that rule 26 has cleared.
// Enough of them bring over any log, through any epochs.
func Read(data datadir.Dir, after, end wal.Position) (*Transfer, error) {
	log := wal.Dir(data.WALDir())
	history, err := log.History(end.Epoch)
	if err != nil {
		return nil, err
	}
	if !after.Before(end) || !history.Contains(after, end.Epoch) {
		return nil, cannotBring(after, end)
	}
	ends := append(slices.Clone(history), end)
	t := new(Transfer)
	t.After, t.End = after, ends[slices.IndexFunc(ends, func(last wal.Position) bool { return last == end || last.LSN > after.LSN })]
	from := after.LSN - 1
	var lastPage []byte
	if after.LSN == after.LSN.SegmentStart() { // no scan can begin in the blank pages that a switch of segments leaves
		if lastPage, err = readLog(data, t.from(), wal.Position{Epoch: history.EpochAt(from, end.Epoch), LSN: after.LSN}); err != nil {
			return nil, err
		}
		from = after.LSN
	}
	t.WAL, t.End.LSN, err = log.Excerpt(end.Epoch, from, min(t.End.LSN, after.LSN+usualBytes), func(*wal.Record) {})
	if lastPage != nil {
		t.WAL = slices.Concat(lastPage, t.WAL)
	}
	return t, err
}

// Verify checks every record, since a bad one would leave a hole in a running standby's log.
func (t *Transfer) Verify() error {
	if t.After.LSN == 0 || !t.After.Before(t.End) {
		return cannotBring(t.After, t.End)
	}
	from, records := t.from(), t.WAL
	if shared := int(t.After.LSN - from); t.After.LSN == t.After.LSN.SegmentStart() && len(records) > shared && wal.IsBlank(records[:shared]) {
		from, records = t.After.LSN, records[shared:] // the shorter log ends with a switch of segments
	}
	var end wal.LSN
	var headless bool
	scanner, err := wal.NewScanner(from)
	if err == nil {
		err = scanner.Feed(records, func(record *wal.Record) { end, headless = record.End, headless || record.Tail && from == t.After.LSN })
	}
	if err != nil || headless || end != t.End.LSN || scanner.At() != end {
		return errors.Join(err, fmt.Errorf("its records do not end at %s", t.End))
	}
	return nil
}

// AddTo lengthens a log that ends at a position, and to which nothing else is writing. The transfer must have been verified.
// For a later epoch, PostgreSQL must be stopped, and the data prepared for recovery.
func (t *Transfer) AddTo(data datadir.Dir, end wal.Position) error {
	if end.Epoch != t.After.Epoch || end.Before(t.After) {
		return cannotBring(end, t.End)
	}
	shared, err := readLog(data, t.from(), end)
	if err != nil || !bytes.HasPrefix(t.WAL, shared) {
		return errors.Join(err, fmt.Errorf("it does not continue this log, which ends at %s", end))
	}
	if t.End.Epoch != end.Epoch {
		return t.beginEpoch(data, end)
	}
	log := data.Append(end)
	return errors.Join(log.Write(t.from(), t.WAL), log.Close())
}

// beginEpoch makes a timeline, whose first segment repeats the WAL before the fork.
func (t *Transfer) beginEpoch(data datadir.Dir, fork wal.Position) error {
	if fork != t.After {
		return fmt.Errorf("epoch %d does not begin at %s", t.End.Epoch, fork)
	}
	first := fork.LSN.SegmentStart()
	repeated, err := readLog(data, first, fork)
	if err == nil {
		err = data.Announce(t.End.Epoch, fork, func() {})
	}
	if err != nil {
		return err
	}
	log := data.Append(wal.Position{Epoch: t.End.Epoch, LSN: first})
	if err = log.Write(first, repeated); err == nil {
		err = log.Write(t.from(), t.WAL)
	}
	return errors.Join(err, log.Close())
}

// readLog gives the last bytes of a log.
func readLog(data datadir.Dir, from wal.LSN, end wal.Position) (log []byte, _ error) {
	for at := from; at < end.LSN; at = at.SegmentStart() + wal.SegmentBytes {
		size := int(min(end.LSN-at.SegmentStart(), wal.SegmentBytes))
		segment, err := os.ReadFile(filepath.Join(data.WALDir(), wal.SegmentName(end.Epoch, at)))
		if err != nil || len(segment) < size {
			return nil, errors.Join(err, io.ErrUnexpectedEOF)
		}
		log = append(log, segment[at%wal.SegmentBytes:size]...)
	}
	return log, nil
}
