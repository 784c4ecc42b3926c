package copyrows

import (
	"sort"

	"zoneproof/internal/stepwise"
)

// A shard reports on a line before it is further past it than its socket, its
// buffers and its batch of 1,000 rows allow. A hand remembers at least this much.
const (
	rememberedBytes = 2 << 20
	rememberedRows  = 2048
)

// keptHandBytes is the largest buffer that an empty hand keeps.
const keptHandBytes = 2 * freeBytes

// Hand is one shard's part of the data.
type Hand struct {
	// Data is what is still to be sent. The caller then calls [Dealer.Empty].
	Data []byte
	// large counts the bytes of its rows that have needed room.
	large int

	// lines counts as the shard will.
	lines        uint64
	older, newer stretch
}

// stretch maps the shard's line numbers to the client's.
type stretch struct {
	// shifts has an entry wherever the difference between the two changes.
	shifts      []shift
	rows, bytes int
}

// shift says that the shard's lines after one are the client's lines after another.
type shift struct{ own, client uint64 }

// add takes a piece that follows so many of the client's lines.
func (h *Hand) add(data []byte, before uint64, p piece) {
	if h.newer.rows >= rememberedRows && h.newer.bytes >= rememberedBytes {
		h.older, h.newer = h.newer, stretch{shifts: h.older.shifts[:0]}
	}
	h.newer.note(shift{h.lines, before})
	h.newer.rows, h.newer.bytes = h.newer.rows+1, h.newer.bytes+len(data)
	if had := len(h.Data); had+len(data) > cap(h.Data) && had < freeBytes { // append would grow it by only a quarter
		h.Data = stepwise.Grow(h.Data, max(had, len(data)))
	}
	h.Data = stepwise.Append(h.Data, data)
	if h.lines > 0 || p.fault == nil {
		h.lines += uint64(p.lines)
		return
	}
	h.lines = uint64(p.linesIfFirst)
	h.newer.note(shift{p.fault.own, before + p.fault.client})
}

func (s *stretch) note(next shift) {
	if n := len(s.shifts); n == 0 || s.shifts[n-1].client-s.shifts[n-1].own != next.client-next.own {
		s.shifts = append(s.shifts, next)
	}
}

// ClientLine returns the client's number for a line that the shard has named.
func (h *Hand) ClientLine(line uint64) uint64 {
	for _, shifts := range [][]shift{h.newer.shifts, h.older.shifts} {
		if i := sort.Search(len(shifts), func(i int) bool { return shifts[i].own >= line }); i > 0 {
			return shifts[i-1].client + line - shifts[i-1].own
		}
	}
	return line // the header's
}
