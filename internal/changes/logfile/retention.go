package logfile

import (
	"errors"
	"os"
	"time"

	"zoneproof/internal/changes"
	"zoneproof/internal/disk"
)

// trim drops old segments even if it can't begin a new one, as on a full disk.
func (l *Log) trim(now time.Time) error { return errors.Join(l.rotate(now), l.dropExcess(now)) }

func (l *Log) rotate(now time.Time) error {
	last := l.segments[len(l.segments)-1]
	full := last.size >= min(l.limits.Bytes/parts, maxSegmentBytes)
	if last.first.IsZero() || l.lastLine == last.floor || !full && now.Sub(last.first) <= l.limits.Age/parts {
		return nil
	}
	if err := errors.Join(l.syncer.secure(l.file, last.size), l.saveMoved(last)); err != nil {
		return err
	}
	return l.begin(l.tip)
}

func (l *Log) dropExcess(now time.Time) error {
	var total, moved int64
	for _, s := range l.segments {
		total, moved = total+s.size, moved+s.moved
	}
	tooLarge := func() bool {
		return total-moved > l.limits.Bytes || total > l.limits.Bytes && l.freePart(l.dir) < roomForLines
	}
	// The newest lines stay whatever their size, or no reader might ever see them.
	for len(l.segments) > 1 && (l.isOld(0, now) && !l.seconded.Before(l.segments[1].floor) || len(l.segments) > 2 && tooLarge()) {
		total, moved = total-l.segments[0].size, moved-l.segments[0].moved
		if err := l.dropOldest(); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) isOld(segment int, now time.Time) bool {
	return now.Sub(l.segments[segment].last) > l.limits.Age
}

// Expired is how far the lines are gone, or too old by this machine's clock.
func (l *Log) Expired() (through changes.Position) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, s := range l.segments {
		if through = s.floor; !l.isOld(i, time.Now()) {
			break
		}
	}
	return through
}

// Second takes what another seat's log has Expired. No later line goes for its age, since one clock may be wrong.
func (l *Log) Second(expired changes.Position) {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.seconded = expired
}

// dropOldest syncs each removal, since one that was undone would leave a hole.
func (l *Log) dropOldest() error {
	l.ForgetNotifications(l.segments[0].notified)
	if err := l.saveFloor(); err != nil {
		return err
	}
	for _, path := range []string{l.movedPath(l.segments[0]), l.path(l.segments[0])} {
		if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	l.change(func() { l.segments = l.segments[1:] })
	return disk.SyncDir(l.dir)
}
