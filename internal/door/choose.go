package door

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/door/protocol"
)

const (
	// A router that has returned gets others' sessions from settleTime after that, until shareTime.
	settleTime, shareTime = 2 * time.Second, 30 * time.Second
	// Each tick moves one session for the sake of balance, and one more for every so many.
	gradualShare = 64
)

// rank says how good a place for sessions a link is. Less is better.
type rank int

const (
	near rank = iota // in the door's zone, with CPU to spare
	ready
	full
	slow
	stopping
	cutOff
	silent
)

var rankNames = [...]string{near: "ready", ready: "ready", full: "full", slow: "slow", stopping: "stopping", cutOff: "cut off", silent: "silent"}

func (d *Door) rank(t *trunk) rank {
	switch status := t.status.Load(); {
	case t.silent.Load():
		return silent
	case status.Fitness >= protocol.CutOff || t.faded.Load():
		return cutOff
	case status.Fitness == protocol.Stopping || chans.Closed(t.retired):
		return stopping
	case status.Fitness == protocol.Aside || t.slow.Load():
		return slow
	case status.Fitness == protocol.Full:
		return full
	case t.Zone == d.Zone && !t.pressed():
		return near
	}
	return ready
}

// pressed says that its router has no CPU to spare, or seems not to get it.
func (t *trunk) pressed() bool { return t.status.Load().Busy || t.weight() > 2*unevenBurden }

// choose returns the best link but for some, and among equals the one with the least burden. It is nil if there is none.
func (d *Door) choose(except ...*trunk) (best *trunk) {
	all := *d.trunks.Load()
	for i, first := 0, rand.N(max(len(all), 1)); i < len(all); i++ {
		t := all[(first+i)%len(all)]
		if !slices.Contains(except, t) && (best == nil || cmp.Or(cmp.Compare(d.rank(t), d.rank(best)), cmp.Compare(t.burden(), best.burden())) < 0) {
			best = t
		}
	}
	return best
}

// surplusOf is how many of a link's sessions should move to the best. Between equals they move only to one that has returned,
// for drag, or from one of the door's own zone that stays busy. They go back to that only long after, or they would swing to and fro.
func (d *Door) surplusOf(t, best *trunk) int64 {
	load, fit := t.load.Load(), time.Since(best.watched.unfit)
	switch own, other := d.rank(t), d.rank(best); {
	case own > full && other < min(own, stopping) && other != full:
		return load
	case other > ready || own == full || fit < settleTime:
		return 0
	case own > other && time.Since(best.watched.busy) > shareTime:
		return 1 + load/gradualShare
	case own == other && (best.watched.returned && fit < shareTime || t.Zone == d.Zone && time.Since(t.watched.idle) > settleTime):
		return min(1+load/gradualShare, t.excessOver(best))
	case own == other:
		return t.surplusByDrag(best)
	}
	return 0
}
