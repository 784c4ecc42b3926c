package election_test

import (
	"slices"
	"strings"
	"testing"

	"zoneproof/internal/election"
	"zoneproof/internal/wal"
)

// wander lets clients write through some elections, and keeps the disks along the way.
func (w *world) wander() {
	for range w.rand.IntN(4) {
		w.run(w.between(1, 400))
		for _, h := range w.seats {
			h.backUp()
		}
		if p := w.leader(); p != nil {
			pick(w, []func(){p.crashPostgres, p.switchOver, p.peer().crashPostgres})()
		}
	}
	w.run(w.between(1, 400))
}

// loseEpochs takes one seat away, gives the others any disks that they have had, of any era, and vouches for those.
func (w *world) loseEpochs() {
	absent := pick(w, w.seats[:])
	var old []*host
	for _, seat := range absent.seat.Peers() {
		h := w.seats[seat]
		h.powerOff()
		h.backUp()
		h.replaceDisk(pick(w, slices.DeleteFunc(slices.Clone(h.backups), func(d disk) bool {
			return d.log.position().Epoch <= wal.FoundingEpoch || d.log.position().Before(d.state.Floor)
		})))
		h.pausedUntil, old = 0, append(old, h)
	}
	w.run(2 * tick) // what they had sent arrives, and they are not yet suspected
	w.reconnect()
	absent.isolateFor(forever)
	pick(w, []func(){absent.crash, absent.powerOff, func() { absent.pausedUntil = forever }, func() {}})()
	w.run(readableLimit)

	w.oracle = oracle{since: election.VouchID(w.now) * 1000, oldDisks: true}
	together := w.chance(50)
	for _, h := range old {
		h.start()
		if together {
			old[1].start()
		}
		w.run(w.between(tick, 10*tick))
		h.node.machine.Absolve()
		w.logf(h, "is vouched for: %v", h.node.takeVouch())
		h.node.step()
	}
	if w.chance(80) {
		serves := func(h *host) bool { return h.node.primary != nil && h.node.primary.established() }
		w.require(w.runUntil(recoveryLimit, func() bool { return slices.ContainsFunc(old, serves) }), "no progress: after the vouch: %v", w.whys())
	}
}

// trySeeds runs a script on a shard that is whole and has clients.
func trySeeds(t *testing.T, script func(*world)) {
	run := func(seed uint64, trace *strings.Builder) violation {
		w := newWorld(seed, int(seed%6), trace)
		return catch(func() {
			w.serveClients()
			w.checkProgress()
			script(w)
		})
	}
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/8, 1); seed++ {
		if broken := run(seed, nil); broken != "" {
			var trace strings.Builder
			run(seed, &trace)
			t.Fatalf("%sseed %d: %s", &trace, seed, broken)
		}
	}
}

func TestNoAbsentSeatUndoesAVouch(t *testing.T) {
	trySeeds(t, func(w *world) {
		for _, h := range w.seats {
			h.backUp()
		}
		for range pick(w, []int{1, 1, 2, 2, 3, 9}) {
			w.wander()
			w.loseEpochs()
		}
		w.wander()

		w.weather = weather{lose: pick(w, []int{0, 30}), delay: pick(w, []int{0, 20}), slow: pick(w, []int{0, 5}), crash: pick(w, []int{0, 4})}
		w.reconnect()
		for _, h := range w.seats {
			h.pausedUntil = 0
			h.start()
		}
		w.strike([]func(*host){
			(*host).isolate, (*host).cutLink, (*host).cutOneWay, (*host).crashPostgres, (*host).restoreDisk,
			func(h *host) { h.restartAfter(pick(w, []func(){h.crash, h.powerOff}), h.outage()) },
		}, w.between(0, 3000))
		w.heal()
		w.run(horizon / 2) // a paused seat wakes, and tells of its epoch
		w.checkProgress()
	})
}

func (h *host) changeRelease() {
	h.restartAfter(h.crash, h.outage())
	h.eraless = !h.eraless && h.chance(50)
	h.logf(h, "keeps eras: %t", !h.eraless)
}

func TestErasLoseNothingInUpgradesAndRollbacks(t *testing.T) {
	trySeeds(t, func(w *world) {
		w.oracle.oldDisks = true
		w.weather = weather{delay: pick(w, []int{0, 5}), crash: pick(w, []int{0, 1})}
		w.strike([]func(*host){
			(*host).changeRelease, (*host).changeRelease, (*host).isolate, (*host).crashPostgres, (*host).restoreDisk,
			func(h *host) {
				h.restartAfter(h.powerOff, 1)
				h.run(h.between(10, tick))
				h.vouch()
			},
		}, 3*stormTime)
		w.heal()
		w.checkProgress()
		for _, h := range w.seats {
			h.crash()
			h.eraless = false
			h.start()
			w.checkProgress()
		}
		for _, h := range w.seats {
			w.require(h.disk.state.Ancestry.Eras != election.Eras{}, "no progress: %v keeps no eras after the upgrade", h)
		}
	})
}
