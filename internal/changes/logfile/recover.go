package logfile

import (
	"bufio"
	"bytes"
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
		floor, err := changes.ParsePosition(strings.TrimSuffix(entry.Name(), suffix))
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		l.numbered++
		l.segments = append(l.segments, segment{l.numbered, floor, info.Size(), info.ModTime(), info.ModTime()})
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
		last.size, l.lastLine = 0, last.floor
		reader := bufio.NewReader(l.file)
		block, err := changes.ReadBlock(reader, nil)
		for ; err == nil; block, err = changes.ReadBlock(reader, block) {
			last.size, l.tip = last.size+int64(len(block)), block.Tip()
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
		line := changes.Line(body[bytes.LastIndexByte(body[:len(body)-1], '\n')+1:])
		_ = l.lastLine.UnmarshalText(line.PositionText()) // the block has passed its checksum
	}
}
