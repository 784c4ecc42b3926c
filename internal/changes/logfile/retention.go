package logfile

import (
	"errors"
	"os"
	"time"

	"zoneproof/internal/disk"
)

func (l *Log) trim(now time.Time) error {
	last := l.segments[len(l.segments)-1]
	full := last.size >= min(l.limits.Bytes/parts, maxSegmentBytes)
	if !last.first.IsZero() && (full || now.Sub(last.first) > l.limits.Age/parts) {
		if err := errors.Join(l.syncer.secure(l.file, last.size), l.saveMoved(last)); err != nil {
			return err
		}
		if err := l.begin(l.tip); err != nil {
			return err
		}
	}
	var total, moved int64
	for _, s := range l.segments {
		total, moved = total+s.size, moved+s.moved
	}
	tooLarge := func() bool {
		return total-moved > l.limits.Bytes || total > l.limits.Bytes && l.freePart(l.dir) < roomForLines
	}
	// The newest lines stay whatever their size, or no reader might ever see them.
	for len(l.segments) > 1 && (now.Sub(l.segments[0].last) > l.limits.Age || len(l.segments) > 2 && tooLarge()) {
		total, moved = total-l.segments[0].size, moved-l.segments[0].moved
		if err := l.dropOldest(); err != nil {
			return err
		}
	}
	return nil
}

// dropOldest syncs each removal, since one that was undone would leave a hole.
func (l *Log) dropOldest() error {
	for _, path := range []string{l.movedPath(l.segments[0]), l.path(l.segments[0])} {
		if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	l.change(func() { l.segments = l.segments[1:] })
	return disk.SyncDir(l.dir)
}
