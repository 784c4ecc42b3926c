package election_test

import (
	"zoneproof/internal/election"
	"zoneproof/internal/wal"
)

const (
	promotePatience  millis = 3000
	handoverPatience millis = 2000
	// silentLeaderPatience follows a rewind that can't reach its leader.
	silentLeaderPatience millis = 2000
)

// task is a Task that the node is running. Once replaced it goes on working for a
// while, as a goroutine does before it notices that its context has ended.
type task struct {
	election.Task
	*node
	replaced bool
	// watched is the PostgreSQL whose exit ends the task.
	watched *postgres
}

func (n *node) replaceTask() {
	t := n.task
	switch {
	case t == nil:
		n.later(0, n.startTask)
	case !t.replaced:
		t.replaced = true
		n.later(n.about(5), func() { t.end(election.Finished) })
	}
}

func (n *node) startTask() {
	if n.task != nil {
		return
	}
	t := &task{Task: n.output.Task, node: n}
	n.task = t
	n.logf(n, "starts to %v in epoch %d", t.Kind, t.Epoch)
	[...]func(){t.settle, t.follow, t.rewind, t.copy, t.lead}[t.Kind]()
}

// alive makes a step that does nothing once the task has wholly stopped.
func (t *task) alive(step func()) func() {
	return func() {
		if t.task == t {
			step()
		}
	}
}

func (t *task) end(result election.Result) {
	if t.task != t {
		return
	}
	t.closeFeeds()
	t.stopServing()
	if t.replica != nil && t.pg != nil {
		t.disk.log, t.pg.replayed = t.pg.end, t.pg.end // the walreceiver flushes as it exits
	}
	t.task, t.primary, t.replica = nil, nil, nil
	t.machine.Ended(t.Task, result)
	t.step()
	t.later(0, t.startTask)
}

func (t *task) fail() { t.end(election.Finished) }

func (t *task) settle() {
	if t.pg != nil && t.pg.promoted {
		t.killPostgres()
	}
	if t.now < t.unsettledUntil {
		t.later(tick, t.alive(t.settle))
		return
	}
	t.onDisk(5, t.alive(func() {
		if t.disk.log.position().Epoch == wal.FoundingEpoch {
			t.killPostgres()
			t.disk.log = nil
		}
		if log := t.disk.log; t.pg != nil && log != nil && t.bequest.holds(log) && t.bequest.Epoch == log.Epoch {
			t.logf(t.host, "inherits up to %s", t.bequest)
			t.disk.log, t.pg.end = t.bequest, t.bequest
		}
		if t.machine.TakesGift(t.Task, t.disk.log.position()) && t.pg != nil {
			t.logf(t.host, "takes a gift up to %s", t.gift)
			if !t.gift.holds(t.disk.log) {
				panic(violation("diverged follower: a gift does not continue the log that takes it"))
			}
			t.disk.log, t.pg.end = t.gift, t.gift
			t.counts.Gifts++
			t.wrote()
		}
		t.takeInstalment()
		t.bequest = nil
		t.bequeath()
		t.settledAt, t.unaware = t.disk.log.position(), false
		t.machine.Settled(t.Task, t.settledAt)
		t.step()
		if t.disk.log != nil {
			t.onDisk(2, func() { t.disk.chartered = false })
			t.readyStandby()
		}
	}))
}

// bequeath is done by any seat with no PostgreSQL. Its WAL may come at any later time, since it waits for no heir.
func (t *task) bequeath() {
	log := t.disk.log
	for _, h := range t.hosts {
		if heir := h.node; heir != nil && h.seat != t.seat && t.pg == nil && log != nil {
			if held, _ := heir.machine.Accepts(t.seat, log.Position); held.Epoch == log.Epoch && held.LSN < log.LSN {
				heir.later(millis(log.LSN%7*log.LSN%300), func() {
					if heir.machine.SettleAnew() {
						heir.bequest = log
						heir.step()
					}
				})
			}
		}
	}
}

func (t *task) readyStandby() {
	if t.pg == nil {
		pg := &postgres{end: t.disk.log, replayed: t.disk.log}
		t.pg = pg
		t.onDisk(150, func() {
			if pg.ready = true; t.pg == pg {
				t.setWarm(true)
			}
		})
	}
	t.watched = t.pg
}

// crashPostgres kills PostgreSQL under a node that may be alive.
func (h *host) crashPostgres() {
	h.logf(h, "PostgreSQL crashes")
	pg := h.pg
	h.killPostgres()
	if h.node != nil && h.node.task != nil && h.node.task.watched == pg && pg != nil {
		h.node.later(h.about(5), h.node.task.fail)
	}
}

