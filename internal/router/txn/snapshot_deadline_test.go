package txn

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/footprint"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/wire"
)

// slowCluster takes a time to open each stream, and notes how long each had left.
type slowCluster struct {
	*fakeCluster
	takes time.Duration
	left  []time.Duration
}

func (c *slowCluster) Primary(ctx context.Context, shard int, t *fleet.Ticket) (Stream, error) {
	c.left = append(c.left, time.Until(t.Deadline()))
	return slowStream{&fakeStream{fakeCluster: c.fakeCluster, shard: shard}, c.takes}, ctx.Err()
}

type slowStream struct {
	*fakeStream
	takes time.Duration
}

func (s slowStream) Receive(ctx context.Context) (wire.Reply, error) {
	time.Sleep(s.takes)
	return s.fakeStream.Receive(ctx)
}

func (c *slowCluster) AwaitDeadlock(context.Context, []Stream, time.Duration) int { return -1 }

func TestTheShardsOfASnapshotShareOneDeadline(t *testing.T) {
	for name, c := range map[string]struct{ takes, left time.Duration }{
		"after a queue":        {takes: 7 * time.Second, left: 2 * time.Second},
		"but not after a lock": {takes: time.Minute, left: fleet.MaxWait},
	} {
		synctest.Test(t, func(t *testing.T) {
			co, fake := onFakeCluster(t)
			slow := &slowCluster{fakeCluster: fake, takes: c.takes}
			co.fleet = slow
			r := &reader{co: co, shards: []int{0, 1}, rows: &footprint.Everything, request: func(int) Request { return Request{Scope: wire.ManyShards} }}
			_, err := r.Snapshot(wire.Cut{})
			require.NoError(t, err)
			require.Equal(t, []time.Duration{fleet.MaxWait, c.left}, slow.left, name)
			co.Close()
			co.Interrupt.Unwatch()
			time.Sleep(time.Minute)
		})
	}
}
