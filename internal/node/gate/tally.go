// Package gate holds back what a primary says until two zones hold all that it
// could reveal, and a replica has confirmed the epoch (rules 1 and 2).
package gate

import (
	"slices"

	"zoneproof/internal/election"
	"zoneproof/internal/wal"
)

// Round is one measurement of the WAL, shared by all who began to wait before it.
type Round struct {
	// Number rises by one for each round of an epoch, from 1.
	Number uint64
	// Reach is the end of a record, at or past all that was written when the
	// round began.
	Reach wal.LSN
	// Barrier says that the round wrote that record. A replica that acknowledges
	// it has then confirmed the epoch too. Otherwise the round needs a probe.
	Barrier bool
	// Probe is the least number of one. All that were sent before the round began have lower ones.
	Probe uint64
}

// Ack is a proven replica's word, given while it follows the gate's epoch.
type Ack struct {
	// Flushed is the end of its last complete record on disk.
	Flushed wal.LSN
	// Probe is the highest number of a probe that it has seen.
	Probe uint64
	// Granted is the end of a long lease by the primary's boot clock, or zero.
	Granted uint64
}

// Tally decides which rounds have passed. It has no I/O, clock or goroutine.
type Tally struct {
	open    []Round
	acks    [election.Seats]Ack
	passed  uint64
	durable wal.LSN
	// confirmed is the highest probe that either replica has answered, and quicker the first that did.
	confirmed uint64
	quicker   election.Seat
	// acknowledged only tells of progress.
	acknowledged wal.LSN
}

// Add takes the next round.
func (t *Tally) Add(round Round) {
	t.open = append(t.open, round)
	t.settle()
}

// Acknowledge takes a replica's ack.
func (t *Tally) Acknowledge(from election.Seat, ack Ack) {
	if ack.Probe > t.confirmed {
		t.quicker = from
	}
	last := &t.acks[from]
	last.Flushed, last.Probe = max(last.Flushed, ack.Flushed), max(last.Probe, ack.Probe)
	t.acknowledged, t.confirmed = max(t.acknowledged, ack.Flushed), max(t.confirmed, ack.Probe)
	t.settle()
}

// settle passes the last round that one replica vouches for, and with it all
// earlier ones, which it covers in both respects.
func (t *Tally) settle() {
	for i, round := range slices.Backward(t.open) {
		for _, ack := range t.acks {
			if ack.Flushed >= round.Reach && (round.Barrier || ack.Probe >= round.Probe) {
				t.passed, t.durable, t.open = round.Number, max(t.durable, round.Reach), t.open[i+1:]
				return
			}
		}
	}
}

// Everywhere is a position that both replicas have flushed.
func (t *Tally) Everywhere() wal.LSN {
	var flushed [election.Seats]wal.LSN
	for seat, ack := range t.acks {
		flushed[seat] = ack.Flushed
	}
	slices.Sort(flushed[:])
	return flushed[1] // the primary's own is zero
}

// Passed returns the last round that has passed, and a position that two zones
// hold and that covers it. The epoch is established once any round has passed.
func (t *Tally) Passed() (round uint64, durable wal.LSN) { return t.passed, t.durable }
