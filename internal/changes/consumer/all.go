package consumer

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"zoneproof/internal/changes"
	"zoneproof/internal/chans"
)

// countInterval is how soon a new shard is noticed.
const countInterval = time.Second

// WatchShards calls found for each shard that joins, until ctx ends.
func (r *Routers) WatchShards(ctx context.Context, found func(shard int)) error {
	c := r.newClient()
	defer c.hangUp()
	for known, count := r.Shards, 0; ; {
		for ; known < count; known++ {
			r.joined.Store(int64(count))
			found(known)
		}
		if !chans.Sleep(ctx, countInterval) {
			return ctx.Err()
		}
		streams, err := c.askStreams(ctx)
		if err == nil {
			count, c.failures = streams.Shards, 0
		} else if err := c.moveOn(ctx, err); err != nil {
			return err
		}
	}
}

// Start says where a shard's lines begin, and where they go.
type Start struct {
	After   string
	Deliver Deliver
	// New says that the shard has joined since the consumer began. Its oldest change retained must then be its first.
	New bool
}

// FollowAll follows every shard, present or future, and delivers each row's lines in order.
func (r *Routers) FollowAll(ctx context.Context, startOf func(shard int) Start) error {
	group, ctx := errgroup.WithContext(ctx)
	o := newOrder()
	follow := func(shard int) {
		start := startOf(shard)
		l, unproved := &lane{order: o, shard: shard, deliver: start.Deliver}, start.New && start.After == ""
		group.Go(func() error {
			return r.follow(ctx, shard, start.After, func(b batch) error {
				if unproved && !b.precedesSteps() {
					return fmt.Errorf("shard %d has joined, and its first changes are no longer retained: add --snapshot", shard)
				}
				unproved = unproved && len(b.lines) == 0
				return l.take(ctx, b)
			})
		})
	}
	for shard := range r.Shards {
		follow(shard)
	}
	group.Go(func() error { return r.WatchShards(ctx, follow) })
	return group.Wait()
}

// precedesSteps reports whether a batch begins no later than its shard's first step. A shard that has joined has no rows until then.
func (b batch) precedesSteps() bool {
	if len(b.lines) == 0 {
		return b.tenure == 0
	}
	return changes.HeadOf(b.lines).Tenure == 0
}
