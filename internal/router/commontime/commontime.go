// Package commontime gives routers one time of day, though a few of their clocks are wrong.
// It is good to about a second, which will do for a ticket that lasts an hour.
package commontime

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/router/question"
)

// Topic asks a router what its own clock reads.
const Topic question.Topic[struct{}, time.Time] = "clock"

const (
	// maxVoters bounds the routers that are asked. All ask the same ones, and so agree.
	maxVoters = 9
	// The pause between two surveys doubles. It starts short, since the other routers may be starting too.
	firstPause, lastPause = time.Second, time.Minute
)

// Answer has a router answer the Topic.
func Answer(desk question.Desk) {
	Topic.Handle(desk, func(context.Context, struct{}) time.Time { return time.Now() })
}

// Clock follows the median of the routers' clocks. Between two surveys, setting the machine's clock doesn't move it.
type Clock struct {
	routers question.Routers
	started time.Time
	// ahead is how far the median is from a clock that has run steadily since then.
	ahead atomic.Int64
	used  chan struct{}
}

// New returns one that starts at the machine's own time.
func New(routers question.Routers) *Clock {
	return &Clock{routers: routers, started: time.Now(), used: make(chan struct{}, 1)}
}

// Now never waits.
func (c *Clock) Now() time.Time {
	defer chans.Signal(c.used)
	return c.read()
}

func (c *Clock) read() time.Time {
	return c.started.Round(0).Add(time.Since(c.started) + time.Duration(c.ahead.Load()))
}

// Run keeps the clock set, while it is in use, until ctx ends.
func (c *Clock) Run(ctx context.Context) {
	for pause := firstPause; chans.Await(ctx, c.used); pause = min(2*pause, lastPause) {
		c.survey(ctx)
		chans.Sleep(ctx, pause)
	}
}

// survey counts a silent router as agreeing with this clock, so only a majority of all can move it.
func (c *Clock) survey(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, question.Patience)
	defer cancel()
	voters := c.routers.Topology().RoutersInService()
	voters = voters[:min(len(voters), maxVoters)]
	skews := make([]time.Duration, len(voters)|1) // a tie leaves it alone too
	var asking sync.WaitGroup
	for i, router := range voters {
		asking.Go(func() {
			if theirs, err := Topic.Ask(ctx, c.routers, router.Index, struct{}{}); err == nil {
				skews[i] = theirs.Sub(c.read())
			}
		})
	}
	asking.Wait()
	slices.Sort(skews)
	c.ahead.Add(int64(skews[len(skews)/2]))
}
