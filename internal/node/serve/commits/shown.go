package commits

import (
	"math"
	"slices"
	"time"

	"zoneproof/internal/footprint"
	"zoneproof/internal/wal"
)

// A replica may replay a commit before the primary's own snapshots have it. So a request whose session has read a replica waits for
// the commits that were under way by then (rule 4). One of those may be a statement that goes on for hours, which a look at the WAL tells.

// showing is how far snapshots are known to have the commits. The order's mu guards it.
type showing struct {
	// underWay has each Commit until it has come to the gate.
	underWay map[*Commit]struct{}
	// Snapshots have every commit up to through, and every one that was in the WAL at asOf.
	through wal.LSN
	asOf    time.Time
	// moved is nil unless a request waits.
	moved chan struct{}
}

func (s *showing) wake() {
	if s.moved != nil {
		close(s.moved)
		s.moved = nil
	}
}

// Unshown returns the wait until snapshots have each commit of some rows up to a position, or nil if they do.
// It also reports whether one of those has outlasted a Look.
func (o *Order) Unshown(uses *footprint.Footprint, upTo wal.LSN) (_ Wait, lasts bool) {
	if upTo == 0 {
		return nil, false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	s := &o.showing
	if upTo <= s.through || len(s.underWay) == 0 {
		return nil, false
	}
	var ahead []*Commit
	earliest := wal.LSN(math.MaxUint64)
	for c := range s.underWay {
		if earliest = min(earliest, c.follows); c.follows < upTo && c.rows.Overlaps(uses) {
			ahead, lasts = append(ahead, c), lasts || c.follows < s.through
		}
	}
	if s.through = max(s.through, earliest); ahead == nil {
		return nil, false
	}
	arrived := time.Now() // after a vouch, the WAL may not reach the position
	return func() <-chan struct{} {
		o.mu.Lock()
		defer o.mu.Unlock()
		if upTo <= s.through || s.asOf.After(arrived) || !slices.ContainsFunc(ahead, func(c *Commit) bool { _, is := s.underWay[c]; return is }) {
			return nil
		}
		if s.moved == nil {
			s.moved = make(chan struct{})
		}
		return s.moved
	}, lasts
}

// Look ends the waits for commits that have no record yet. Read says how far a new snapshot has the commits that follow a position,
// and whether that is as far as the WAL reached when it was called.
func (o *Order) Look(read func(from wal.LSN) (through wal.LSN, all bool)) {
	s, began, from := &o.showing, time.Now(), o.durable()
	o.mu.Lock()
	for c := range s.underWay {
		from = min(from, c.follows)
	}
	from = max(from, s.through)
	o.mu.Unlock()
	through, all := read(from)
	o.mu.Lock()
	defer o.mu.Unlock()
	if s.through = max(s.through, through); all {
		s.asOf = began
	}
	s.wake()
}
