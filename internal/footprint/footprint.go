// Package footprint says which rows a statement or a transaction may use, so that
// only those that share a key wait for each other (rules 19 and 20).
package footprint

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"slices"
)

// Footprint errs only by being too large. The zero value has no rows.
type Footprint struct {
	// Keys has a mark for each, and ends at its first zero. More count as every key.
	Keys   [16]uint32
	Tables Tables
}

// The marks that no key has.
const (
	unsharded uint32 = iota + 1
	sessionLocks
	everything = math.MaxUint32
)

var (
	// Everything overlaps all but an empty footprint.
	Everything = Footprint{Keys: [16]uint32{everything}}
	// Unsharded stands for the unsharded tables, large objects and system catalogs.
	Unsharded = Footprint{Keys: [16]uint32{unsharded}}
	// SessionLocks stands for the advisory locks of all sessions.
	SessionLocks = Footprint{Keys: [16]uint32{sessionLocks}}
)

// AddKey adds the rows of the key that has a hash.
func (f *Footprint) AddKey(hash uint64) { f.add(MarkOf(hash)) }

// MarkOf stands for the key that has a hash. It is never zero.
func MarkOf(hash uint64) uint32 {
	return min(max(uint32(hash), sessionLocks+1), everything-1) // the high bits choose the shard
}

// Add adds all of another's rows.
func (f *Footprint) Add(other *Footprint) {
	if f.Empty() {
		f.Tables = other.Tables
	} else if !other.Empty() {
		f.Tables.add(&other.Tables)
	}
	for _, mark := range other.Marks() {
		f.add(mark)
	}
}

func (f *Footprint) add(mark uint32) {
	switch marks := f.Marks(); {
	case f.EveryKey() || slices.Contains(marks, mark):
	case mark == everything || len(marks) == len(f.Keys):
		f.Keys = Everything.Keys
	default:
		f.Keys[len(marks)] = mark
	}
}

// Empty reports whether it has no rows.
func (f *Footprint) Empty() bool { return f.Keys[0] == 0 }

// EveryKey reports whether it has no list of keys, and so counts as using all.
func (f *Footprint) EveryKey() bool { return f.Keys[0] == everything }

// OnlyKeys reports whether it has some rows of sharded tables, all by their keys, and nothing else.
func (f *Footprint) OnlyKeys() bool {
	return !f.Empty() && !f.EveryKey() && slices.Min(f.Marks()) > sessionLocks
}

// SeveralKeys reports whether it has more than one.
func (f *Footprint) SeveralKeys() bool { return f.EveryKey() || f.Keys[1] != 0 }

// Overlaps reports whether two footprints may share a key.
func (f *Footprint) Overlaps(other *Footprint) bool {
	if f.EveryKey() || other.EveryKey() {
		return !f.Empty() && !other.Empty()
	}
	theirs := other.Marks()
	return slices.ContainsFunc(f.Marks(), func(mark uint32) bool { return slices.Contains(theirs, mark) })
}

// Meets reports whether two footprints may share both a key and a table.
func (f *Footprint) Meets(other *Footprint) bool {
	tables := Affected{Catalog: other.Tables.Catalog, Marks: beforeZero(other.Tables.Marks[:])}
	return f.Overlaps(other) && (other.Tables.Any() || tables.Includes(&f.Tables))
}

// Marks lists those of its keys.
func (f *Footprint) Marks() []uint32 { return beforeZero(f.Keys[:]) }

func beforeZero(marks []uint32) []uint32 {
	if end := slices.Index(marks, 0); end >= 0 {
		return marks[:end]
	}
	return marks
}

// Text has the keys, in up to 128 hexadecimal digits.
func (f *Footprint) Text() string {
	data, _ := binary.Append(nil, binary.BigEndian, f.Marks()) // numbers always encode
	return hex.EncodeToString(data)
}

// Parse undoes Text. It takes what it can't read for Everything.
func Parse(text string) (f Footprint) {
	const markBytes = 4
	data, err := hex.DecodeString(text)
	if err != nil || len(data)%markBytes != 0 {
		return Everything
	}
	for mark := range slices.Chunk(data, markBytes) {
		f.add(binary.BigEndian.Uint32(mark))
	}
	return f
}
