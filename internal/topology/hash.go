package topology

import (
	"crypto/sha256"
	"encoding/binary"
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
