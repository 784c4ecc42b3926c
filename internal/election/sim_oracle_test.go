package election_test

import (
	"fmt"
	"slices"

	"zoneproof/internal/election"
	"zoneproof/internal/wal"
)

// oracle checks the promises, not the rules: it sees only what clients were told
// and what the disks hold. Each check runs at every step that could break it.
type oracle struct {
	// released is the longest log that a primary has shown a client, and revealed
	// the longest that any seat has.
	released, revealed *record
	promotions         []promotion
	// oldDisks says that the run may roll a disk back. See checkReplicaRead.
	oldDisks bool
	// since is no later than the last vouch that accepted a loss. A paused seat may finish a promotion from before it.
	since election.VouchID
}

type promotion struct {
	epoch wal.Epoch
	log   *record
}

// violation is the panic that ends a run.
type violation string

func (w *world) require(ok bool, format string, args ...any) {
	if !ok {
		panic(violation(fmt.Sprintf(format, args...)))
	}
}

func (w *world) checkPromotion(h *host, epoch wal.Epoch, era election.Era) {
	o, log := &w.oracle, h.pg.end
	w.logf(h, "is promoted in epoch %d at %v", epoch, log)
	w.counts.Elections++
	if era.Vouch < o.since {
		return
	}
	w.require(!slices.ContainsFunc(o.promotions, func(p promotion) bool { return p.epoch == epoch }),
		"two primaries: %v is the second of epoch %d", h, epoch)
	o.promotions = append(o.promotions, promotion{epoch: epoch, log: log})
	w.require(epoch < o.revealed.position().Epoch || log.holds(o.revealed),
		"lost write: %v leads epoch %d from %v, but clients have seen %v", h, epoch, log, o.revealed)
}

func (w *world) reveal(h *host, seen *record) {
	o := &w.oracle
	if o.revealed.holds(seen) {
		return
	}
	w.require(seen.holds(o.revealed), "lost write: %v shows %v, but clients have seen %v", h, seen, o.revealed)
	for _, p := range o.promotions {
		if p.epoch > seen.Epoch {
			w.require(p.log.holds(seen), "lost write: %v shows %v, which epoch %d lacks", h, seen, p.epoch)
		}
	}
	o.revealed = seen
}

// checkRelease checks a primary's answer. With one chain of answers, each of which
// holds all that was answered before it was asked, the history is linearizable.
func (w *world) checkRelease(h *host, before, seen *record) {
	w.require(seen.holds(before), "stale read: %v answers from %v, though %v was acknowledged before", h, seen, before)
	w.reveal(h, seen)
	w.oracle.released = longer(w.oracle.released, seen)
}

// checkReplicaRead holds a replica to its claim of freshness. Replay may run ahead
// of both seats' marks, so an old disk may take back a write that was read there
// before its writer was answered.
func (w *world) checkReplicaRead(r *replica) {
	seen := r.pg.replayed
	w.require(seen.holds(r.fresh.released),
		"stale read: replica %v answers from %v, though %v was acknowledged before it asked", r, seen, r.fresh.released)
	if w.oracle.oldDisks {
		seen = seen.upTo(w.oracle.released.position().LSN)
		for seen != nil && seen.checkpoint {
			seen = seen.previous
		}
	}
	w.reveal(r.host, seen)
}

func (w *world) checkFollower(h *host, log, leaders *record) {
	w.require(leaders.holds(log), "diverged follower: %v streams %v on top of %v", h, leaders, log)
}

// checkRewind runs as a seat gives up its copy. A peer that has lost its disk is
// no fault of the rewind's.
func (w *world) checkRewind(h *host) {
	if w.seats[h.seat] != h {
		return
	}
	dropped := h.disk.log.shared(w.oracle.released)
	for _, seat := range h.seat.Peers() {
		peer := w.seats[seat]
		w.require(peer.amnesic || peer.disk.log.holds(dropped),
			"one copy: %v rewinds, and %v lacks the acknowledged %v", h, peer, dropped)
	}
}

// leader returns the current seat that serves the latest epoch, or nil.
func (w *world) leader() (latest *primary) {
	for _, h := range w.seats {
		if h.node == nil || h.node.primary == nil || !h.node.primary.established() {
			continue
		}
		if latest == nil || latest.Epoch < h.node.primary.Epoch {
			latest = h.node.primary
		}
	}
	return latest
}

// whole says that there is a primary, and two proven replicas that keep up with it.
func (w *world) whole() bool {
	p := w.leader()
	if p == nil || p.replaced {
		return false
	}
	for _, seat := range p.seat.Peers() {
		n := w.seats[seat].node
		if n == nil || n.replica == nil || n.replica.Epoch != p.Epoch || n.replica.replaced ||
			!n.replica.readable() || w.now-n.replica.fresh.at > 6*tick {
			return false
		}
	}
	return true
}

func (w *world) highestEpoch() (highest wal.Epoch) {
	for _, h := range w.seats {
		highest = max(highest, h.disk.state.Epoch)
	}
	return highest
}

const (
	// From the end of the last fault, a shard is whole within recoveryLimit and
	// after at most electionLimit elections, and then stays so for steadyTime.
	recoveryLimit millis = 8000
	electionLimit        = 4
	steadyTime           = 20 * tick
)

// checkProgress runs a healed shard, and returns how long it took to be whole for good.
func (w *world) checkProgress() millis {
	healed, first := w.now, w.highestEpoch()
	for {
		w.require(w.runUntil(healed+recoveryLimit-w.now, w.whole), "no progress: the shard is not whole: %v", w.whys())
		since, p := w.now, w.leader()
		written := p.request(true)
		if !w.runUntil(steadyTime, func() bool { return !w.whole() || w.highestEpoch() != p.Epoch }) {
			w.require(p.Epoch <= first+electionLimit, "no progress: it took epochs %d to %d to settle", first, p.Epoch)
			w.require(w.oracle.released.holds(written), "no progress: a write is not acknowledged")
			for _, h := range w.seats {
				w.require(h.disk.log.holds(written), "no progress: %v lacks %v", h, written)
			}
			return since - healed
		}
		w.require(w.now < healed+recoveryLimit, "no progress: the shard doesn't stay whole")
		w.run(tick)
	}
}

func (w *world) whys() (whys [election.Seats]string) {
	for seat, h := range w.seats {
		if h.node != nil {
			whys[seat] = h.node.machine.Why([election.Seats]string{"a", "b", "c"})
		}
	}
	return whys
}
