package changes

import (
	"cmp"
	"fmt"
	"math"
	"strconv"

	"zoneproof/internal/wal"
)

// Position is a place in one shard's stream, the same on every seat (rule 14).
// The zero Position comes before all others.
//
// Records of the WAL start at even positions, which leaves the odd ones to name
// the places between transactions, and the lines of a snapshot taken there.
type Position struct {
	// Commit is the start of the transaction's commit record.
	Commit wal.LSN
	// Ordinal counts the transaction's lines, from 1.
	Ordinal uint32
}

// PositionBytes is the width of a position's text.
const PositionBytes = 25

// Reached is the position that follows every commit whose record starts before lsn.
func Reached(lsn wal.LSN) Position { return Position{Commit: lsn - 1, Ordinal: math.MaxUint32} }

// Resume is where a decoder must start in order to yield all that follows p.
func (p Position) Resume() wal.LSN { return p.Commit + p.Commit%2 }

// InSnapshot says that p is inside a snapshot, which cannot be resumed.
func (p Position) InSnapshot() bool { return p.Commit%2 == 1 && p.Ordinal != math.MaxUint32 }

// Compare orders positions as their texts sort.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Commit, q.Commit), cmp.Compare(p.Ordinal, q.Ordinal))
}

// Before reports whether p is lower than q.
func (p Position) Before(q Position) bool { return p.Compare(q) < 0 }

// Append adds the position's text to a buffer.
func (p Position) Append(buffer []byte) []byte {
	return appendHex(append(appendHex(buffer, uint64(p.Commit), 64), '-'), uint64(p.Ordinal), 32)
}

func appendHex(buffer []byte, value uint64, bits int) []byte {
	for bits -= 4; bits >= 0; bits -= 4 {
		buffer = append(buffer, "0123456789ABCDEF"[value>>bits&15])
	}
	return buffer
}

func (p Position) String() string { return string(p.Append(nil)) }

// ParsePosition reads a position's text.
func ParsePosition(text string) (Position, error) {
	if len(text) == PositionBytes {
		commit, _ := strconv.ParseUint(text[:16], 16, 64)
		ordinal, _ := strconv.ParseUint(text[17:], 16, 32)
		if p := (Position{Commit: wal.LSN(commit), Ordinal: uint32(ordinal)}); p.String() == text {
			return p, nil
		}
	}
	return Position{}, fmt.Errorf("%q is not a position; copy one from a line of the stream", text)
}

// MarshalText implements encoding.TextMarshaler.
func (p Position) MarshalText() ([]byte, error) { return p.Append(nil), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Position) UnmarshalText(text []byte) (err error) {
	*p, err = ParsePosition(string(text))
	return err
}
