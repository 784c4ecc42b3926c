package advisory_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/router/emulate/advisory"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

// twoShards has no holdover, so each deal is settled at once.
type twoShards struct{ mixed atomic.Bool }

func (*twoShards) Topology() *topology.Topology {
	return &topology.Topology{Shards: make([]topology.Shard, 2)}
}
func (c *twoShards) Mixed() bool     { return c.mixed.Load() }
func (*twoShards) Leaderless() []int { return nil }

func (*twoShards) AskPrimary(_ context.Context, _ int, call wire.Call) (wire.Answer, error) {
	return wire.Answer{Deal: &wire.Deal{Recalled: call.DealLocks.Recall}}, nil
}

func TestLocksAreRecalledAsSoonAsThePreviousReleaseIsSeen(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 70 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			cluster := new(twoShards)
			dealer := advisory.NewDealer(cluster)
			go dealer.Run(t.Context())
			time.Sleep(time.Minute + phase)
			require.False(t, dealer.Recalled(1))
			cluster.mixed.Store(true)
			time.Sleep(100 * time.Millisecond)
			require.True(t, dealer.Recalled(1), phase)
		})
	}
}
