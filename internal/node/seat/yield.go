package seat

import (
	"time"

	"zoneproof/internal/election"
)

// yieldPatience is how long a slow primary tries to give its successor the last of its WAL.
const yieldPatience = 300 * time.Millisecond

// considerYielding follows a primary's tick. It neither checkpoints nor waits for
// open transactions, since all that a slow seat does is slow. The caller holds mu.
func (s *Seat) considerYielding() {
	p, successor := s.primary, s.machine.Successor()
	if successor == election.Nobody && p.serving.Err() == nil && s.feedsNobody() {
		s.abdicate()
	}
	if successor == election.Nobody || p.serving.Err() != nil {
		return
	}
	if s.sickness != nil {
		s.log.Warn("giving up the lead", "why", s.sickness)
	} else {
		s.log.Warn("giving up the lead", "why", "another seat would serve clearly better", "delays", s.machine.Delays(s.names))
	}
	p.giveWay(handoverError{successor: successor, patience: yieldPatience})
}
