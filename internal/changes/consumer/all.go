package consumer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/calls"
	"zoneproof/internal/chans"
	"zoneproof/internal/owners"
	"zoneproof/internal/terse"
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
	// New says that the shard may have joined since the consumer began. It then starts at its first change,
	// and takes a snapshot that After asks for only if that change has expired.
	New bool
}

// firstNew is the first shard that may have joined since a consumer began, if it has saved the places of so many.
// A founding shard may lack one too, and nothing shows whether the first of its changes are retained.
func (r *Routers) firstNew(saved int, after string) int {
	if saved == 0 || r.Founders == 0 && after == calls.Snapshot {
		return r.Shards
	}
	return cmp.Or(r.Founders, saved)
}

// FollowAll follows every shard, present or future, and delivers each row's lines in order.
func (r *Routers) FollowAll(ctx context.Context, startOf func(shard int) Start) error {
	group, ctx := errgroup.WithContext(ctx)
	o := newOrder()
	follow := func(shard int) {
		start := startOf(shard)
		l := &lane{order: o, shard: shard, deliver: start.Deliver}
		if start.After == "" {
			l.others = r.Tenures
		}
		group.Go(func() error {
			return terse.Choose(start.New, r.followNew, r.follow)(ctx, shard, start.After, func(b batch) error { return l.take(ctx, b) })
		})
	}
	for shard := range r.Shards {
		follow(shard)
	}
	group.Go(func() error { return r.WatchShards(ctx, follow) })
	return group.Wait()
}

var errExpired = errors.New("its first changes are no longer retained")

// followNew is follow for a Start that is New.
func (r *Routers) followNew(ctx context.Context, shard int, after string, take func(batch) error) error {
	unproved := true
	err := r.follow(ctx, shard, "", func(b batch) error {
		if unproved && b.firstTenure() > 0 { // a shard that has joined has no rows until its first step
			return errExpired
		}
		unproved = unproved && len(b.lines) == 0
		return take(b)
	})
	switch {
	case !errors.Is(err, errExpired):
		return err
	case after != calls.Snapshot:
		return fmt.Errorf("shard %d has joined, and %w: add --snapshot", shard, err)
	}
	r.log.Warn("taking a snapshot of a shard that has joined, since "+err.Error(), "shard", shard)
	return r.follow(ctx, shard, after, take)
}

// firstTenure is the one in which a batch begins.
func (b batch) firstTenure() owners.Tenure {
	if len(b.lines) == 0 {
		return b.tenure
	}
	return changes.HeadOf(b.lines).Tenure
}
