package fleet_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

func TestLostZoneIsDialledAtOnePace(t *testing.T) {
	simulate(t, 256, func(t *testing.T, cl *cluster) {
		const outage = 10
		for _, seats := range cl.nodes {
			seats[c].kill()
		}
		time.Sleep(outage * time.Second)
		var dials int64
		for _, seats := range cl.nodes {
			dials += seats[c].dials.Load() - 1
		}
		require.LessOrEqual(t, dials, int64(outage*101), "a hundred a second, however many shards")

		// A primary in that zone doesn't wait behind the rest.
		cl.nodes[7][c].dead.Store(false)
		cl.nodes[7][c].change(func() { cl.nodes[7][c].status = primary(3) })
		cl.nodes[7][b].kill()
		time.Sleep(50 * time.Millisecond)
		require.True(t, cl.Shard(7).Admitting)

		for _, seats := range cl.nodes {
			seats[c].dead.Store(false)
		}
		time.Sleep(time.Second)
		for shard := range cl.nodes {
			sources, _ := cl.Sources(shard)
			require.Equal(t, c, sources[len(sources)-1].Zone)
		}
	})
}

func TestShardWithNoPrimaryIsSeldomPinged(t *testing.T) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		const seconds, pingBytes = 10, 14
		n := cl.nodes[0][a] // in the router's own zone, so no probe for contact comes to it
		before := n.linkBytes()
		cl.nodes[0][b].become(wire.Status{Role: wire.Joining, Epoch: 2})
		time.Sleep(seconds * time.Second)
		require.LessOrEqual(t, n.linkBytes()-before, uint64((seconds+1)*pingBytes))

		n.muted.Store(true)
		time.Sleep(2500 * time.Millisecond)
		require.Greater(t, n.dials.Load(), int64(1), "a silent link is still replaced")
	})
}
