package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math"

	"github.com/fxamacker/cbor/v2"

	"zoneproof/internal/wal"
)

const format = 1

// stored is a ledger as it is saved and sent: CBOR, and then the CRC-32 of that.
type stored struct {
	Format     int
	Position   wal.Position
	Since      wal.LSN
	Seeded     bool
	Young      bool
	Relations  []storedRelation
	Commits    map[uint32]Commits
	Multixacts multixacts
}

type storedRelation struct {
	File      wal.File
	Resized   wal.LSN
	Committed bool
	Chunks    [][]Entry
	Sums      [][]Sum
}

var decoding, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32}.DecMode()

func (s *stored) encode() ([]byte, error) {
	data, err := cbor.Marshal(s)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)), err
}

func decode(data []byte) (*stored, error) {
	end := len(data) - crc32.Size
	if end <= 0 || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return nil, errors.New("its checksum is wrong")
	}
	var s stored
	if err := decoding.Unmarshal(data[:end], &s); err != nil {
		return nil, err
	}
	if s.Format != format {
		return nil, fmt.Errorf("it has format %d, and this release reads format %d", s.Format, format)
	}
	return &s, nil
}

func (s *stored) ledger() *ledger {
	l := newLedger(s.Since)
	l.seeded, l.redo = s.Seeded, s.Position.LSN
	maps.Copy(l.commits, s.Commits)
	l.multixacts = s.Multixacts
	for _, stored := range s.Relations {
		r := l.relation(stored.File)
		r.resized, r.committed = stored.Resized, stored.Committed
		r.entries, r.sums = columnOf(stored.Chunks), columnOf(stored.Sums)
	}
	return l
}

// unseed leaves only what holds for every seat. It changes the chunks in place.
func (s *stored) unseed() {
	s.Seeded = false
	for number, commits := range s.Commits {
		commits.Earlier = 0
		s.Commits[number] = commits
	}
	for at, r := range s.Relations {
		s.Relations[at].Sums = nil
		for _, entries := range r.Chunks {
			for i, entry := range entries {
				if entry&seeded != 0 {
					entries[i] = 0
				}
			}
		}
	}
}
