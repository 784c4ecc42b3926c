package election_test

import (
	"slices"
	"time"

	"zoneproof/internal/election"
)

// The fault model. Anything may happen to any number of seats, at any time, with
// two exceptions. A seat loses data, by an old or empty disk or by a move, only
// while no other has lost data and not been proven since. And an operator vouches
// only for a seat that has lost none. loseTwoSeats and loseEpochs go beyond both.

const longestFault millis = 3000

var faults = []func(*host){
	(*host).isolate, (*host).cutLink, (*host).cutOneWay, (*host).deafen, (*host).resetConnections,
	(*host).pause, (*host).stallDisk, (*host).crashPostgres,
	func(h *host) { h.restartAfter(h.crash, h.outage()) },
	func(h *host) { h.restartAfter(h.powerOff, h.outage()) },
	(*host).restoreDisk, (*host).restoreUnderNode, (*host).move, (*host).vouch, (*host).switchOver,
	(*host).slowDown, (*host).sicken, (*host).setClock, (*host).pin, (*host).restartNotary, (*host).silenceNotary,
}

// storm strikes for a while, and returns when the last fault is over. Each run
// has only some kinds of fault, which finds more than all kinds in every run.
func (w *world) storm(duration millis) {
	var chosen []func(*host)
	for _, fault := range faults {
		if w.chance(45) {
			chosen = append(chosen, fault)
		}
	}
	rate := func(rates ...int) int { return pick(w, append(rates, 0, 0)) }
	weather := weather{lose: rate(5, 30), repeat: rate(5), delay: rate(2, 20), slow: rate(2, 10), crash: rate(1, 4)}
	w.oracle.oldDisks = w.chance(60)
	if w.chance(90) {
		w.runUntil(recoveryLimit, w.whole)
	}
	w.weather = weather
	if len(w.notaries[0]) > 0 && w.chance(50) {
		w.takeTurns(func(duration millis) { w.strike(chosen, duration) })
	} else {
		w.strike(chosen, duration)
	}
	w.heal()
}

func (w *world) strike(chosen []func(*host), duration millis) {
	gap := pick(w, []millis{150, 500, 1200})
	for end := w.now + duration; w.now < end && len(chosen) > 0; w.run(w.between(0, gap)) {
		h := pick(w, w.hosts)
		if p := w.leader(); p != nil && w.chance(30) {
			h = p.host
		}
		pick(w, w.hosts).backUp()
		pick(w, chosen)(h)
		w.counts.Faults++
	}
}

// heal ends every fault. A seat's former incarnation may go on running.
func (w *world) heal() {
	late := w.weather.delay+w.weather.repeat+w.weather.slow > 0
	w.weather, w.pinned = weather{}, false
	var last millis
	for _, n := range slices.Concat(w.notaries[:]...) {
		n.silentUntil = 0
	}
	for _, h := range w.hosts {
		last = max(last, h.pausedUntil, h.stalledUntil)
		if h.handicap != (handicap{}) {
			late = true
		}
		h.cutUntil, h.handicap = [election.Seats]millis{}, handicap{}
		if w.seats[h.seat] == h {
			w.after(1, h.start)
		}
	}
	if late {
		last = max(last, w.now+600)
	}
	w.run(max(last-w.now, 2))
	w.logf("all", "healed")
}

// serveClients sends requests to any node that believes it may answer, with lulls
// in which the log stands still.
func (w *world) serveClients() {
	for _, h := range w.hosts {
		switch n := h.node; {
		case n == nil || w.now < h.pausedUntil:
		case n.primary != nil && n.primary.established():
			n.primary.request(w.chance(50))
		case n.replica != nil:
			n.replica.read()
		}
	}
	gap := w.between(1, 2*tick)
	if w.chance(3) {
		gap = w.between(1, longestFault)
	}
	w.after(gap, w.serveClients)
}

func (w *world) outage() millis { return w.between(1, pick(w, []millis{2 * tick, 1000, longestFault})) }

func (h *host) peer() *host { return h.seats[h.seat.Peers()[h.rand.IntN(2)]] }

// cut loses all that one host sends to another seat.
func (h *host) cut(to *host, duration millis) {
	h.logf(h, "cannot send to %v for %d", to, duration)
	h.cutUntil[to.seat] = h.now + duration
}

func (h *host) isolateFor(duration millis) {
	for _, peer := range h.hosts {
		if peer.seat != h.seat {
			h.cut(peer, duration)
			peer.cut(h, duration)
		}
	}
}

func (h *host) isolate() { h.isolateFor(h.outage()) }

func (h *host) cutLink() {
	peer, duration := h.peer(), h.outage()
	h.cut(peer, duration)
	peer.cut(h, duration)
}

func (h *host) cutOneWay() { h.cut(h.peer(), h.outage()) }

func (h *host) deafenFor(duration millis) {
	for _, seat := range h.seat.Peers() {
		h.seats[seat].cut(h, duration)
	}
}

func (h *host) deafen() { h.deafenFor(h.outage()) }

