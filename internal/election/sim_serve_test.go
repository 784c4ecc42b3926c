package election_test

import (
	"zoneproof/internal/election"
	"zoneproof/internal/node/gate"
	"zoneproof/internal/wal"
)

// The driver's own limits.
const (
	stalledTicks         = 40
	idleTicks            = 10
	readableLimit millis = 4000
)

// primary is a Lead task after its promotion, with the gate around a real Ledger.
type primary struct {
	*task
	ledger             gate.Tally
	begun              uint64
	measuring, serving bool
	stalled, quiet     int
	feeds              [election.Seats]*feed
}

type waiter struct {
	round   uint64
	release func()
}

func (t *task) serve(history wal.History) {
	t.disk.chartered = false
	t.primary = &primary{task: t, serving: true}
	t.machine.Promoted(t.Task, history)
	t.step()
	t.primary.pass(func() {})
}

func (p *primary) running() bool { return p.pg != nil && p.pg == p.watched }

func (p *primary) established() bool {
	passed, _ := p.ledger.Passed()
	return passed > 0 && p.serving && p.running()
}

// stopServing fails every waiter (rule 2).
func (n *node) stopServing() {
	n.waiters = nil
	if n.primary != nil {
		n.primary.serving = false
	}
}

func (p *primary) insert() *record {
	p.pg.end = p.pg.end.extend(p.Epoch)
	return p.pg.end
}

func (p *primary) flush(end *record) {
	p.disk.log = longer(p.disk.log, end)
	p.wrote()
	for _, f := range p.feeds {
		f.send()
	}
}

// pass waits for a round that has yet to begin.
func (p *primary) pass(release func()) {
	p.waiters = append(p.waiters, waiter{round: p.begun + 1, release: release})
	p.measure()
}

func (p *primary) measure() {
	if p.measuring || !p.running() || len(p.waiters) == 0 || p.waiters[len(p.waiters)-1].round <= p.begun {
		return
	}
	p.begun++
	p.measuring, p.stalled, p.quiet = true, 0, 0
	round, reach := gate.Round{Number: p.begun, Probe: p.begun, Barrier: p.pg.end != p.disk.log}, p.pg.end
	if round.Barrier {
		reach = p.insert()
	}
	round.Reach = reach.LSN
	p.onDisk(2, p.alive(func() {
		if !p.running() {
			return
		}
		if round.Barrier {
			p.flush(reach)
		} else {
			p.probe()
		}
		if !p.flushed(p.task, round.Reach) {
			return
		}
		p.measuring = false
		p.ledger.Add(round)
		p.release()
		p.measure()
	}))
}

func (p *primary) release() {
	passed, _ := p.ledger.Passed()
	for len(p.waiters) > 0 && p.waiters[0].round <= passed {
		p.waiters[0].release()
		p.waiters = p.waiters[1:]
	}
}

func (p *primary) tick() {
	passed, _ := p.ledger.Passed()
	switch {
	case !p.serving:
	case p.measuring:
		if p.stalled++; p.stalled == stalledTicks {
			p.later(0, p.fail)
		}
	case passed < p.begun:
		p.probe()
	default:
		if p.quiet++; p.quiet >= idleTicks {
			p.pass(func() {})
		}
	}
}

// request is a client's write or read. Its answer reveals the whole log.
func (p *primary) request(write bool) (seen *record) {
	count, before := &p.counts.Reads, p.oracle.released
	if write {
		count = &p.counts.Writes
		if end := p.insert(); p.chance(30) {
			p.flush(end) // the WAL writer got there first
		}
	}
	seen = p.pg.end
	p.pass(func() {
		*count++
		p.checkRelease(p.host, before, seen)
	})
	return seen
}

// feed is a relay: the primary's end, and the replica that it leads to.
type feed struct {
	from   *primary
	to     *replica
	sent   *record
	acked  wal.LSN
	closed bool
}

func (f *feed) toReplica(step func()) {
	f.from.segment(f.from.host, f.to.host, func() { f.to.do(f.to.alive(step)) })
}

