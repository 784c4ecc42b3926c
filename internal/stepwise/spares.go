package stepwise

import "sync"

// A fresh megabyte must be zeroed, faulted in and collected, which costs more than to encrypt and send it. So those
// who pass one large value after another share their buffers. A collection frees the idle ones.

const (
	// Buffers over leastSpare are kept, in pools that are that many bytes apart.
	leastSpare = 256 << 10
	mostSpare  = 8 << 20
)

var spares [mostSpare/leastSpare + 1]sync.Pool

// Make returns an empty buffer with at least some room, which need not be zeroed.
func Make(room int) []byte {
	if room <= leastSpare || room > mostSpare {
		return make([]byte, 0, room)
	}
	class := (room + leastSpare - 1) / leastSpare
	if spare, ok := spares[class].Get().(*[]byte); ok {
		return (*spare)[:0]
	}
	return make([]byte, 0, class*leastSpare)
}

// Recycle offers a buffer to Make, Grow and Append. Nothing may use any of it afterwards, up to its capacity.
func Recycle(b []byte) {
	if cap(b) > leastSpare && cap(b) <= mostSpare {
		spares[cap(b)/leastSpare].Put(new(b))
	}
}
