package txn

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/footprint"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/wire"
)

// sellingCluster has primaries that commit all the time, though never across shards, and replicas that know no calm.
type sellingCluster struct {
	*fakeCluster
	primariesCalm time.Duration
	commits       uint64
	cuts          []wire.Cut
}

func (c *sellingCluster) RoundTrip([]int) time.Duration { return time.Microsecond }

func (c *sellingCluster) Primary(_ context.Context, shard int, _ *fleet.Ticket) (Stream, error) {
	return &sellingStream{fakeStream{fakeCluster: c.fakeCluster, shard: shard}, c, c.primariesCalm}, nil
}

func (c *sellingCluster) heldReplies() bool {
	return slices.ContainsFunc(c.cuts, func(cut wire.Cut) bool { return cut.ReplyHold > 0 })
}

type sellingStream struct {
	fakeStream
	cluster *sellingCluster
	calm    time.Duration
}

func (s *sellingStream) Send(r *wire.Request) error {
	if c := s.cluster; r.Cut != nil {
		c.commits++
		c.cuts = append(c.cuts, *r.Cut)
		s.reply.Standing = &wire.Standing{Calm: s.calm, Commits: wire.Commits{Epoch: 1, Changes: c.commits}}
	}
	return s.fakeStream.Send(r)
}

func (*sellingStream) EndReplyHold(context.Context) wire.HeldReplies {
	return wire.HeldReplies{Intact: true}
}

func (c *sellingCluster) Replica(shard int, _ *fleet.Ticket) Stream {
	return &sellingStream{fakeStream{fakeCluster: c.fakeCluster, shard: shard}, c, 0}
}

func (*sellingCluster) GiveWay(context.Context, func()) bool { return false }
func (*sellingCluster) Shunned(int) bool                     { return false }

func TestAReadThatHasOnlyLeftTheReplicasHoldsNoReplyBack(t *testing.T) {
	both := []int{0, 1}
	read := func(int) Request { return Request{Steps: []wire.Step{{Op: wire.Query, SQL: "a"}}, Whole: true} }
	for name, test := range map[string]struct {
		from         string
		needsPrimary bool
		calm         time.Duration
		holds        bool
	}{
		"replicas would have done":          {from: "replica", calm: time.Hour},
		"the primaries are not calm":        {from: "replica", holds: true},
		"it has come to need the primaries": {from: "replica", needsPrimary: true, calm: time.Hour, holds: true},
		"it asked for the primaries":        {from: "primary", calm: time.Hour, holds: true},
	} {
		t.Run(name, func(t *testing.T) {
			co, fake := onFakeCluster(t)
			c := &sellingCluster{fakeCluster: fake, primariesCalm: test.calm}
			co.fleet = c
			require.NoError(t, co.Config.Set("zoneproof.read_from", test.from, false))
			if test.needsPrimary {
				co.Tx.LeaveReplicas()
				co.Tx.KeepToPrimaries()
			}
			require.NoError(t, co.Cut(both, &footprint.Everything, true, read))
			require.False(t, co.ReadsReplicas(true))
			require.Equal(t, test.holds, c.heldReplies(), "for a cut")

			c.cuts = nil
			passed, err := co.Trial(both, true, true, func() error { return co.Run(Fan{Shards: both, Request: read}) })
			require.NoError(t, err)
			require.Equal(t, !test.holds, passed, "these primaries break any hold of a trial")
			require.Equal(t, test.holds && test.calm > 0, c.heldReplies(), "for a trial")
		})
	}
}
