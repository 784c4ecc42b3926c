package restore

import (
	"fmt"
	"time"

	"zoneproof/internal/backup"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// dater corrects the dates of records, which it must be given in order. A chunk's Latest bounds those that a wrong clock has put in the future.
type dater struct{ chunks []backup.Chunk }

func (d *dater) date(at wal.LSN, written time.Time) time.Time {
	for len(d.chunks) > 0 && d.chunks[0].To <= at {
		d.chunks = d.chunks[1:]
	}
	for _, chunk := range d.chunks {
		if chunk.From > at {
			break
		}
		if at < chunk.To && chunk.Latest != 0 && chunk.Latest < written.UnixMicro() {
			written = time.UnixMicro(chunk.Latest)
		}
	}
	return written
}

// misorder looks for WAL that follows a cut, but is dated well before the moment. Times are in microseconds since 1970.
type misorder struct {
	// kept is the latest date within the cut, and passed the latest such beyond it.
	kept, passed int64
}

func (m *misorder) see(date int64, within bool, at time.Time) {
	if within {
		m.kept = max(m.kept, date)
	} else if date < at.Add(-skew).UnixMicro() {
		m.passed = max(m.passed, date)
	}
}

// requireOrder refuses a cut that a clock may have brought about by running ahead. A date that is earlier than even
// the cut's own is of a clock that was behind, which does no harm.
func (s *shard) requireOrder(at time.Time) error {
	for _, chunk := range s.chunks {
		if chunk.To <= s.cut && chunk.Latest <= at.UnixMicro() || chunk.From >= s.cut {
			s.misorder.see(chunk.Latest, chunk.To <= s.cut, at)
		}
	}
	if s.misorder.passed <= max(s.misorder.kept, s.head.Since.UnixMicro()) {
		return nil
	}
	return fmt.Errorf("%s cannot be restored: a clock of shard %d was set back, so a commit that is dated later comes before one of %s: choose a moment before that clock went wrong, or after the time that it showed",
		wire.MomentOf(at), s.number, wire.MomentOf(time.UnixMicro(s.misorder.passed)))
}
