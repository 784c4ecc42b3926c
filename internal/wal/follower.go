package wal

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// ErrDiverged says that a log doesn't continue the one that a Follower has read.
var ErrDiverged = errors.New("the log has diverged")

// Follower reads a log's files as they grow, and shows each record once, whole.
type Follower struct {
	dir Dir
	// at is the end of the last record, and met is a later epoch's name for that place.
	at, met Position
	scanner Scanner
	// history is that of the epoch in historyOf.
	history   History
	historyOf Epoch
	// file is the segment in segment.
	file    *os.File
	segment Position
	buffer  []byte
}

// Follow begins at the start or the end of a record.
func (d Dir) Follow(from Position) *Follower {
	return &Follower{dir: d, at: from, scanner: Scanner{at: from.LSN.PageStart(), KeepAll: true}, buffer: make([]byte, readBytes)}
}

// At is how far it has read.
func (f *Follower) At() Position { return f.at }

// Behind says that it takes more steps to reach a position.
func (f *Follower) Behind(to Position) bool { return f.at.Before(to) && f.met != to }

// Step reads once, towards the end of a record that is on disk. After an error the follower is of no further use.
func (f *Follower) Step(to Position, visit func(_ *Record, in Epoch)) (err error) {
	if f.historyOf != to.Epoch {
		if f.history, err = f.dir.History(to.Epoch); err != nil {
			return err
		}
		f.historyOf = to.Epoch
	}
	if !f.history.Contains(f.at, to.Epoch) {
		return fmt.Errorf("%w: %s is not in the past of %s", ErrDiverged, f.at, to)
	}
	if f.at.LSN >= to.LSN { // an epoch with no record yet, which a crash may undo
		f.met = to
		return nil
	}
	data, err := f.read(to)
	if err != nil {
		return err
	}
	return f.scanner.Feed(data, func(record *Record) {
		if record.End > f.at.LSN {
			f.at = Position{Epoch: f.history.EpochAt(record.End-1, to.Epoch), LSN: record.End}
			visit(record, f.at.Epoch)
		}
	})
}

func (f *Follower) read(to Position) (_ []byte, err error) {
	at := f.scanner.At()
	if at >= to.LSN {
		return nil, fmt.Errorf("%w: no record ends at %s", ErrInvalid, to)
	}
	// The segment of a fork is whole only under the later timeline.
	segment := Position{Epoch: f.history.EpochAt(at|(SegmentBytes-1), to.Epoch), LSN: at.SegmentStart()}
	if segment != f.segment {
		f.Close()
		if f.file, err = os.Open(filepath.Join(string(f.dir), SegmentName(segment.Epoch, at))); err != nil {
			return nil, err
		}
		f.segment = segment
	}
	data := f.buffer[:min(LSN(len(f.buffer)), to.LSN-at, SegmentBytes-at%SegmentBytes)]
	_, err = f.file.ReadAt(data, int64(at%SegmentBytes))
	return data, err
}

// Close closes the segment that is open. Step would open it again.
func (f *Follower) Close() {
	if f.file != nil {
		_ = f.file.Close() // it was only read
	}
	f.file, f.segment = nil, Position{}
}

// Visit shows whole records up to the end of one that is on disk, until visit returns false.
func (d Dir) Visit(ctx context.Context, from Position, to LSN, visit func(*Record) bool) error {
	follower, end := d.Follow(from), Position{Epoch: from.Epoch, LSN: to}
	defer follower.Close()
	for more := true; more && follower.Behind(end) && ctx.Err() == nil; {
		if err := follower.Step(end, func(record *Record, _ Epoch) { more = more && visit(record) }); err != nil {
			return fmt.Errorf("read the WAL from %s: %w", from.LSN, err)
		}
	}
	return ctx.Err()
}
