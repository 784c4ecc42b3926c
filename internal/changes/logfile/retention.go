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
		if err := l.syncer.secure(l.file, last.size); err != nil {
			return err
		}
		if err := l.begin(l.tip); err != nil {
			return err
		}
	}
	var total int64
	for _, s := range l.segments {
		total += s.size
	}
	// The newest lines stay whatever their size, or no reader might ever see them.
	for len(l.segments) > 1 && (now.Sub(l.segments[0].last) > l.limits.Age || total > l.limits.Bytes && len(l.segments) > 2) {
		total -= l.segments[0].size
		if err := l.dropOldest(); err != nil {
			return err
		}
	}
	return nil
}

// dropOldest syncs each removal, since one that was undone would leave a hole.
func (l *Log) dropOldest() error {
	if err := os.Remove(l.path(l.segments[0])); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	l.change(func() { l.segments = l.segments[1:] })
	return disk.SyncDir(l.dir)
}
