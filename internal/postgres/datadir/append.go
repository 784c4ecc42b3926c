package datadir

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"zoneproof/internal/wal"
)

// ErrRival ends an Appender, and leaves the log sound.
var ErrRival = errors.New("PostgreSQL is making a segment too")

// Appender adds to the log of a running standby, within its last epoch, as a walreceiver does: it makes
// each segment whole before it is in place, and syncs it before it begins the next. No walreceiver may be writing.
type Appender struct {
	dir Dir
	end wal.Position
	// segment is that of end, or nil.
	segment *os.File
	spares  *Spares
}

// Append begins where the log ends.
func (d Dir) Append(end wal.Position) *Appender {
	return &Appender{dir: d, end: end, spares: d.Spares(end.Epoch)}
}

// Branch begins an epoch where the log of a running standby ends, so that Append can go on in it. The fork's segment
// appears whole, since PostgreSQL would read even a short one in place of the old timeline's.
func (d Dir) Branch(epoch wal.Epoch, fork wal.Position) error {
	if err := d.Announce(epoch, fork, func() {}); err != nil || fork.LSN%wal.SegmentBytes == 0 {
		return err
	}
	content, err := os.ReadFile(filepath.Join(d.WALDir(), wal.SegmentName(fork.Epoch, fork.LSN)))
	if err != nil || len(content) != wal.SegmentBytes {
		return cmp.Or(err, errors.New("the fork's segment is cut short"))
	}
	clear(content[fork.LSN%wal.SegmentBytes:])
	made, err := d.makeSegments(string(content), wal.SegmentName(epoch, fork.LSN))
	if err == nil && len(made) == 0 {
		err = ErrRival
	}
	return err
}

// Write takes WAL that starts no later than the log ends. It leaves what is there untouched.
func (a *Appender) Write(start wal.LSN, data []byte) (err error) {
	if start > a.end.LSN {
		return errors.New("the WAL has a gap")
	}
	for data = data[min(int(a.end.LSN-start), len(data)):]; len(data) > 0 && err == nil; {
		if a.segment == nil {
			if a.segment, err = a.open(); err != nil {
				return err
			}
		}
		offset := int(a.end.LSN % wal.SegmentBytes)
		count := min(len(data), wal.SegmentBytes-offset)
		if _, err := a.segment.WriteAt(data[:count], int64(offset)); err != nil {
			return err
		}
		data, a.end.LSN = data[count:], a.end.LSN+wal.LSN(count)
		if offset+count == wal.SegmentBytes {
			err = a.closeSegment()
		}
	}
	return err
}

// Flush returns how much of the log is durable.
func (a *Appender) Flush() (wal.LSN, error) {
	if a.segment == nil {
		return a.end.LSN, nil
	}
	return a.end.LSN, unix.Fdatasync(int(a.segment.Fd()))
}

// Close flushes.
func (a *Appender) Close() error {
	defer a.spares.Close()
	return a.closeSegment()
}

func (a *Appender) closeSegment() error {
	if a.segment == nil {
		return nil
	}
	_, err := a.Flush()
	err = errors.Join(err, a.segment.Close())
	a.segment = nil
	return err
}

func (a *Appender) open() (*os.File, error) {
	name := wal.SegmentName(a.end.Epoch, a.end.LSN)
	if a.end.LSN%wal.SegmentBytes == 0 { // or else the log ends in it
		err := a.spares.Precede(a.end.LSN+1, true)
		if err == nil && !a.spares.covers(a.end.LSN) {
			_, err = a.dir.makeSegments(blankSegment(), name)
		}
		if err != nil {
			return nil, err
		}
	}
	return os.OpenFile(filepath.Join(a.dir.WALDir(), name), os.O_WRONLY, 0)
}
