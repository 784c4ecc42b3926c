package wal

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strconv"
	"strings"
)

// Snapshot has the lowest transaction that runs, the first that is too new, and then those that run.
type Snapshot []uint32

// ParseSnapshot takes the text of a pg_snapshot.
func ParseSnapshot(text string) (s Snapshot) {
	for number := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ':' || r == ',' }) {
		id, _ := strconv.ParseUint(number, 10, 64) // PostgreSQL wrote it
		s = append(s, uint32(id))
	}
	return s
}

// Lacks reports whether it was taken before a recent transaction had ended. That is a moment after its commit is in the WAL.
func (s Snapshot) Lacks(xid uint32) bool { return int32(xid-s[1]) >= 0 || slices.Contains(s[2:], xid) }

// Shown says how far a primary's snapshot has the commits between two ends of records. It passes over segments that checkpoints have removed.
// The position holds even beside an error.
func (d Dir) Shown(ctx context.Context, epoch Epoch, from, to LSN, snapshot Snapshot) (through LSN, err error) {
	through = from
	err = d.walk(ctx, from, Position{Epoch: epoch, LSN: to}, func(record *Record, _ History) bool {
		lacks := false
		if record.Ended(func(xid uint32, committed bool) { lacks = lacks || committed && snapshot.Lacks(xid) }); !lacks {
			through = min(record.End, to)
		}
		return !lacks
	})
	if errors.Is(err, fs.ErrNotExist) && through.SegmentStart() < to.SegmentStart() {
		return d.Shown(ctx, epoch, through.SegmentStart()+SegmentBytes, to, snapshot)
	}
	return through, err
}
