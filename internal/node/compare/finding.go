package compare

import (
	"fmt"
	"slices"

	"zoneproof/internal/election"
	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

// Finding is what a round has proven so far.
type Finding struct {
	// Odd has, for each seat, the first page in which it agrees with neither peer, or "".
	Odd [election.Seats]string
	// Richer says that such a page holds something which the other two lack. They may
	// both have lost it, since a copy passes a loss on.
	Richer bool
}

// Standing lets a copy replace a seat's data only if it alone differs, and would lose nothing.
func (f Finding) Standing(seat election.Seat) postgres.Standing {
	switch peers := seat.Peers(); {
	case f.Odd[seat] == "":
		return postgres.Agreed
	case f.Odd[peers[0]] != "" && f.Odd[peers[1]] != "":
		return postgres.Undecided
	case f.Odd[peers[0]] == "" && f.Odd[peers[1]] == "" && !f.Richer:
		return postgres.Outvoted
	}
	return postgres.Disputed
}

// with adds the differences that are in both of two readings, in pages that are no newer than flushed.
func (f Finding) with(span postgres.Span, before, after *reading, flushed wal.LSN) Finding {
	for index := range before.pages() {
		page := before.page(index)
		if page != after.page(index) || max(page[0].LSN, page[1].LSN, page[2].LSN) > flushed {
			continue
		}
		for seat := range election.Seat(election.Seats) {
			own, one, other := page[seat].Content, page[seat.Peers()[0]].Content, page[seat.Peers()[1]].Content
			if own == one || own == other {
				continue
			}
			if f.Odd[seat] == "" {
				f.Odd[seat] = fmt.Sprintf("page %d of %s", int(span.First)+index, span.File)
			}
			f.Richer = f.Richer || own.Worth > max(one.Worth, other.Worth)
		}
	}
	return f
}

// reading is each seat's digests of one span.
type reading [election.Seats][]postgres.Digest

func (r *reading) pages() int { return max(len(r[0]), len(r[1]), len(r[2])) }

func (r *reading) newest() (newest wal.LSN) {
	for _, digest := range slices.Concat(r[:]...) {
		if digest.Worth > 0 {
			newest = max(newest, digest.LSN)
		}
	}
	return newest
}

func (r *reading) page(index int) (page [election.Seats]postgres.Digest) {
	for seat, digests := range r {
		if index < len(digests) {
			page[seat] = digests[index]
		}
	}
	return page
}
