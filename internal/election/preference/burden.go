package preference

import "time"

// This file keeps a seat from blaming its place for what its own load does. The process that carries a shard's load
// runs late on full cores, and all that it times takes longer. A replica's nearly idle process shows none of that until it leads.

// lateMemory lets the worst lateness fade over a few seconds, as the readings that it has lengthened do.
const lateMemory = 0.98

// burden is the part of this seat's delay that its lateness can explain. A round trip waits for the process twice, and a flush several times.
func (a *Advisor) burden() delay {
	late := statements * a.gauges.worstLate
	return delay{network: min(a.delayOf(a.self).network, 2*late), machine: statements*a.fitness.Late + min(a.fitness.Flush, late)}
}

// wouldBeFull says that a seat's machine has no cores to spare for this seat's load, now or usually.
func (a *Advisor) wouldBeFull(seat Seat) bool {
	f := a.fitnessOf(seat)
	return max(f.Load.share(a.fitness.Load.Own), f.Usual.share(a.fitness.Usual.Own)) >= mostBearable
}

// LeaderIsBurdened says that this seat's leader last told of running late on full cores, and that its load would fill this machine too.
// Its silence is then likely to be more of the same, and a successor would fare no better. The driver should count it slowly.
func (a *Advisor) LeaderIsBurdened() bool {
	const veryLate = 5 * time.Millisecond // in the median, which only a want of cores explains
	self := a.election.Self()
	if !self.Following {
		return false
	}
	leader := a.fitnessOf(self.Leader)
	return leader.Late >= veryLate && leader.Load.isFull() && a.fitness.Usual.share(leader.Usual.Own) >= mostBearable
}

// excessOver is by how much this seat is more than clearly worse than a peer. It counts only what would stay behind if the lead moved there.
func (a *Advisor) excessOver(seat Seat) time.Duration {
	own, other := a.delayOf(a.self), a.delayOf(seat)
	if a.wouldBeFull(a.self) && a.wouldBeFull(seat) {
		burden := a.burden()
		own.network, own.machine = own.network-burden.network, own.machine-burden.machine
	}
	if !a.coresCount(seat) {
		own.machine -= max(a.queueOf(a.self)-a.queueOf(seat), 0)
	}
	if a.leads() {
		other.machine = max(other.machine, a.fitnessOf(seat).Record+a.queueOf(seat))
	}
	return own.excessOver(other)
}
