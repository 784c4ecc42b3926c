package serve

import (
	"context"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/serve/commits"
	"zoneproof/internal/stop"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// outbox keeps a stream's replies in order. The stream's mu guards it.
type outbox struct {
	atGate int
	// withheld says that a reply was dropped, so nothing later may succeed.
	withheld bool
	over     bool
}

// parcel is a reply on its way out.
type parcel struct {
	wire.Reply
	// provisional marks results in a transaction that has written or locked rows.
	provisional bool
	// fallback replaces the outcome if the reply can never be released.
	fallback wire.Outcome
	// confirm is for an answer from the cache. It gets the gate's verdict, and says whether the reply may go on.
	confirm func(wal.LSN, error) bool
	// settlement is that of the rows that it shows, and ticket is set unless they are unsettled.
	settlement commits.Settlement
	ticket     duty.Ticket
	// commit is the one that it may tell of, or nil.
	commit *commits.Commit
}

func (p *parcel) withdrawn(upTo wal.LSN, err error) bool {
	return p.confirm != nil && !p.confirm(upTo, err)
}

// release is the only way in which a reply leaves (rules 1 to 3).
func (st *stream) release(p *parcel) {
	switch {
	case p.Outcome >= wire.Aborted: // it holds nothing that PostgreSQL said
		st.send(p, true)
		settle(st.duty.Primary, p.commit)
	case st.onReplica() && !st.mayRead():
		if !p.withdrawn(0, duty.ErrEnded) {
			st.send(p, false)
		}
	case st.duty.Primary == nil:
		st.releaseFromReplica(p)
	case st.skipsGate(p):
		p.Durable = st.duty.Primary.Durable()
		st.send(p, true)
		settle(st.duty.Primary, p.commit)
	default:
		st.passGate(p)
	}
}

// passGate also waits for reply holds (rule 20).
func (st *stream) passGate(p *parcel) {
	d, began, prompt := st.duty, st.server.meters.gate.Begin(), st.commits.Prompt()
	passed := func(durable wal.LSN, err error) {
		if p.commit != nil && err != nil {
			go whenDurable(d.Primary, p.commit.Passed)
		} else if p.commit != nil {
			p.commit.Passed()
		}
		send := func() {
			st.server.meters.gate.End(began)
			if p.withdrawn(durable, err) {
				return
			}
			if p.Wrote && p.Outcome == wire.Done {
				stop.At(stop.BeforeReply)
			}
			p.Durable = durable
			st.mu.Lock()
			defer st.mu.Unlock()
			st.atGate--
			st.sendLocked(p, err == nil)
		}
		if prompt {
			send()
		} else {
			st.server.orders.Of(d.Primary).Answer(send)
		}
	}
	if p.settlement != commits.Unsettled {
		d.Primary.Confirm(p.ticket, p.settlement == commits.AtGate, passed)
	} else if d.Primary.Pass(passed); p.commit != nil {
		p.commit.Queued()
	}
}

// releaseFromReplica waits only for a block's answer, which the next right can pass if this one ends.
func (st *stream) releaseFromReplica(p *parcel) {
	replica, waits := st.duty.Replica, st.spansFailovers() && p.Outcome != wire.More
	send := func(shown wal.LSN, err error) {
		if p.withdrawn(shown, err) {
			return
		}
		p.Shown = shown
		st.send(p, err == nil && (replica.Readable() || chans.Closed(replica.Done())))
	}
	if !waits {
		replica.Pass(send)
		return
	}
	shown, err := duty.Wait(context.Background(), replica)
	if err != nil && chans.Closed(replica.Done()) {
		st.release(p)
		return
	}
	send(shown, err)
}

// skipsGate counts the parcel as waiting unless it may go at once.
func (st *stream) skipsGate(p *parcel) bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	if p.provisional && st.atGate == 0 {
		return true
	}
	st.atGate++
	return false
}

func (st *stream) send(p *parcel, allowed bool) {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.sendLocked(p, allowed)
}

func (st *stream) sendLocked(p *parcel, allowed bool) {
	if st.over {
		return
	}
	if p.Outcome < wire.Aborted && (!allowed || st.withheld) {
		reason := reasonDeposed
		if st.onReplica() {
			reason = reasonStale
		}
		st.withheld = true
		st.abortLocked(reason)
		if p.Outcome == wire.More {
			return // the request may still commit, so only its end can say
		}
		p.Reply = wire.Reply{Stream: st.id, Outcome: p.fallback, Wrote: p.Wrote, Reason: reason}
	}
	if st.over = p.Outcome >= wire.Aborted; p.Outcome != wire.More {
		st.endRequest()
	}
	st.peer.conn.Send(wire.KindReply, &p.Reply)
}

// spend waits until the window has room, and takes some. An aborted stream
// doesn't wait: its backend is exiting, so little more can come.
func (st *stream) spend(bytes int) {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.waitForClient(true, func() bool { return st.unacked < wire.WindowBytes })
	st.unacked += bytes
}
