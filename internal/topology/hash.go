package topology

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"sort"
)

// HashKey places a key: the first 8 bytes, big-endian, of the SHA-256 of its
// canonical bytes. Those are a uuid's 16 bytes, or a text's UTF-8.
func HashKey(canonical []byte) uint64 {
	sum := sha256.Sum256(canonical)
	return binary.BigEndian.Uint64(sum[:])
}

// HashInteger places an integer key of any width, by its 8 big-endian bytes.
func HashInteger(key int64) uint64 {
	var canonical [8]byte
	binary.BigEndian.PutUint64(canonical[:], uint64(key))
	return HashKey(canonical[:])
}

// ShardOf returns the shard that owns a key's hash.
func (t *Topology) ShardOf(hash uint64) int {
	return sort.Search(len(t.Shards), func(i int) bool { return t.Shards[i].Start > hash }) - 1
}

// Range is the hashes that a shard owns, both ends included.
type Range struct{ First, Last uint64 }

// RangeOf returns the hashes that a shard owns.
func (t *Topology) RangeOf(shard int) Range {
	owned := Range{First: t.Shards[shard].Start, Last: math.MaxUint64}
	if shard+1 < len(t.Shards) {
		owned.Last = t.Shards[shard+1].Start - 1
	}
	return owned
}
