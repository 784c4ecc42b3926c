package logfile

import (
	"bufio"
	"errors"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"zoneproof/internal/changes"
)

func (l *Log) list() error {
	entries, err := os.ReadDir(l.dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if strings.Contains(entry.Name(), movedSuffix) || entry.Name() == floorMark.floor.String()+suffix {
			continue
		}
		floor, err := changes.ParsePosition(strings.TrimSuffix(entry.Name(), suffix))
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		l.numbered++
		found := segment{number: l.numbered, floor: floor, size: info.Size(), first: info.ModTime(), last: info.ModTime()}
		found.moved = l.loadMoved(found)
		l.segments = append(l.segments, found)
	}
	return nil
}

// recover cuts the log after its last sound block.
func (l *Log) recover() (err error) {
	for len(l.segments) > 0 {
		last := &l.segments[len(l.segments)-1]
		if l.file, err = os.OpenFile(l.path(*last), os.O_RDWR, 0); err != nil {
			return err
		}
		// If the last run's sync failed, only the kernel's cache has those blocks. They must not be read from there.
		_ = unix.Fadvise(int(l.file.Fd()), 0, 0, unix.FADV_DONTNEED)
		last.size, last.moved, l.lastLine = 0, 0, last.floor
		reader := bufio.NewReader(l.file)
		block, err := changes.ReadBlock(reader, nil)
		for ; err == nil; block, err = changes.ReadBlock(reader, block) {
			last.size, last.moved, l.tip = last.size+int64(len(block)), last.moved+movedBytes(block), block.Tip()
			l.noteLastLine(block)
		}
		if !errors.Is(err, changes.ErrDamaged) && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			return errors.Join(err, l.file.Close())
		}
		if l.lastLine == last.floor {
			last.first, last.last = time.Time{}, time.Time{}
		}
		if last.size > 0 {
			return errors.Join(l.file.Truncate(last.size), l.file.Sync())
		}
		if err := errors.Join(l.file.Close(), os.Remove(l.path(*last))); err != nil {
			return err
		}
		l.file, l.segments, l.numbered = nil, l.segments[:len(l.segments)-1], l.numbered-1
	}
	return nil
}

func (l *Log) noteLastLine(block changes.Block) {
	if body := block.Body(); len(body) > 0 {
		_ = l.lastLine.UnmarshalText(changes.LastLine(body).PositionText()) // the block has passed its checksum
	}
}