// dial reaches whoever leads the task's epoch, and calls admitted there.
func (t *task) dial(failure election.Result, admitted func(*primary)) {
	leader := t.seats[t.Leader]
	for _, h := range t.hosts {
		if h.seat == t.Leader && h.node != nil && h.node.primary != nil && h.node.primary.Epoch == t.Epoch {
			leader = h
		}
	}
	t.segment(t.host, leader, func() {
		fail := func() { t.end(failure) }
		if t.Kind == election.Rewind {
			fail = func() { t.later(silentLeaderPatience, func() { t.end(failure) }) }
		}
		refuse := func() { t.segment(leader, t.host, func() { t.do(fail) }) }
		n := leader.node
		if n == nil || n.primary == nil || n.primary.Epoch != t.Epoch || !n.primary.running() ||
			n.output.State.Incarnations[t.seat] != t.incarnation || !n.machine.MayFeed(t.seat) {
			refuse()
			return
		}
		admitted(n.primary)
	})
}

// fetch gets the leader's log, with a checkpoint at its end.
func (t *task) fetch(failure election.Result, got func(*record)) {
	t.dial(failure, func(p *primary) {
		log := p.insert()
		log.checkpoint = true
		p.flush(log)
		t.segment(p.host, t.host, func() { t.onDisk(100, t.alive(func() { got(log) })) })
	})
}

// rewind leaves no data while it works. It may end at the fork, which is lower
// than the real one ever does.
func (t *task) rewind() {
	t.killPostgres()
	t.fetch(election.NeedsCopy, func(*record) {
		if t.chance(t.weather.slow) {
			t.end(election.NeedsCopy)
			return
		}
		old := t.disk.log
		t.checkRewind(t.host)
		t.disk.log, t.disk.slot = nil, false
		t.counts.Rewinds++
		t.wrote()
		t.fetch(election.NeedsCopy, func(log *record) {
			if t.disk.log = log; t.chance(50) {
				t.disk.log = log.shared(old)
			}
			t.wrote()
			t.later(1, t.fail)
		})
	})
}

func (t *task) copy() {
	t.fetch(election.Finished, func(log *record) {
		t.killPostgres()
		t.disk.log, t.disk.slot, t.disk.flaw = log, false, flawless
		t.counts.Copies++
		t.wrote()
		t.later(1, t.fail)
	})
}

func (t *task) lead() {
	at := t.machine.Proof().Position
	t.later(promotePatience, t.alive(func() {
		if t.primary == nil {
			t.fail()
		}
	}))
	switch {
	case at != wal.Position{}:
		t.promote(at)
	case !t.disk.chartered:
		t.fail()
	default:
		t.onDisk(200, t.alive(func() {
			t.disk.log = (*record)(nil).extend(wal.FoundingEpoch)
			t.wrote()
			t.promote(t.disk.log.position())
		}))
	}
}

func (t *task) promote(at wal.Position) {
	if t.disk.log.position() != at {
		t.fail()
		return
	}
	t.readyStandby()
	pg := t.pg
	pg.promoted = true
	var attempt func()
	attempt = t.alive(func() {
		switch {
		case t.pg != pg || t.disk.flaw == failsInReplay:
			t.fail()
		case !pg.ready:
			t.onDisk(10, attempt)
		default:
			t.checkPromotion(t.host, t.Epoch, t.Era)
			pg.end = pg.end.extend(t.Epoch)
			t.disk.log = pg.end
			t.wrote()
			if t.disk.flaw == failsOncePromoted {
				t.later(1, t.fail)
				return
			}
			history := pg.end.history()
			t.onDisk(2, t.alive(func() { t.serve(history) }))
		}
	})
	t.onDisk(30, attempt)
}

// handOver stops PostgreSQL cleanly, which waits for the replicas to flush its
// last record.
func (p *primary) handOver(successor election.Seat) {
	p.logf(p, "hands over to %c", 'a'+successor)
	p.stopServing()
	last, deadline := p.insert(), p.now+handoverPatience
	var wait func()
	wait = p.alive(func() {
		if !p.running() {
			return
		}
		p.flush(last)
		for _, f := range p.feeds {
			if f != nil && !f.closed && f.acked < last.LSN && p.now < deadline {
				p.later(2, wait)
				return
			}
		}
		p.killPostgres()
		p.machine.Resigned(p.Task, successor)
		p.step()
		p.fail()
	})
	p.onDisk(20, wait)
}