func (f *feed) send() {
	if f == nil || f.closed || !f.from.running() || f.sent == f.from.disk.log {
		return
	}
	end := f.from.disk.log
	if !f.from.flushed(f.from.task, end.LSN) {
		f.close()
		return
	}
	f.sent = end
	f.toReplica(func() { f.to.receive(f, end) })
}

func (p *primary) probe() {
	round := p.begun
	for _, f := range p.feeds {
		if f != nil && !f.closed && !p.isCut(p.host, f.to.host) {
			f.toReplica(func() {
				f.to.probed = max(f.to.probed, round)
				f.to.acknowledge(f)
			})
		}
	}
}

func (f *feed) close() {
	if f != nil && !f.closed {
		f.closed = true
		f.toReplica(f.to.fail)
	}
}

func (n *node) closeFeeds() {
	if n.primary != nil {
		for _, f := range n.primary.feeds {
			f.close()
		}
	}
}

func (p *primary) dropMoved() {
	for seat, f := range p.feeds {
		if f != nil && f.to.incarnation < p.output.State.Incarnations[seat] {
			f.close()
		}
	}
}

// replica is a Follow task.
type replica struct {
	*task
	held     wal.LSN
	probed   uint64
	expected []expectation
	fresh    *question
}

type expectation struct {
	asked   question
	durable wal.LSN
}

func (t *task) follow() {
	if t.pg == nil {
		t.fail()
		return
	}
	r := &replica{task: t, held: t.settledAt.LSN}
	t.replica, t.watched = r, t.pg
	start := t.pg.end
	t.dial(election.Finished, func(p *primary) {
		t.checkFollower(t.host, start, p.disk.log)
		if t.task != t || t.host.node != t.node {
			return
		}
		if t.chance(t.weather.slow) { // the WAL that it needs is gone
			t.later(1, func() { t.end(election.NeedsCopy) })
			return
		}
		f := &feed{from: p, to: r, sent: start}
		p.feeds[t.seat].close()
		p.feeds[t.seat] = f
		p.do(p.alive(f.send))
	})
}

func (r *replica) receive(f *feed, end *record) {
	pg := r.watched
	if r.pg != pg {
		return
	}
	pg.end = longer(pg.end, end)
	r.onDisk(2, r.alive(func() {
		if r.pg != pg {
			return
		}
		r.disk.log = longer(r.disk.log, end)
		r.wrote()
		r.after(r.about(5), func() { pg.replayed = longer(pg.replayed, end) })
		r.later(r.about(1), r.alive(func() {
			r.held = max(r.held, end.LSN)
			r.acknowledge(f)
		}))
	}))
}

func (r *replica) acknowledge(f *feed) {
	if !r.flushed(r.task, r.held) {
		return
	}
	p, ack := f.from, gate.Ack{Flushed: r.held, Probe: r.probed}
	r.segment(r.host, p.host, func() {
		p.do(p.alive(func() {
			if !f.closed && !p.output.State.Shuns(r.seat) {
				f.acked = max(f.acked, ack.Flushed)
				p.ledger.Acknowledge(r.seat, ack)
				p.release()
			}
		}))
	})
}

func (r *replica) expect(asked question, durable wal.LSN) {
	r.expected = append(r.expected, expectation{asked: asked, durable: durable})
	r.meet()
}

func (r *replica) meet() {
	for len(r.expected) > 0 && r.expected[0].durable <= r.watched.replayed.LSN {
		r.fresh, r.expected = &r.expected[0].asked, r.expected[1:]
	}
}

func (r *replica) readable() bool {
	r.meet()
	return r.output.Proven && r.pg == r.watched && r.pg.ready && r.fresh != nil && r.now-r.fresh.at < readableLimit
}

// read is a client's read on a replica.
func (r *replica) read() {
	if r.readable() {
		r.counts.ReplicaReads++
		r.checkReplicaRead(r)
	}
}
