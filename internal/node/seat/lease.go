package seat

import (
	"slices"
	"time"

	"zoneproof/internal/election"
	"zoneproof/internal/node/gate"
	"zoneproof/internal/node/seat/readings"
)

// nearestReplica is the round trip to the nearer peer that follows, or zero if neither does.
func nearestReplica(instruments *readings.Instruments, self election.Seat, lags [2]time.Duration) time.Duration {
	var distances []time.Duration
	for i, peer := range self.Peers() {
		if lags[i] != never {
			distances = append(distances, instruments.Distance(peer))
		}
	}
	if len(distances) == 0 {
		return 0
	}
	return slices.Min(distances)
}

// askLease has probes ask for the lease that a round trip needs (rule 1).
func (p *primary) askLease(roundTrip time.Duration) {
	for i := range p.feeds {
		if f := p.feeds[i].Load(); f != nil {
			f.AskLease(gate.LongLease(roundTrip))
		}
	}
}
