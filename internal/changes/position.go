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
func (p Position) InSnapshot() bool { return p.Commit%2 == 1 && p.Ordinal <= MostLines }

// Records start only at multiples of alignment. So just before one there is a second way to write
// a position that is Reached, and its Ordinal is free to name a shard. Release 0.1.0 reads it as the same place.
const (
	alignment  = 8
	firstShard = 0xFFFF0000
)

// MostLines is the highest Ordinal that counts lines.
const MostLines = firstShard - 1

// IsLine says that p has the form of a line's position, outside a snapshot.
func (p Position) IsLine() bool { return p.Commit%alignment == 0 && p != Position{} }

// Of returns the same place with its shard's number, if it has such a form.
func (p Position) Of(shard int) Position {
	if p.Commit%alignment != alignment-1 || p.InSnapshot() {
		return p
	}
	return Position{Commit: p.Commit - 1, Ordinal: firstShard + uint32(shard)}
}

// LastOf is Of for the last line of a snapshot, which must have the Commit of the others.
// An earlier release takes that form for the inside of a snapshot, and so refuses it.
func (p Position) LastOf(shard int) Position {
	return Position{Commit: p.Commit, Ordinal: firstShard + uint32(shard)}
}

// On undoes Of and LastOf. It fails for a position that names another shard.
func (p Position) On(shard int) (Position, error) {
	plain := Reached(p.Commit - p.Commit%alignment + alignment)
	if p.Commit%alignment < alignment-2 || p.Ordinal < firstShard || p == plain {
		return p, nil
	}
	if named := int(p.Ordinal - firstShard); named != shard {
		return Position{}, fmt.Errorf("%w: that is a position of shard %d", ErrRefused, named)
	}
	return plain, nil
}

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
