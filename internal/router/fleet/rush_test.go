package fleet_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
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
