package health

import (
	"fmt"
	"slices"
	"strings"

	"zoneproof/internal/terse"
	"zoneproof/internal/wal"
)

// Sightings are positions that routers know to have been durable.
type Sightings struct {
	Seen []wal.Position `json:"seen,omitempty"`
	// Silent says that some router did not answer, and so may know of any.
	Silent bool `json:"silent,omitempty"`
}

// Refuted says that the shard is stopped for writes that a router has seen.
func (s *Shard) Refuted() bool {
	return slices.ContainsFunc(s.Seats[:], func(seat Seat) bool { return seat.Descent != nil })
}

// Outranked says why no seat may be vouched for, if the seat that would win lacks durable WAL that another has (rule 10).
// An epoch that old disks began outranks the current disks, whichever seat the vouch is for.
func (s *Shard) Outranked() (why string) {
	winner := slices.MaxFunc(s.Seats[:], func(a, b Seat) int { return a.Position.Compare(b.Position) })
	if winner.Descent == nil {
		return ""
	}
	seen := append([]wal.Position{s.Seen}, s.Elsewhere.Seen...)
	for _, witness := range s.Seats {
		// Its WAL is known to have been durable as far as a router has seen, or if another seat has it too.
		for _, p := range slices.Concat(seen, []wal.Position{witness.Position}) {
			var holders []string
			for _, seat := range s.Seats {
				if seat.shares(&witness, p) {
					holders = append(holders, seat.Name)
				}
			}
			durable := len(holders) > 1 || slices.ContainsFunc(seen, func(known wal.Position) bool { return known.Epoch == p.Epoch && known.LSN >= p.LSN })
			if len(holders) > 0 && (durable || s.Elsewhere.Silent) && p.Epoch >= winner.Descent.History[0].Epoch && !winner.shares(&witness, p) {
				return fmt.Sprintf("%s would win, but lacks %s that are on %s: stop the nodes whose writes you give up, move their data folders aside, and start them",
					winner.Name, terse.Choose(durable, "confirmed writes", "writes, which a silent router may have confirmed,"), strings.Join(holders, " and "))
			}
		}
	}
	return ""
}

// shares says that both seats have the same WAL up to a position, as far as their reports can tell.
func (s *Seat) shares(other *Seat, p wal.Position) bool {
	if !s.reaches(p) || !other.reaches(p) {
		return false
	}
	own, theirs := s.Descent.Openings[p.Epoch], other.Descent.Openings[p.Epoch]
	return own == theirs || own == 0 || theirs == 0
}

func (s *Seat) reaches(p wal.Position) bool {
	return s.Descent != nil && !s.Position.Before(p) && s.Descent.History.Contains(p, s.Position.Epoch)
}
