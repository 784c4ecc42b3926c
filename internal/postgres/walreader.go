package postgres

import (
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"zoneproof/internal/wal"
)

// walReader reads one timeline's records from pg_wal, for the two questions
// that PostgreSQL can't be asked: see repairTimelines and SettledPosition.
type walReader struct {
	dir string
	at  wal.Position

	segment      []byte
	segmentStart wal.LSN
	previous     wal.LSN // start of the last record read, or zero
}

const walPageBytes = 8192

// next steps over one record. It returns io.EOF if no whole record is there.
func (r *walReader) next() error {
	const (
		headerBytes                               = 24
		previousAt, infoAt, managerAt, checksumAt = 8, 16, 17, 20
		xlogManager, switchInfo                   = 0, 0x40
	)
	if err := r.enterPage(); err != nil {
		return err
	}
	start, header := r.at.LSN, make([]byte, 0, headerBytes)
	if err := r.read(headerBytes, func(piece []byte) { header = append(header, piece...) }); err != nil {
		return err
	}
	length := int(native.Uint32(header))
	if length < headerBytes || !r.follows(wal.LSN(native.Uint64(header[previousAt:]))) {
		return io.EOF
	}
	var checksum uint32
	add := func(piece []byte) { checksum = crc32.Update(checksum, castagnoli, piece) }
	if err := r.read(length-headerBytes, add); err != nil {
		return err
	}
	if add(header[:checksumAt]); checksum != native.Uint32(header[checksumAt:]) {
		return io.EOF
	}
	alignment := wal.LSN(8)
	if header[managerAt] == xlogManager && header[infoAt]&0xf0 == switchInfo {
		alignment = wal.SegmentBytes
	}
	r.previous, r.at.LSN = start, (r.at.LSN+alignment-1)/alignment*alignment
	return nil
}

func (r *walReader) follows(previous wal.LSN) bool { return r.previous == 0 || r.previous == previous }

// read passes count bytes to take, leaving out page headers.
func (r *walReader) read(count int, take func([]byte)) error {
	for count > 0 {
		if err := r.enterPage(); err != nil {
			return err
		}
		n := min(count, int(walPageBytes-r.at.LSN%walPageBytes))
		take(r.segment[r.at.LSN-r.segmentStart:][:n])
		count, r.at.LSN = count-n, r.at.LSN+wal.LSN(n)
	}
	return nil
}

// enterPage loads the current page and moves past its header. A page of a
// recycled segment that hasn't been written again still bears its old address.
func (r *walReader) enterPage() error {
	const addressAt, pageHeaderBytes, segmentHeaderBytes = 8, 24, 40
	if start := r.at.LSN / wal.SegmentBytes * wal.SegmentBytes; r.segment == nil || start != r.segmentStart {
		segment, err := os.ReadFile(filepath.Join(r.dir, wal.SegmentName(r.at.Epoch, start)))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		r.segment, r.segmentStart = segment, start
	}
	page := r.at.LSN / walPageBytes * walPageBytes
	offset := int(page - r.segmentStart)
	if len(r.segment) < offset+walPageBytes || wal.LSN(native.Uint64(r.segment[offset+addressAt:])) != page {
		return io.EOF
	}
	if r.at.LSN == r.segmentStart {
		r.at.LSN += segmentHeaderBytes
	} else if r.at.LSN == page {
		r.at.LSN += pageHeaderBytes
	}
	return nil
}

// hasFirstRecord reports whether the record that opens an epoch is whole. It is
// an end-of-recovery record and names its timeline, so an old record, in the
// unwritten part of a recycled page, can't pass for it.
func (i *Instance) hasFirstRecord(fork wal.Position) (bool, error) {
	const recordBytes, timelineAt = 50, 34
	var record []byte
	reader := walReader{dir: i.WALDir(), at: fork}
	err := reader.next()
	if err == nil {
		reader.at = fork
		err = reader.read(recordBytes, func(piece []byte) { record = append(record, piece...) })
	}
	if err != nil {
		return false, unlessEOF(err)
	}
	return native.Uint32(record) == recordBytes && native.Uint32(record[timelineAt:]) == uint32(fork.Epoch), nil
}

// endOfWAL returns the end of the last of the records that begin at start.
func (i *Instance) endOfWAL(start wal.Position) (wal.Position, error) {
	reader := walReader{dir: i.WALDir(), at: start}
	for {
		end := reader.at
		if err := reader.next(); err != nil {
			return end, unlessEOF(err)
		}
	}
}

func unlessEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
