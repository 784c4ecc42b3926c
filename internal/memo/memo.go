// Package memo remembers what has been worked out from the texts that keep coming, such as an application's statements.
//
// A text has one slot, which it takes from any other. So a lookup has no lock and writes nothing, unlike that of an LRU.
package memo

import (
	"crypto/sha256"
	"hash/maphash"
	"strings"
	"sync/atomic"
	"unsafe"
)

const (
	slots = 1 << 10
	// Of a longer text a Table keeps only the digest, and Texts nothing.
	maxTextBytes = 4 << 10
)

var seed = maphash.MakeSeed()

// Table is safe for concurrent use, and its zero value is empty.
type Table[V any] [slots]atomic.Pointer[entry[V]]

type entry[V any] struct {
	text     string
	digested bool
	value    V
}

// Get returns of(text). It must always be given the same pure function, whose result is small.
func (t *Table[V]) Get(text string, of func(string) V) V {
	key, digested := text, len(text) > maxTextBytes
	if digested {
		digest := sha256.Sum256(unsafe.Slice(unsafe.StringData(text), len(text)))
		key = string(digest[:])
	}
	slot := &t[maphash.String(seed, key)%slots]
	e := slot.Load()
	if e == nil || e.text != key || e.digested != digested {
		e = &entry[V]{strings.Clone(key), digested, of(text)} // it may be a small part of a large string
		slot.Store(e)
	}
	return e.value
}

// Texts has one copy of each.
type Texts Table[struct{}]

// Of returns string(text).
func (t *Texts) Of(text []byte) string {
	if len(text) == 0 || len(text) > maxTextBytes {
		return string(text)
	}
	slot := &t[maphash.Bytes(seed, text)%slots]
	e := slot.Load()
	if e == nil || e.text != string(text) {
		e = &entry[struct{}]{text: string(text)}
		slot.Store(e)
	}
	return e.text
}
