package preference

import "time"

// This file moves the lead off a machine whose host withholds much of its CPU, while all three seats are up. After a zone's loss
// it would be too late: the move would stop the shard, and that machine would set the pace until then.
//
// These moves come sooner than those for load. They can't feed each other, since no promotion makes a host withhold a greater share.

const (
	// A machine is deprived if its host withholds deprivedBy more of what it asks for than another's does.
	deprivedBy = 0.25
	// deprivedAfter outlasts a neighbour's burst.
	deprivedAfter = 500 * time.Millisecond
)

// isDeprived says that one seat's machine is, beside another's, and that it would be full if it led while a zone is lost.
func (a *Advisor) isDeprived(seat, beside Seat) bool {
	there := a.fitnessOf(seat).Usual
	return there.withheld() > a.fitnessOf(beside).Usual.withheld()+deprivedBy && (1+inheritance)*a.loadWith(seat) > bearable
}

// refuge returns the follower with the most room for a deprived leader, or Nobody.
func (a *Advisor) refuge() Seat {
	best := nobody
	if !a.leads() || !a.comparable() {
		return best
	}
	for _, seat := range a.self.Peers() {
		if a.isDeprived(a.self, seat) && a.welcomes(seat) && a.loadWith(seat) < a.fitness.Usual.share(0)-leastGain &&
			(best == nobody || a.loadWith(seat) < a.loadWith(best)) {
			best = seat
		}
	}
	return best
}

// Deprived says that the leader should move for that reason.
func (a *Advisor) Deprived() bool { return a.refuge() != nobody }

// lapse is a time when a machine was too short of cores to lead. Any machine looks well once the load has gone.
type lapse struct {
	// work is the most that the shard had then, in cores.
	work float32
	age  time.Duration
}

// work is that of the shard's busiest seat.
func (a *Advisor) work() (most float32) {
	for seat := range Seat(seats) {
		most = max(most, a.fitnessOf(seat).Usual.Own)
	}
	return most
}

func (a *Advisor) noteLapse(peer Seat, elapsed time.Duration) {
	l, f := &a.settlement.lapses[peer], a.fitnessOf(peer)
	if l.age += elapsed; l.age > homeMemory {
		*l = lapse{}
	}
	if a.election.Peer(peer).Alive && (f.Slow && f.Load.isFull() || a.leads() && a.isDeprived(peer, a.self)) {
		*l = lapse{work: max(l.work, a.work())}
	}
}

// isTried says that the shard has enough work to show whether a peer's machine has recovered.
func (a *Advisor) isTried(peer Seat) bool {
	const idleWork = 0.1
	return 2*(a.work()+idleWork) >= a.settlement.lapses[peer].work
}
