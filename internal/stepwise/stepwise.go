// Package stepwise copies bytes that may be as large as a client's row.
//
// Go can't interrupt one copy, nor the growth of a slice, and a collection stops every other
// thread until it ends. With fresh memory that takes a millisecond for each megabyte, and far longer on a busy
// machine. Peers would take the process for lost meanwhile, so these functions copy in steps.
package stepwise

import (
	"runtime"
	"slices"
)

const (
	stepBytes = 1 << 20
	// spareBytes is the room that a large result has left, so that a plain append of a few fields doesn't copy it.
	spareBytes = 256 << 10
)

// Append is the builtin.
func Append[Bytes ~[]byte, From ~[]byte | ~string](to Bytes, from From) Bytes {
	if size := len(to) + len(from); size <= leastSpare || size <= min(cap(to), stepBytes) {
		return append(to, from...)
	}
	return appendInSteps(Grow(to, len(from)), from)
}

// Grow is slices.Grow.
func Grow[Bytes ~[]byte](b Bytes, more int) Bytes {
	switch size := len(b) + more; {
	case size <= leastSpare || size <= min(cap(b), stepBytes):
		return slices.Grow(b, more)
	case size <= stepBytes:
		return append(Bytes(Make(max(size, len(b)+len(b)/4))), b...)
	case size+spareBytes <= cap(b):
		return b
	default:
		return appendInSteps(Bytes(Make(max(size, len(b)+len(b)/2)+2*spareBytes)), b)
	}
}

// Clone is slices.Clone.
func Clone[Bytes ~[]byte](b Bytes) Bytes { return Append(b[:0:0], b) }

// Copy is the builtin, for a target that is long enough and starts no later than its source.
func Copy(to, from []byte) { appendInSteps(to[:0:len(to)], from) }

func appendInSteps[Bytes ~[]byte, From ~[]byte | ~string](to Bytes, from From) Bytes {
	for ; len(from) > stepBytes; from = from[stepBytes:] {
		to = append(to, from[:stepBytes]...)
		runtime.Gosched()
	}
	return append(to, from...)
}
