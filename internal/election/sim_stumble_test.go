package election_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wal"
)

// flaw keeps a disk's seat from leading.
type flaw int

const (
	flawless flaw = iota
	failsInReplay
	// failsOncePromoted leaves a record of each epoch that the seat wins.
	failsOncePromoted
)

// makeWay sends each heir a few records, which may come at any later time.
func (n *node) makeWay() {
	heirs, end := n.machine.Heirs()
	for _, seat := range heirs {
		heir, log := n.seats[seat].node, n.disk.log
		if heir == nil || log.position() != end || n.isCut(n.host, heir.host) {
			continue
		}
		held, _ := heir.machine.Accepts(n.seat, end)
		if held.LSN == 0 || !held.Before(end) || !log.history().Contains(held, end.Epoch) {
			continue
		}
		n.require(heir.unaware || n.unaware || log.holds(heir.disk.log), "diverged follower: %v would take %v on top of %v", heir, log, heir.disk.log)
		next := log.upTo(held.LSN + wal.LSN(n.between(1, 30)))
		heir.later(n.about(30), func() {
			if heir.machine.SettleAnew() {
				heir.instalment = next
				heir.step()
			}
		})
	}
}

func (t *task) takeInstalment() {
	if log := t.disk.log; t.pg != nil && log != nil && t.instalment != log && t.instalment.holds(log) {
		t.logf(t.host, "takes an instalment up to %s", t.instalment)
		t.disk.log, t.pg.end = t.instalment, t.instalment
		t.instalments++
		t.wrote()
	}
	t.instalment = nil
}

// dieAhead leaves the primary with a flaw, and with WAL that no replica has.
func (p *primary) dieAhead(flaw flaw) {
	log := p.insert()
	p.crash()
	p.pg, p.disk.log, p.disk.flaw = nil, log, flaw
}

func TestAWinnerThatCannotLeadMakesWay(t *testing.T) {
	for name, flaw := range map[string]flaw{"in replay": failsInReplay, "once promoted": failsOncePromoted} {
		t.Run("all three reboot, and it fails "+name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.write()
				s.leader().dieAhead(flaw)
				for _, h := range s.hosts {
					h.restartAfter(h.powerOff, 100)
				}
				require.True(t, s.runUntil(recoveryLimit, func() bool { return s.leads(s.a) || s.leads(s.b) }))
				s.checkProgress()
			})
		})
		t.Run("the only other seat with a write is down, and it fails "+name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.writeWithoutB()
				s.a.crash()
				s.leader().dieAhead(flaw)
				s.reconnect()
				s.p.start()
				s.expectLeader(s.b, recoveryLimit)
				s.write()
			})
		})
	}
}

// Flaws come and go among all the other faults. Each winner is checked for every write that a client has seen.
func TestInstalmentsLoseNoWriteInAStorm(t *testing.T) {
	instalments := 0
	for seed := *firstSeed; seed < *firstSeed+*seedCount/4; seed++ {
		w := newWorld(seed, int(seed%6), nil)
		const lasts = 3 * stormTime
		var spoil func()
		spoil = func() {
			for _, h := range w.hosts {
				h.disk.flaw = flawless
			}
			if w.now > lasts {
				return
			}
			if p := w.leader(); p != nil && p.running() {
				p.dieAhead(pick(w, []flaw{failsInReplay, failsOncePromoted}))
				w.after(1, p.start)
				peer := p.peer()
				peer.restartAfter(peer.powerOff, w.outage())
			}
			w.after(w.between(2000, 4000), spoil)
		}
		broken := catch(func() {
			w.serveClients()
			w.after(1500, spoil)
			w.storm(lasts)
			w.run(max(lasts-w.now, 0) + horizon) // a storm with no kind of fault ends early
			spoil()                              // an old disk may have brought one back
			w.runUntil(10*recoveryLimit, w.whole)
			w.checkProgress()
		})
		require.Empty(t, broken, "seed %d", seed)
		instalments += w.instalments
	}
	t.Log(instalments, "instalments were taken")
	require.GreaterOrEqual(t, instalments, int(*seedCount/40))
}
