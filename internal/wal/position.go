// Package wal names places in PostgreSQL's write-ahead log and reads the
// framing of its records.
package wal

import (
	"cmp"
	"fmt"
)

// LSN is a byte offset in the write-ahead log.
type LSN uint64

// ParseLSN reads PostgreSQL's X/X notation.
func ParseLSN(text string) (LSN, error) {
	var high, low uint32
	if _, err := fmt.Sscanf(text, "%X/%X", &high, &low); err != nil {
		return 0, fmt.Errorf("parse LSN %q: %w", text, err)
	}
	return LSN(high)<<32 | LSN(low), nil
}

func (l LSN) String() string { return fmt.Sprintf("%X/%X", uint64(l>>32), uint64(l&0xffffffff)) }

// Epoch numbers a shard's elections. An epoch has at most one primary, whose
// PostgreSQL timeline has the same number.
type Epoch uint32

// FoundingEpoch is the timeline that initdb writes. It never has a primary.
const FoundingEpoch Epoch = 1

// Position is the epoch of a seat's last complete, flushed record, then that
// record's end. The zero Position is that of a seat with no data.
type Position struct {
	Epoch Epoch `json:"epoch"`
	LSN   LSN   `json:"lsn"`
}

// Compare orders positions by epoch, then by LSN.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, q.Epoch), cmp.Compare(p.LSN, q.LSN))
}

// Before reports whether p is lower than q.
func (p Position) Before(q Position) bool { return p.Compare(q) < 0 }

// Max returns the higher of p and q.
func (p Position) Max(q Position) Position {
	if p.Before(q) {
		return q
	}
	return p
}

func (p Position) String() string { return fmt.Sprintf("%d:%s", p.Epoch, p.LSN) }

// History lists where each earlier epoch of a primary's log ends, oldest first.
// An epoch that left no record in this log is absent.
type History []Position

// Contains reports whether a log that ends at p is a prefix of the log of the
// primary that has this history and leads epoch current.
func (h History) Contains(p Position, current Epoch) bool {
	for _, end := range h {
		if end.Epoch == p.Epoch {
			return p.LSN <= end.LSN
		}
	}
	return p.Epoch == current
}

// EpochAt returns the epoch that wrote the byte at lsn.
func (h History) EpochAt(lsn LSN, current Epoch) Epoch {
	for _, end := range h {
		if lsn < end.LSN {
			return end.Epoch
		}
	}
	return current
}

// Shared returns where two logs part. Each history must end with its log's own position.
func (h History) Shared(other History) (shared LSN) {
	for i := range min(len(h), len(other)) {
		if h[i].Epoch != other[i].Epoch {
			break
		}
		if shared = min(h[i].LSN, other[i].LSN); h[i] != other[i] {
			break
		}
	}
	return shared
}

// Fork is where the primary's own epoch begins.
func (h History) Fork() LSN {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1].LSN
}

// SegmentBytes is the size of one WAL file. A change of timeline copies one
// segment and streams it again, so small segments shorten a failover.
const SegmentBytes = 1 << 20

// SegmentName is the file in pg_wal that holds lsn on the epoch's timeline.
func SegmentName(epoch Epoch, lsn LSN) string {
	return fmt.Sprintf("%08X%08X%08X", uint32(epoch), uint64(lsn>>32), uint64(lsn&0xffffffff)/SegmentBytes)
}
