package seat

import (
	"time"

	"zoneproof/internal/election"
	"zoneproof/internal/node/relay"
	"zoneproof/internal/pulse"
	"zoneproof/internal/wal"
)

// stillTicks is how long a relay may bring no WAL to disk while its leader has more. A walreceiver that doesn't leave then costs a restart of PostgreSQL.
const stillTicks = int(4 * time.Second / election.TickInterval)

// intake judges a seat's relay by its progress. All but the meter is guarded by Seat.mu.
type intake struct {
	meter    relay.Meter
	last     relay.Reading
	replayed wal.LSN
	still    int
}

// tickIntake follows each tick that counts against a peer. The caller holds mu.
func (s *Seat) tickIntake() {
	in, task := &s.intake, s.output.Task
	is, running := in.meter.Read()
	if !running || task.Kind == election.Settle {
		in.still = 0
		return
	}
	var replayed wal.LSN
	if s.replica != nil {
		replayed = s.replica.Replayed()
	}
	// A PostgreSQL that takes no connections doesn't say how far it has replayed.
	mayBeReplaying := is.Between && (replayed == 0 || replayed != in.replayed)
	leader := &s.conditions.peers[task.Leader]
	count(&in.still, is == in.last && !mayBeReplaying && leader.present() && leader.logEnd > is.Held)
	if in.last, in.replayed = is, replayed; in.still >= stillTicks {
		if in.still = 0; !pulse.Steady() {
			is.End()
		}
	}
}
