package logfile

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"zoneproof/internal/changes"
	"zoneproof/internal/disk"
)

// The lines of steps don't count towards a log's size, so a move costs no consumer its place. Steps wait once
// that has filled the disk to the first of these parts of it. If something else fills it to the second, the lines count again.
const (
	roomForSteps = 0.15
	roomForLines = 0.10
)

// movedSuffix ends the name of a file that says how many bytes of a finished segment are such lines, if any are.
const movedSuffix = ".moved"

var errNoRoom = errors.New("the disk is short of room for the change stream's lines of moved rows: " +
	"make room, or wait until older lines pass --changes-retention")

func (l *Log) movedPath(s segment) string { return filepath.Join(l.dir, s.floor.String()+movedSuffix) }

// movedBytes relies on the decoder, which gives each step blocks of its own.
func movedBytes(block changes.Block) int64 {
	if changes.HeadOf(block.Body()).Moved == nil {
		return 0
	}
	return int64(len(block))
}

func (l *Log) saveMoved(s segment) error {
	if s.moved == 0 {
		return nil
	}
	return disk.WriteFile(l.movedPath(s), strconv.AppendInt(nil, s.moved, 10))
}

// loadMoved takes a file that it can't read for none. The log is then only trimmed sooner.
func (l *Log) loadMoved(s segment) int64 {
	text, _ := os.ReadFile(l.movedPath(s))
	moved, _ := strconv.ParseInt(string(text), 10, 64)
	return min(max(moved, 0), s.size)
}

// freePart is that of a folder's disk, or zero if it is unknown.
func freePart(dir string) float64 {
	var system unix.Statfs_t
	if unix.Statfs(dir, &system) != nil {
		return 0
	}
	return float64(system.Bavail) / float64(max(system.Blocks-system.Bfree+system.Bavail, 1))
}

// RoomForStep fails if the lines of another step might push out others.
func (l *Log) RoomForStep() error {
	l.mu.Lock()
	var total int64
	for _, s := range l.segments {
		total += s.size
	}
	l.mu.Unlock()
	if total > l.limits.Bytes-l.limits.Bytes/parts && l.freePart(l.dir) < roomForSteps {
		return errNoRoom
	}
	return nil
}