func (h *host) resetConnections() {
	if n := h.node; n != nil {
		h.logf(h, "has its connections reset")
		n.do(func() {
			n.closeFeeds()
			n.disconnected(h.peer().seat)
		})
	}
}

func (h *host) pause() {
	h.pausedUntil = max(h.pausedUntil, h.now+h.outage())
	h.logf(h, "is paused until %d", h.pausedUntil)
}

func (h *host) stallDisk() {
	h.stalledUntil = max(h.stalledUntil, h.now+h.outage())
	h.logf(h, "has its disk stalled until %d", h.stalledUntil)
}

func (h *host) mayLoseData() bool {
	peers := h.seat.Peers()
	return h.oracle.oldDisks && !h.seats[peers[0]].amnesic && !h.seats[peers[1]].amnesic
}

// backup is an earlier disk: the empty one, any, or a recent one, which is the
// hardest to tell from the current.
func (h *host) backup() disk {
	return pick(h.world, pick(h.world, [][]disk{h.backups[:1], h.backups, h.backups[max(len(h.backups)-2, 0):]}))
}

func (h *host) replaceDisk(old disk) {
	h.logf(h, "gets a disk with %+v, log %v", old.state, old.log)
	h.pg, h.disk, h.amnesic = nil, old, true
	h.counts.LostDisks++
}

func (h *host) restoreDisk() {
	if h.mayLoseData() {
		h.restartAfter(pick(h.world, []func(){h.crash, h.powerOff}), h.outage())
		h.replaceDisk(h.backup())
	}
}

// restoreUnderNode takes PostgreSQL's data, or some of it, from a running node.
func (h *host) restoreUnderNode() {
	if n := h.node; n != nil && h.pg != nil && h.mayLoseData() {
		h.crashPostgres()
		old := h.disk
		old.log, n.unaware = h.backup().log, true
		h.replaceDisk(old)
	}
}

// move gives the seat to a new host. The others may learn of it late, or only
// from their peers.
func (h *host) move() {
	if !h.mayLoseData() || len(h.hosts) == 2*election.Seats {
		return
	}
	var topology [election.Seats]uint32
	for seat, current := range h.seats {
		topology[seat] = current.incarnation
	}
	topology[h.seat]++
	newcomer := h.addHost(h.seat, topology)
	newcomer.amnesic = true
	h.counts.Moves++
	h.logf(newcomer, "is given the seat")
	h.after(h.outage(), newcomer.start)
	for _, other := range h.hosts {
		if n := other.node; n != nil && h.chance(50) {
			n.later(h.outage(), func() { n.assign(topology) })
		}
	}
}

func (n *node) assign(topology [election.Seats]uint32) {
	for seat, incarnation := range topology {
		n.disk.topology[seat] = max(n.disk.topology[seat], incarnation)
	}
	n.machine.Assign(n.disk.topology)
	n.step()
}

func (n *node) takeVouch() error { return n.machine.Vouch(time.UnixMilli(int64(n.now))) }

// vouch is true, so it must be safe by any clock.
func (h *host) vouch() {
	if n := h.node; n != nil && !h.amnesic {
		h.logf(h, "is vouched for: %v", n.machine.Vouch(time.UnixMilli(int64(h.now%1000))))
		n.step()
	}
}

func (h *host) switchOver() {
	if p := h.leader(); p != nil && h.now >= p.pausedUntil {
		successor := p.peer().seat
		p.machine.Advisor().Chose(successor, true)
		p.handOver(successor)
	}
}

func (h *host) pin() {
	h.pinned = !h.pinned
	h.logf("all", "slots are pinned: %t", h.pinned)
}

// rebootEmpty is what a stop does to a machine with a local disk.
func (h *host) rebootEmpty(outage millis) {
	h.restartAfter(h.powerOff, outage)
	h.replaceDisk(h.backups[0])
}

// loseTwoSeats reboots two seats empty, which may have had an epoch without the third. The
// shard must refuse until that one is vouched for, and then be whole again.
func (w *world) loseTwoSeats() {
	survivor := pick(w, []*host{w.leader().host, pick(w, w.seats[:])})
	survivor.isolateFor(w.between(0, longestFault))
	w.run(w.between(1, 1500))
	w.runUntil(recoveryLimit, func() bool { // or else no copy would be left
		return survivor.node.output.Task.Kind != election.Rewind && !survivor.disk.log.position().Before(survivor.node.output.State.Floor)
	})
	w.counts.LostPairs++
	for _, seat := range survivor.seat.Peers() {
		w.seats[seat].rebootEmpty(w.outage())
	}
	w.weather = weather{lose: pick(w, []int{0, 30}), delay: pick(w, []int{0, 20})}
	w.run(longestFault)
	w.heal()
	w.run(2500) // the last late heartbeat
	w.require(!w.runUntil(1000, w.whole), "lost write: the shard is whole with no vouch")

	elections := w.counts.Elections
	w.oracle = oracle{}
	w.logf(survivor, "is vouched for: %v", survivor.node.takeVouch())
	survivor.node.step()
	w.checkProgress()
	w.require(w.counts.Elections > elections, "lost write: no winner has allowed for the loss")
}
