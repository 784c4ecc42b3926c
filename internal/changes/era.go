package changes

import (
	"bytes"
	"math"
	"slices"
	"time"

	"zoneproof/internal/wal"
)

// A vouch can lose the end of the WAL, whose LSNs are then written again. So that no position is
// given twice, all WAL that is not known to have been durable before a vouch is a new era, whose positions
// are above all earlier ones (rule 14). Logs and decoders know only LSNs. A node shifts them as it serves a consumer.

// Era is the WAL from Start on. Consumers know Start as Base.
type Era struct {
	Start wal.LSN `json:"start"`
	Base  wal.LSN `json:"base"`
}

// Eras are a shard's, the oldest first. An LSN belongs to the newest that starts at or before it,
// which may start before an older one. Consumers know any other LSN as itself.
type Eras []Era

const eraStride = 1 << 32

// Begin adds an era to a WAL that reached as far as end. Its positions must also be above those of an era that
// was lost with its record, which only the clock can ensure: no shard writes eraStride bytes in a second.
func (e Eras) Begin(start, end wal.LSN, now time.Time) Eras {
	base := max(wal.LSN(max(now.Unix(), 0)), e.Show(Position{Commit: end}).Commit/eraStride+1) * eraStride
	return append(slices.Clip(e), Era{Start: start, Base: base + start%alignment})
}

// apartBy is the distance between two shards' positions, so that neither has a line at one of the other's (rule 14).
const apartBy = 1 << 44

// Apart are the eras that set a shard with none apart from the others. No seat may have served anything from start on.
func Apart(shard int, start wal.LSN) Eras {
	return Eras{{Start: start, Base: start + wal.LSN(shard)*apartBy}}
}

// AreApart says that those are all that a shard has. It has then had no vouch, and was neither restored nor added.
func (e Eras) AreApart(shard int) bool {
	return len(e) == 1 && slices.Equal(e, Apart(shard, e[0].Start))
}

// DateApart is the date for Begin that keeps apart the eras which several shards begin together.
func DateApart(shard int, now time.Time) time.Time {
	return now.Add(time.Duration(shard) * (apartBy / eraStride) * time.Second)
}

// Show gives a position of the log as consumers know it.
func (e Eras) Show(p Position) Position {
	for _, era := range slices.Backward(e) {
		if p.Commit >= era.Start {
			p.Commit += era.Base - era.Start
			break
		}
	}
	return p
}

// Find undoes Show. It fails for a position that this shard's WAL doesn't lead through.
func (e Eras) Find(shown Position) (p Position, ok bool) {
	p = shown
	for _, era := range slices.Backward(e) {
		if p.Commit >= era.Base {
			p.Commit -= era.Base - era.Start
			break
		}
	}
	return p, e.Show(p) == shown
}

// Shared is the LSN below which two lists of eras speak of the same WAL.
func (e Eras) Shared(other Eras) wal.LSN {
	for len(e) > 0 && len(other) > 0 && e[0] == other[0] {
		e, other = e[1:], other[1:]
	}
	shared := wal.LSN(math.MaxUint64)
	for _, era := range slices.Concat(e, other) {
		shared = min(shared, era.Start)
	}
	return shared
}

// LastBase names the last era, and is zero before the first.
func (e Eras) LastBase() wal.LSN {
	if len(e) == 0 {
		return 0
	}
	return e[len(e)-1].Base
}

// End is the lowest LSN that belongs to a later era than the one with this base, which is zero before the first.
func (e Eras) End(base wal.LSN) wal.LSN {
	return e.Shared(slices.DeleteFunc(slices.Clone(e), func(era Era) bool { return era.Base > base }))
}

// ShowLines applies Show in place, to a text that starts with a line and may end inside one.
func (e Eras) ShowLines(text []byte) {
	for line := range bytes.Lines(text) {
		field := Line(line).PositionText()
		if p, err := ParsePosition(string(field)); err == nil {
			e.Show(p).Append(field[:0])
		}
	}
}
