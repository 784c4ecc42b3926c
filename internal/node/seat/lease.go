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

// leaseTrip is the round trip that a lease must outlast. A grant can delay the next epoch, so slow probes count
// only with one replica left: no other can answer sooner then, and losing this seat would elect nobody.
func leaseTrip(nearest, slowestProbe time.Duration, lags [2]time.Duration) time.Duration {
	if (lags[0] == never) != (lags[1] == never) {
		return max(nearest, slowestProbe)
	}
	return nearest
}

// askLease has probes ask for the lease that a round trip needs (rule 1).
func (p *primary) askLease(roundTrip time.Duration) {
	for i := range p.feeds {
		if f := p.feeds[i].Load(); f != nil {
			f.AskLease(gate.LongLease(roundTrip))
		}
	}
}
