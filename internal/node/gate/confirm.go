package gate

import (
	"slices"

	"zoneproof/internal/election"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/wal"
)

// An answer that shows only durable commits needs no round, just a replica's word that the epoch
// had not ended when its request came (journal/decisions/settled-reads.md).

// confirmations shares probes among such answers. One is out at a time, and serves all who asked before it was sent.
type confirmations struct {
	// sent is the number of that probe, and sentToBoth of the last that went to both replicas.
	sent, sentToBoth uint64
	// wanted is the latest of the tickets, which asked counts.
	wanted  duty.Ticket
	asked   uint64
	waiters []confirmee
	// probeOne, if set, takes the other probes.
	probeOne func(to election.Seat, number uint64)
}

// confirmee leaves once it has its ticket's probe and the round behind, or else with its own round, which it doesn't ask for.
type confirmee struct {
	waiter
	ticket duty.Ticket
	behind uint64
}

func (w *confirmee) confirmed(t *Tally) bool {
	return t.passed >= w.behind && uint64(w.ticket) <= t.confirmed
}

// dueProbe is none if its number is zero.
type dueProbe struct {
	number uint64
	both   bool
	to     election.Seat
}

// ProbeQuicker lets most confirmations ask only the replica that answered first last time. It comes before any other call.
func (g *Gate) ProbeQuicker(probe func(to election.Seat, number uint64)) {
	g.confirming.probeOne = probe
}

// Ask implements duty.Primary.
func (g *Gate) Ask() duty.Ticket {
	g.mu.Lock()
	ticket := duty.Ticket(g.probed + 1)
	g.confirming.wanted = ticket
	g.confirming.asked++
	probe := g.nextConfirmation()
	g.mu.Unlock()
	g.send(probe)
	return ticket
}

// nextConfirmation numbers a probe if one is due. The number is the time, so that it renews the lease too.
func (g *Gate) nextConfirmation() (probe dueProbe) {
	c := &g.confirming
	if g.ended || c.sent > g.tally.confirmed || !g.unconfirmed() {
		return probe
	}
	g.probed = max(g.probed+1, uint64(duty.Now()))
	probe = dueProbe{number: g.probed, both: c.probeOne == nil || g.probed > c.sentToBoth+uint64(renewal), to: g.tally.quicker}
	g.probing.sending(g.probed)
	if c.sent = g.probed; probe.both {
		c.sentToBoth = g.probed
	}
	return probe
}

func (g *Gate) send(probe dueProbe) {
	if probe.both {
		g.probe(probe.number)
	} else if probe.number != 0 {
		g.confirming.probeOne(probe.to, probe.number)
	}
}

func (g *Gate) unconfirmed() bool { return uint64(g.confirming.wanted) > g.tally.confirmed }

// Confirm implements duty.Primary.
func (g *Gate) Confirm(ticket duty.Ticket, behind bool, release func(durable wal.LSN, err error)) {
	g.mu.Lock()
	w := confirmee{waiter: waiter{g.begun + 1, release}, ticket: ticket, behind: 1} // which establishes the epoch
	if behind {
		w.behind = max(g.begun+uint64(min(g.gathered, 1)), 1)
	}
	ended, confirmed, durable := g.ended, w.confirmed(&g.tally), g.tally.durable
	if !ended && !confirmed {
		g.confirming.waiters = append(g.confirming.waiters, w)
	}
	g.mu.Unlock()
	if ended {
		release(0, duty.ErrEnded)
	} else if confirmed {
		release(durable, nil)
	}
}

// leaving moves to due those that may go. One that is confirmed counts as of the last round that passed.
func (c *confirmations) leaving(due []waiter, t *Tally, expire bool) []waiter {
	c.waiters = slices.DeleteFunc(c.waiters, func(w confirmee) bool {
		if w.confirmed(t) {
			w.round = t.passed
		}
		if w.round > t.passed && !expire {
			return false
		}
		due = append(due, w.waiter)
		return true
	})
	return due
}
