package postgres

import (
	"errors"
	"os"
	"path/filepath"

	"zoneproof/internal/wal"
)

// PostgreSQL must not start on WAL that follows the last whole record. It would wait for
// the rest of a torn record, although the next timeline forks where that began. Or it would
// fetch what fills a hole, and replay on past the fork into WAL that the primary never had.

// walTail is that WAL.
type walTail struct {
	// later are whole segments, the latest first.
	later []string
	// last is the segment in which the log ends, if more follows there, and content is all of it.
	last    string
	content []byte
}

func (t *walTail) isEmpty() bool { return len(t.later) == 0 && t.last == "" }

func (i *Instance) readTail(end wal.Position) (tail walTail, _ error) {
	later, err := wal.Dir(i.WALDir()).SegmentsAfter(end)
	if err != nil {
		return tail, err
	}
	for _, name := range later {
		if content, err := os.ReadFile(i.ws.Path(walDir, name)); err != nil || !wal.IsBlank(content) {
			tail.later = append(tail.later, name)
		}
	}
	if at := int(end.LSN % wal.SegmentBytes); at > 0 {
		name := wal.SegmentName(end.Epoch, end.LSN)
		if tail.content, err = os.ReadFile(i.ws.Path(walDir, name)); !wal.IsBlank(tail.content[min(at, len(tail.content)):]) {
			tail.last = name
		}
	}
	return tail, err
}

// HasTail reports whether anything follows a Position in the WAL. A Start would set that aside.
func (i *Instance) HasTail(at wal.Position) (bool, error) {
	tail, err := i.readTail(at)
	return !tail.isEmpty(), err
}

// setTailAside keeps the tail, since past one bad byte it may be acknowledged WAL.
func (i *Instance) setTailAside() error {
	control, end, err := i.readDisk()
	if err != nil || !control.consistentAt(end) { // rewound data gets the rest from the same primary
		return err
	}
	tail, err := i.readTail(end)
	if err != nil || tail.isEmpty() {
		return err
	}
	aside, err := i.setFilesAside(walDir, tail.later)
	if err != nil {
		return err
	}
	i.ws.log.Info("setting aside the WAL after the last whole record", "position", end, "in", i.ws.Path(aside))
	if tail.last == "" {
		return nil
	}
	if err := i.writeDurably(filepath.Join(aside, tail.last), string(tail.content)); err != nil {
		return err
	}
	at := int(end.LSN % wal.SegmentBytes)
	return overwrite(i.ws.Path(walDir, tail.last), int64(at), make([]byte, len(tail.content)-at))
}

// overwrite durably replaces a part of a file.
func overwrite(path string, at int64, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, at)
	return errors.Join(err, file.Sync(), file.Close())
}

// writeDurably makes a file. A crash may leave a part of it.
func (i *Instance) writeDurably(name, content string) error {
	if err := i.ws.WriteFile(name, content); err != nil {
		return err
	}
	return errors.Join(syncPath(i.ws.Path(name)), syncPath(i.ws.Path(filepath.Dir(name))))
}
