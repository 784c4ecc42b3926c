package footprint

import (
	"hash/crc32"
	"slices"
)

// MaxTables is how many tables a footprint can name.
const MaxTables = 8

// Tables are those that a request may use. The zero value stands for any.
type Tables struct {
	// Catalog is the version in which they have the names that gave the marks.
	Catalog uint64
	// Marks ends at its first zero.
	Marks [MaxTables]uint32
}

// TableMark stands for a table's name.
func TableMark(schema, name string) uint32 {
	return max(crc32.ChecksumIEEE([]byte(schema+"\x00"+name)), 1)
}

// TablesOf stands for any table if it is given none, or too many.
func TablesOf(catalog uint64, marks []uint32) (t Tables) {
	if 0 < len(marks) && len(marks) <= MaxTables {
		t.Catalog = catalog
		copy(t.Marks[:], marks)
	}
	return t
}

// Any reports whether they stand for every table.
func (t *Tables) Any() bool { return t.Marks[0] == 0 }

func (t *Tables) add(other *Tables) {
	if t.Any() || other.Any() || t.Catalog != other.Catalog {
		*t = Tables{}
		return
	}
	marks := append(make([]uint32, 0, 2*MaxTables), beforeZero(t.Marks[:])...)
	for _, mark := range beforeZero(other.Marks[:]) {
		if !slices.Contains(marks, mark) {
			marks = append(marks, mark)
		}
	}
	*t = TablesOf(t.Catalog, marks)
}

// Affected are the tables in which a prepared part can change what a request finds.
// The zero value stands for all.
type Affected struct {
	// Catalog is as in Tables.
	Catalog uint64
	Marks   []uint32
}

// Includes reports whether one of a request's tables may be among them.
func (a *Affected) Includes(t *Tables) bool {
	return t.Any() || a.Catalog == 0 || a.Catalog != t.Catalog ||
		slices.ContainsFunc(beforeZero(t.Marks[:]), func(mark uint32) bool { return slices.Contains(a.Marks, mark) })
}
