package fleet_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/router/fleet"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
	"zoneproof/internal/zoneloss"
)

// giveWay says how long a replica read gives way.
func (cl *cluster) giveWay() <-chan time.Duration {
	return later(func() time.Duration {
		began := time.Now()
		cl.GiveWay(cl.t.Context(), func() {})
		return time.Since(began)
	})
}

// loseZoneB fails shard 0 over, and returns the request that was held meanwhile, which has no answer yet.
func (cl *cluster) loseZoneB() wire.Request {
	cl.use()
	cl.muteZone(b, true)
	time.Sleep(100 * time.Millisecond)
	require.Equal(cl.t, "b", cl.Zones.Silent())
	require.Zero(cl.t, <-cl.giveWay(), "the report may be false")

	cl.nodes[0][a].become(wire.Status{Role: wire.Joining, Epoch: 2})
	cl.nodes[0][c].become(wire.Status{Role: wire.Joining, Epoch: 2})
	time.Sleep(15 * time.Millisecond)
	sent := later(func() error {
		s, err := cl.Primary(cl.t.Context(), 0, ticket())
		if err == nil {
			err = s.Send(&wire.Request{Open: &wire.Open{}, End: wire.Stay})
		}
		return err
	})
	time.Sleep(100 * time.Millisecond)
	cl.nodes[0][c].become(primary(3))
	require.NoError(cl.t, <-sent)
	return <-cl.nodes[0][c].requests
}

func TestReadsWaitUntilALostZonesBacklogHasBeenServed(t *testing.T) {
	simulate(t, 4, func(t *testing.T, cl *cluster) {
		held := cl.loseZoneB()
		waited := cl.giveWay()
		time.Sleep(100 * time.Millisecond)
		cl.nodes[0][c].reply(wire.Reply{Stream: held.Stream, Outcome: wire.Done})
		require.InDelta(t, 115*time.Millisecond, <-waited, float64(10*time.Millisecond))
		require.Zero(t, <-cl.giveWay())
	})
}

func TestABacklogThatStaysHoldsReadsOnlyOnce(t *testing.T) {
	simulate(t, 4, func(t *testing.T, cl *cluster) {
		cl.loseZoneB()
		require.InDelta(t, 410*time.Millisecond, <-cl.giveWay(), float64(15*time.Millisecond))
		time.Sleep(50 * time.Millisecond)
		require.Zero(t, <-cl.giveWay())
	})
}

func (cl *cluster) killZone(zone topology.Zone) {
	for _, nodes := range cl.nodes {
		nodes[zone].kill()
	}
}

func TestReadsGiveWayToAKilledZonesBacklogToo(t *testing.T) {
	// A zone's links may close before it is reported, or after that and before any request is held.
	for _, silence := range []time.Duration{0, 100 * time.Millisecond} {
		simulate(t, 4, func(t *testing.T, cl *cluster) {
			cl.use()
			cl.muteZone(b, true)
			time.Sleep(silence)
			cl.killZone(b)
			cl.chatter(50*time.Millisecond, a, c)
			require.Empty(t, cl.Zones.Silent())
			require.Zero(t, <-cl.giveWay(), "no request is held")

			cl.await(t.Context(), 0, ticket())
			time.Sleep(15 * time.Millisecond)
			require.InDelta(t, fleet.LongestRush, <-cl.giveWay(), float64(20*time.Millisecond))
			cl.chatter(50*time.Millisecond, a, c)
			require.Zero(t, <-cl.giveWay(), "they have waited for this loss")
		})
	}
}

func TestARouterThatIsLeftWithOneZoneHoldsNoReads(t *testing.T) {
	simulate(t, 4, func(t *testing.T, cl *cluster) {
		cl.use()
		cl.muteZone(c, true)
		cl.killZone(b)
		cl.await(t.Context(), 0, ticket())
		cl.chatter(50*time.Millisecond, a)
		require.Zero(t, <-cl.giveWay())
	})
}

// chatter has a node of each of some zones send something in every tick, as under load.
func (cl *cluster) chatter(lasting time.Duration, zones ...topology.Zone) {
	for range 2 * lasting / zoneloss.Tick {
		for _, zone := range zones {
			cl.nodes[0][zone].become(replica(2))
		}
		time.Sleep(zoneloss.Tick / 2)
	}
}
