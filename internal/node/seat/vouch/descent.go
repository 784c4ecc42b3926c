package vouch

import (
	"hash/crc32"
	"slices"

	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// ReadDescent describes up to so many epochs of a log that ends in one. It is nil if the log can't tell.
func ReadDescent(dir wal.Dir, last wal.Epoch, most int) *wire.Descent {
	history, err := dir.History(last)
	if err != nil || len(history) == 0 {
		return nil
	}
	descent := &wire.Descent{History: history[max(len(history)-most, 0):], Openings: map[wal.Epoch]uint32{}}
	next := last
	for _, end := range slices.Backward(descent.History) {
		// That record has the time of the promotion.
		if data, _, err := dir.Excerpt(last, end.LSN, end.LSN+1, func(*wal.Record) {}); err == nil {
			descent.Openings[next] = crc32.ChecksumIEEE(data[end.LSN-end.LSN.PageStart():])
		}
		next = end.Epoch
	}
	return descent
}
