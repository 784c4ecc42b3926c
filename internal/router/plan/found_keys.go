package plan

import (
	"zoneproof/internal/catalog"
	"zoneproof/internal/owners"
)

// ShardsOfKeys returns the shards of the keys in a binary array whose elements have a type.
// It returns false if values of that type may equal a key that is spelled otherwise.
func ShardsOfKeys(m *owners.Map, key catalog.KeyType, elementType uint32, array []byte) (shards []int, ok bool) {
	keys := keySet{owners: m}
	if given := paramTypes[elementType]; given.key != key || given.array || given.numeric ||
		!keys.addBinaryArray(array, encoding{key: key, binary: true}) {
		return nil, false
	}
	if !keys.found {
		return nil, true
	}
	return append(keys.others, keys.shard), true
}
