package footprint

import "slices"

// maxListed bounds the memory that a transaction's keys take in its router.
const maxListed = 1 << 18

// List has the keys that a transaction changes, once they are too many for a Footprint.
type List struct {
	// hashes say which shard a key is on, and marks don't.
	hashes []uint64
	marks  []uint32
	// everyKey says that some are unknown, or that there are too many even for a List.
	everyKey bool
}

// AddKeys adds the keys that have these hashes.
func (l *List) AddKeys(hashes ...uint64) {
	if l.hasRoom(len(hashes)) {
		l.hashes = append(l.hashes, hashes...)
	}
}

// Add adds a footprint's keys. Hash is that of one of them, or zero.
func (l *List) Add(f *Footprint, hash uint64) {
	switch marks := f.Marks(); {
	case f.EveryKey():
		*l = List{everyKey: true}
	case len(marks) == 1 && hash != 0 && marks[0] == MarkOf(hash):
		l.AddKeys(hash)
	case l.hasRoom(len(marks)):
		l.marks = append(l.marks, marks...)
	}
}

func (l *List) hasRoom(more int) bool {
	if len(l.hashes)+len(l.marks)+more > maxListed {
		*l = List{everyKey: true}
	}
	return !l.everyKey
}

// Share has the marks of the keys that a transaction changes on one shard, in
// rising order. An empty one stands for every key.
type Share []uint32

// Shares divides the keys among shards.
func (l *List) Shares(shardOf func(hash uint64) int) map[int]Share {
	shares := map[int]Share{}
	for _, hash := range l.hashes {
		shard := shardOf(hash)
		shares[shard] = append(shares[shard], MarkOf(hash))
	}
	for shard, share := range shares {
		share = append(share, l.marks...)
		slices.Sort(share)
		shares[shard] = slices.Compact(share)
	}
	return shares
}

// Overlaps reports whether it may share a key with a footprint.
func (s Share) Overlaps(f *Footprint) bool {
	return len(s) == 0 || f.EveryKey() || slices.ContainsFunc(f.Marks(), func(mark uint32) bool {
		_, found := slices.BinarySearch(s, mark)
		return found
	})
}
