package wire

import (
	"time"

	"zoneproof/internal/owners"
)

// IndexID names a global index. It is the same on every shard, and is never used again.
type IndexID uint32

// Date orders the writes of an entry against the sweeps of its rows' shard (rule 21). Routers
// take it from their clocks, in milliseconds. A wrong one costs time, never an entry.
type Date int64

// Value stands for a value of an indexed column. The shard that owns its hash keeps its entries.
type Value struct {
	_     struct{} `cbor:",toarray"`
	Index IndexID
	Hash  uint64
}

// Entry says that some shard may have a row with a value. From a node it is one that a
// transaction needs, and has the least date that will do.
type Entry struct {
	_     struct{} `cbor:",toarray"`
	Value Value
	Date  Date
}

// MaxEntries bounds those in one message. A node writes that many in a few milliseconds.
const MaxEntries = 1024

// AddEntries stores entries that point to a shard. Each keeps the latest date that it was given.
type AddEntries struct {
	Shard   int
	Entries []Entry
}

// FindEntries asks which shards may have rows with some values. A fresh replica answers it too.
type FindEntries struct {
	Values []Value
	// Primary forbids that.
	Primary bool `cbor:",omitempty"`
	// Async is for an asynchronous index, and goes with Primary. The answer also names the shards whose entries may be too late for it.
	Async *Demand `cbor:",omitempty"`
}

// Found answers FindEntries.
type Found struct {
	Shards []int `cbor:",omitempty"`
	// Unknown says that an index is not open here, so any shard may have such rows.
	Unknown bool `cbor:",omitempty"`
	// Before counts the prunes that had ended before the search, and After those that had begun by its end.
	Before, After Prunes
	// Lag is a replica's, as in a Standing, or the age of the oldest watermark that the answer rests on.
	Lag time.Duration `cbor:",omitempty"`
	// Shown stays in the node. It is no earlier than the tenure that the search saw.
	Shown owners.Tenure `cbor:"-"`
	// Tenures is a router's sum of those in which it found each value. A step that moves any raises it.
	Tenures owners.Tenure `cbor:"-"`
}

// Prunes counts a primary's calls of PruneEntries. Both numbers only rise, so sums over
// several shards are equal only if each shard's are.
type Prunes struct {
	_             struct{} `cbor:",toarray"`
	Epochs, Calls uint64
}

// Add includes the answer of another shard.
func (f *Found) Add(other *Found) {
	f.Shards, f.Unknown = append(f.Shards, other.Shards...), f.Unknown || other.Unknown
	f.Lag = max(f.Lag, other.Lag)
	f.Before.Epochs, f.Before.Calls = f.Before.Epochs+other.Before.Epochs, f.Before.Calls+other.Before.Calls
	f.After.Epochs, f.After.Calls = f.After.Epochs+other.After.Epochs, f.After.Calls+other.After.Calls
}

// RaiseFloor begins a sweep of the entries that point to a shard. Once that shard has answered,
// a row that it doesn't have yet will get an entry with Answer.Floor for a date, or a later one.
// It also removes the entries that it keeps for indexes that were dropped.
type RaiseFloor struct{ To Date }

// ScanValues asks for the hashes, from First on, of the values that a shard's rows have.
type ScanValues struct {
	Index IndexID
	First uint64
}

// Scanned answers ScanValues.
type Scanned struct {
	// Hashes has all up to Last, in rising order and 8 big-endian bytes each.
	Hashes []byte
	Last   uint64
}

// PruneEntries removes the entries in a range that point to a shard, are dated before
// Floor, and are not among Live.
type PruneEntries struct {
	Index IndexID
	Shard int
	Range owners.Range
	Floor Date
	Live  []uint64
}

func codeEntries(c *coder, entries *[]Entry) {
	for i := range length(c, entries) {
		(*entries)[i].code(c)
	}
}

func (e *Entry) code(c *coder) {
	number(c, &e.Value.Index)
	number(c, &e.Value.Hash)
	number(c, &e.Date)
}
