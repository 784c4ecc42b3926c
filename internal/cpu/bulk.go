package cpu

import (
	"sync/atomic"
	"time"
)

// To relay, check and decode a bulk write, goroutines run for many milliseconds on end. While they have every thread, the
// runtime looks at the network only every 10 ms, and each of a sale's messages waits for that (journal/decisions/bulk.md).
const (
	// bulkRate, in bytes a second, is more WAL than a shard's busiest sale writes.
	bulkRate    = 8 << 20
	bulkThreads = 2
	bulkSamples = int(3 * time.Second / fitInterval)
)

var relayed atomic.Int64

// NoteWAL counts bytes that a relay carries.
func NoteWAL(bytes int) { relayed.Add(int64(bytes)) }

type bulkFit struct{ loan loan }

// next takes the bytes a second, and returns how many threads to add.
func (f *bulkFit) next(rate float64) int {
	return f.loan.next(rate > bulkRate, bulkThreads, bulkSamples)
}
