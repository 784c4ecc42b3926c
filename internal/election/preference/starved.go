package preference

import (
	"slices"
	"time"
)

// This file takes the lead off a machine that is full because its host withholds its CPU, whether or not a seat is away.
// Unlike lateness or a queue, that share doesn't follow the lead, and no failover raises it. So machines that are equally full move
// nothing, these yields can't feed each other, and they need not outwait a backlog (journal/decisions/starved-primaries.md).

const (
	// starvedAfter is the wait beside a machine that is twice as quick. It falls with the square of the gain, to leastStarved: two readings of the load.
	starvedAfter, leastStarved = 400 * time.Millisecond, 300 * time.Millisecond
	// leastSpeedup pays for a handover.
	leastSpeedup = 1.5
	// rivalsTurn lets a reading of the load show that one of a machine's primaries has left.
	rivalsTurn, mostTurns = 200 * time.Millisecond, 12
	// A shard with less than this part of its machine's work would gain less than its restart there costs.
	leastPart = 0.05
)

// isStarved says that the leader has work, on a machine that gets much less than it asks for, and doesn't keep up.
func (a *Advisor) isStarved() bool {
	here := a.fitness.Load
	return a.leads() && (here.share(0) > alikeFull || a.isBacklogged()) && here.withheld() > deprivedBy && float64(here.Own) > leastPart*here.work()
}

// withheldFrom takes the worse of a peer's readings, or trouble that comes to both would at first look like this seat's.
func (a *Advisor) withheldFrom(seat Seat) float64 {
	f := a.fitnessOf(seat)
	return max(f.Load.withheld(), f.Usual.withheld())
}

// speedup is how many times as quick a peer's cores are as this seat's.
func (a *Advisor) speedup(seat Seat) float64 {
	return (1 - a.withheldFrom(seat)) / (1 - a.fitness.Load.withheld())
}

// wouldFeed says that a peer's machine gets clearly more of its CPU, and has room. The shard may fill that
// room, if it would still run clearly quicker there. A machine that is full already may be asked for any amount.
func (a *Advisor) wouldFeed(seat Seat) bool {
	return a.fitness.Load.withheld() > a.withheldFrom(seat)+deprivedBy && a.fitnessOf(seat).Usual.share(0) < mostBearable &&
		a.loadWith(seat) < max(mostBearable, a.speedup(seat)/leastSpeedup)
}

// feeder returns the seat to which a starved leader should yield now, or Nobody.
func (a *Advisor) feeder() Seat {
	if !a.isStarved() {
		return nobody
	}
	return a.bestFollower(func(seat Seat) bool {
		return a.obstacle(seat) == "" && a.wouldFeed(seat) && a.verdict.starved >= a.starvedWait(seat)
	})
}

// wantsFeeder says that a peer would be quicker, though it may not be able to take over yet. One that is scrubbing then hurries.
func (a *Advisor) wantsFeeder() bool {
	peers := a.self.Peers()
	return a.verdict.starved >= leastStarved && slices.ContainsFunc(peers[:], func(seat Seat) bool {
		return a.Hears(seat) && a.fitnessOf(seat).known() && a.wouldFeed(seat)
	})
}

// starvedWait has the machine's primaries take turns, so that they don't all fill one other. The greater a shard's part of the work, the fewer rivals it has.
func (a *Advisor) starvedWait(seat Seat) time.Duration {
	here, gain := a.fitness.Load, a.speedup(seat)-1
	rivals := min(max(here.work()/float64(here.Own)-1, 0), mostTurns)
	turn := time.Duration(rivals * float64(rivalsTurn) * float64(a.turn()) / float64(stagger))
	return (max(time.Duration(float64(starvedAfter)/(gain*gain)), leastStarved) + turn) << a.yieldsOf(seat)
}
