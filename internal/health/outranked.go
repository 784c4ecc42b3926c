package health

import (
	"fmt"
	"slices"
	"strings"

	"zoneproof/internal/wal"
)

// Outranked says why no seat may be vouched for, if the seat that would win lacks durable WAL that another has (rule 10).
// An epoch that old disks began outranks the current disks, whichever seat the vouch is for.
func (s *Shard) Outranked() (why string) {
	winner := slices.MaxFunc(s.Seats[:], func(a, b Seat) int { return a.Position.Compare(b.Position) })
	if winner.Descent == nil {
		return ""
	}
	for _, witness := range s.Seats {
		// Its WAL is known to have been durable as far as the router has seen, or if another seat has it too.
		for _, p := range []wal.Position{s.Seen, witness.Position} {
			var holders []string
			for _, seat := range s.Seats {
				if seat.shares(&witness, p) {
					holders = append(holders, seat.Name)
				}
			}
			durable := len(holders) > 1 || len(holders) == 1 && p == s.Seen
			if durable && p.Epoch >= winner.Descent.History[0].Epoch && !winner.shares(&witness, p) {
				return fmt.Sprintf("%s would win, but lacks confirmed writes that are on %s: "+
					"stop the nodes whose writes you give up, move their data folders aside, and start them", winner.Name, strings.Join(holders, " and "))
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
