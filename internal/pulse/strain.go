package pulse

import "time"

const (
	// A tick is late by tolerance only on a machine that has run out of CPU.
	tolerance = 5 * time.Millisecond
	// Each late tick earns two excuses, for itself and a later one.
	excusedEach, mostOwed = 2, 10
	// Time still passes on a machine that stays starved.
	mostExcused = 5
)

// Strain slows the count of a peer's silence while this process is short of CPU.
// What it should have heard may be waiting for the same cores, and to act on the
// silence would take more of them. The zero Strain is ready for use.
type Strain struct{ owed, inARow int }

// Excuses reports whether a tick that came so late is not to be held against a peer.
func (s *Strain) Excuses(late time.Duration) bool { return s.ExcusesIf(Starved(late)) }

// Starved says that a tick came too late for a machine with CPU to spare.
func Starved(late time.Duration) bool { return late > tolerance }

// ExcusesIf is Excuses for a caller that has other signs of starvation.
func (s *Strain) ExcusesIf(starved bool) bool {
	if starved {
		s.owed = min(s.owed+excusedEach, mostOwed)
	}
	excused := s.owed > 0 && s.inARow < mostExcused
	if s.owed, s.inARow = max(s.owed-1, 0), s.inARow+1; !excused {
		s.inARow = 0
	}
	return excused
}
