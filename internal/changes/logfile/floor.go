package logfile

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"os"

	"zoneproof/internal/changes"
	"zoneproof/internal/disk"
)

// floorMark keeps notifiedAfter through a restart. Releases up to 0.4.0 may pass over notifications, and don't note that on disk.
// So the mark is named as the last of all segments, and is shorter than a block: they remove it when they open the log.
// They allow no other name in the folder, so it is written in place.
var floorMark = segment{floor: changes.Position{Commit: math.MaxUint64, Ordinal: math.MaxUint32}}

func encodeFloor(floor changes.Position) []byte {
	text := floor.Append(nil)
	return binary.BigEndian.AppendUint32(text, crc32.ChecksumIEEE(text))
}

// loadFloor follows recover. A log with no sound mark answers only for what follows its tip.
func (l *Log) loadFloor() {
	l.notifiedAfter = l.tip.Through
	content, _ := os.ReadFile(l.path(floorMark)) // one that can't be read is not sound
	floor, err := changes.ParsePosition(string(content[:min(len(content), changes.PositionBytes)]))
	if len(l.segments) == 0 || err != nil || string(encodeFloor(floor)) != string(content) {
		return
	}
	l.notifiedAfter, l.savedFloor = floor, floor
	for i := range l.segments {
		l.segments[i].notified = l.tip.Through
		if i+2 < len(l.segments) { // as in read, the next segment has passed them
			l.segments[i].notified = changes.Position{Commit: l.segments[i+2].floor.Commit, Ordinal: math.MaxUint32}
		}
	}
}

// saveFloor needs writing, and comes before anything that may leave a gap in the notifications on disk.
func (l *Log) saveFloor() error {
	floor := l.NotifiedAfter()
	if floor == l.savedFloor {
		return nil
	}
	l.savedFloor = changes.Position{}
	file, err := os.OpenFile(l.path(floorMark), os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		_, err = file.Write(encodeFloor(floor))
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if err == nil {
		l.savedFloor = floor
	} else if err := os.Remove(l.path(floorMark)); err != nil && !errors.Is(err, os.ErrNotExist) { // a full disk must still drop segments
		return err
	}
	return disk.SyncDir(l.dir)
}
