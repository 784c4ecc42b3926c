package share

import (
	"sync/atomic"
	"time"
)

// The widths of lanes. Each is part of the next.
const (
	ofKey = iota
	ofStatement
	ofShard
	widths
)

// Visit lasts from a Request until the transaction leaves the shard. The zero value is none. It must not be copied.
type Visit struct {
	// Overloaded says that the shard refused it.
	Overloaded bool
	// Patience, if set, is how long it may wait for a backend.
	Patience time.Duration

	// waited is the time of its past waits for the shard, as against its client.
	waited time.Duration
	// since is zero unless it waits now. It is then the time from origin to its start, had that been all one wait.
	since atomic.Int64

	// The referee's lock guards the rest.
	referee    *Referee
	index      int
	connection *Connection
	shard      int
	kind       Kind
	// lanes are by their width. Only a write has a key's, and a part of a fanOut has none. The narrowest is id.
	lanes  [widths]*lane
	id     laneID
	fanOut bool
	// widest is the last of them that answers for its lateness: the first in which it found others, since it
	// may be waiting for those. A wider lane that is slow shows that in the first visit of each narrower one.
	widest int
	// charged is how much of its lateness they have been charged.
	charged float64
	stuck   bool
}

// Wait says that the visit waits for its shard from now on.
func (v *Visit) Wait(now time.Time) {
	if v.referee != nil {
		v.since.Store(int64(now.Sub(origin) - v.waited))
	}
}

// Waited ends a wait, and says how much of it was for the shard.
func (v *Visit) Waited(wait time.Duration) {
	v.since.Store(0)
	v.waited += wait
}

// origin lets a time be kept in one word.
var origin = time.Now()

// waiting is its whole wait so far, or zero if it is not waiting now.
func (v *Visit) waiting(now time.Time) time.Duration {
	if since := v.since.Load(); since != 0 {
		return now.Sub(origin) - time.Duration(since)
	}
	return 0
}

// passingLanes yields the widths and names of its lanes but the shard's.
func (v *Visit) passingLanes(yield func(int, laneID) bool) {
	if id := v.id; !v.fanOut && (id.key == 0 || yield(ofKey, id)) {
		id.key = 0
		yield(ofStatement, id)
	}
}

// refuse ends a visit that has not begun. Its lanes stay slow, though they may have no visits left to show that.
func (v *Visit) refuse(now time.Time) error {
	refusal := ErrShard
	for width, l := range v.lanes {
		if l != nil && l.slow() {
			if l.blamed = now; width == ofKey {
				refusal = ErrKey
			}
		}
	}
	*v = Visit{}
	return refusal
}

// allowance is halved in a slow lane, whose waits shorten as soon as it is refused.
func (v *Visit) allowance(usual time.Duration) time.Duration {
	allowance := max(slowFactor*usual, slowFloor)
	if v.stuck {
		return allowance / 2
	}
	return allowance
}

// late charges for a wait that has passed its allowance, as far as that has not been done.
func (v *Visit) late(now time.Time, wait, allowance time.Duration) {
	owed := max(min(float64(wait)/float64(allowance)-1, mostCharge), v.charged)
	for width, l := range v.lanes {
		if l == nil {
			continue
		}
		if l.blamed = now; width <= v.widest {
			l.charge(owed - v.charged)
		}
	}
	v.charged = owed
}

func (v *Visit) stand(now time.Time, wait time.Duration) {
	for _, l := range v.lanes {
		if l != nil {
			l.stand(now, wait)
		}
	}
}

// prompt credits all its lanes with what a visit has left of its allowance.
func (v *Visit) prompt(allowance time.Duration) {
	for _, l := range v.lanes {
		if l != nil {
			l.charge(float64(v.waited)/float64(allowance) - 1)
		}
	}
}
