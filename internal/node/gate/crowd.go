package gate

import (
	"math"
	"time"
)

const (
	// usualGather is the longest that a round waits for its quorum. Pressure doubles it.
	usualGather = 8 * time.Millisecond
	// fullRound is enough waiters to make a round's cost a small part of each one's.
	fullRound = 48
	// With CPU to spare, a crowd under smallCrowd is served as fast as the disk allows.
	smallCrowd = 8
	// crowdDecay forgets a crowd within some dozens of rounds.
	crowdDecay = 0.97
)

// crowd sizes rounds by how many have lately been at the gate at once.
//
// A round waits for half of them. Clients that each wait for one answer before
// they ask again then form two groups that take turns, and lose little. Arrivals
// that don't depend on the answers make the crowd grow, until the pace bounds it.
// A machine that is short of CPU waits for up to all of them.
type crowd struct {
	// most is the peak since the last round began, and lately that of the last rounds.
	most   int
	lately float64
}

func (c *crowd) see(waiting int) { c.most = max(c.most, waiting) }

// gathering says what a round waits for: so many waiters, but no longer than this.
type gathering struct {
	quorum   int
	patience time.Duration
}

// next is called as a round begins, and plans the one after.
func (c *crowd) next(pace Pace) (none gathering) {
	most := c.most
	c.most = 0
	if most < 2 {
		c.lately = 0
		return none
	}
	c.lately = max(float64(most), c.lately*crowdDecay)
	pressure := pace.Pressure()
	if c.lately < smallCrowd*(1-pressure) {
		return none
	}
	return gathering{
		quorum:   min(int(math.Round(c.lately*(1+pressure)/2)), fullRound),
		patience: time.Duration(float64(usualGather) * (1 + pressure)),
	}
}
