package execute

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"zoneproof/internal/router/pgmsg"
)

const (
	// spoolMemory is how much a spool keeps in memory. The rest is in a file.
	spoolMemory = 32 << 10
	// maxSpooled bounds a router's files together. Each counts in whole extents,
	// which bounds their number too.
	maxSpooled  = 4 << 30
	spoolExtent = 4 << 20

	trailerBytes = 4
)

// spool holds messages, each followed by its size, so that they can be read in
// either direction.
type spool struct {
	// shared counts the extents of all spools, and charged this one's.
	shared  *atomic.Int64
	charged int64

	file *os.File
	size int64
	// window has the bytes from start on: at first those not yet written, then those last read.
	window []byte
	start  int64
}

func (sp *spool) add(m pgmsg.Message) error {
	sp.window = binary.BigEndian.AppendUint32(append(sp.window, m...), uint32(len(m)))
	if sp.size = sp.start + int64(len(sp.window)); len(sp.window) < spoolMemory {
		return nil
	}
	return sp.write()
}

// finish follows the last add.
func (sp *spool) finish() error {
	if sp.file == nil {
		return nil
	}
	err := sp.write()
	sp.window = nil
	return err
}

func (sp *spool) write() (err error) {
	extents := sp.size/spoolExtent + 1
	total := sp.shared.Add(extents - sp.charged)
	if sp.charged = extents; total > maxSpooled/spoolExtent {
		return pgmsg.PastLimit("bytes that a router holds for cursors and COPY", maxSpooled,
			"Close some cursors, or read the rows in pages, by key. Before a large COPY, commit the transaction's DDL or TRUNCATE.")
	}
	if sp.file == nil {
		if sp.file, err = os.CreateTemp("", "zoneproof-cursor-"); err != nil {
			return spoolError(err)
		}
		if err := os.Remove(sp.file.Name()); err != nil {
			return spoolError(err)
		}
	}
	if _, err := sp.file.Write(sp.window); err != nil {
		return spoolError(err)
	}
	sp.window, sp.start = sp.window[:0], sp.size
	return nil
}

func spoolError(err error) error {
	e := pgmsg.NewError("58030", "the router cannot keep the rows: %v", err)
	e.Hint = "Give the router room in its TMPDIR."
	return e
}

// read returns bytes that last until the next read.
func (sp *spool) read(offset int64, size int) ([]byte, error) {
	if offset < sp.start || offset+int64(size) > sp.start+int64(len(sp.window)) {
		sp.start = offset
		if cap(sp.window) != max(size, spoolMemory) {
			sp.window = make([]byte, max(size, spoolMemory))
		}
		n, err := sp.file.ReadAt(sp.window[:cap(sp.window)], offset)
		if sp.window = sp.window[:n]; n < size {
			return nil, spoolError(fmt.Errorf("%w: %w", io.ErrUnexpectedEOF, err))
		}
	}
	return sp.window[offset-sp.start:][:size], nil
}

// after returns the message at an offset, and the offset of the next.
func (sp *spool) after(offset int64) (pgmsg.Message, int64, error) {
	header, err := sp.read(offset, pgmsg.HeaderBytes)
	if err != nil {
		return nil, offset, err
	}
	size := 1 + int(binary.BigEndian.Uint32(header[1:]))
	m, err := sp.read(offset, size)
	if err != nil {
		return nil, offset, err
	}
	return m, offset + int64(size) + trailerBytes, nil
}

// before returns the offset of the message that ends at an offset.
func (sp *spool) before(offset int64) (int64, error) {
	trailer, err := sp.read(offset-trailerBytes, trailerBytes)
	if err != nil {
		return offset, err
	}
	return offset - trailerBytes - int64(binary.BigEndian.Uint32(trailer)), nil
}

func (sp *spool) close() {
	if sp.file != nil {
		_ = sp.file.Close() // nothing in it is wanted
	}
	sp.shared.Add(-sp.charged)
	*sp = spool{shared: sp.shared}
}
