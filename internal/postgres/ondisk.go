package postgres

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"zoneproof/internal/wal"
)

// This file reads the two things that must be known while PostgreSQL is
// stopped. Layouts are those of PostgreSQL 18 on 64-bit machines.

var (
	native     = binary.NativeEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// control is what matters here of pg_control.
type control struct {
	cleanlyStopped bool
	// epoch is the latest that the data files depend on.
	epoch wal.Epoch
}

func readControl(dir string) (control, error) {
	const (
		version                                     = 1800
		versionAt, stateAt                          = 8, 16
		checkpointTimelineAt, minRecoveryTimelineAt = 48, 144
		checksumAt                                  = 292
		shutDown, shutDownInRecovery                = 1, 2
	)
	path := filepath.Join(dir, "global", "pg_control")
	data, err := os.ReadFile(path)
	if err != nil {
		return control{}, err
	}
	field := func(at int) uint32 { return native.Uint32(data[at:]) }
	if len(data) < checksumAt+4 || field(versionAt) != version ||
		field(checksumAt) != crc32.Checksum(data[:checksumAt], castagnoli) {
		return control{}, fmt.Errorf("%s is damaged, or not from PostgreSQL %s", path, majorVersion)
	}
	return control{
		cleanlyStopped: field(stateAt) == shutDown || field(stateAt) == shutDownInRecovery,
		epoch:          wal.Epoch(max(field(checkpointTimelineAt), field(minRecoveryTimelineAt))),
	}, nil
}

// hasFirstRecord reports whether the end-of-recovery record that opens an epoch
// is whole. It names its timeline, so old bytes in a recycled segment can't pass for it.
func hasFirstRecord(dir string, epoch wal.Epoch, fork wal.LSN) (bool, error) {
	const (
		recordBytes, headerBytes       = 50, 24
		infoAt, managerAt, checksumAt  = 16, 17, 20
		timelineAt                     = 34
		xlogManager, endOfRecoveryInfo = 0, 0x90
	)
	record, err := readWAL(dir, epoch, fork, recordBytes)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	checksum := crc32.Update(crc32.Checksum(record[headerBytes:], castagnoli), castagnoli, record[:checksumAt])
	return native.Uint32(record) == recordBytes && native.Uint32(record[checksumAt:]) == checksum &&
		record[managerAt] == xlogManager && record[infoAt] == endOfRecoveryInfo &&
		native.Uint32(record[timelineAt:]) == uint32(epoch), nil
}

// readWAL reads bytes of records, leaving out page headers.
func readWAL(dir string, epoch wal.Epoch, at wal.LSN, count int) ([]byte, error) {
	const pageBytes, pageHeaderBytes, segmentHeaderBytes = 8192, 24, 40
	data := make([]byte, count)
	for rest := data; len(rest) > 0; {
		if at%wal.SegmentBytes == 0 {
			at += segmentHeaderBytes
		} else if at%pageBytes == 0 {
			at += pageHeaderBytes
		}
		segment, err := os.Open(filepath.Join(dir, wal.SegmentName(epoch, at)))
		if err != nil {
			return nil, err
		}
		n, err := segment.ReadAt(rest[:min(len(rest), int(pageBytes-at%pageBytes))], int64(at%wal.SegmentBytes))
		if err := errors.Join(err, segment.Close()); err != nil {
			return nil, err
		}
		rest, at = rest[n:], at+wal.LSN(n)
	}
	return data, nil
}
