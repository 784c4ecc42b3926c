package fleet_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/router/fleet"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

// use has shard 0's primary say that it has clients, and waits until the router watches.
func (cl *cluster) use() {
	status := primary(2)
	status.InUse = true
	cl.nodes[0][b].become(status)
	time.Sleep(300 * time.Millisecond)
}

func (cl *cluster) muteZone(zone topology.Zone, muted bool) {
	for _, nodes := range cl.nodes {
		nodes[zone].muted.Store(muted)
	}
}

func TestAFalseReportCostsOnlyReadsThatCanBeSentAgain(t *testing.T) {
	simulate(t, 4, func(t *testing.T, cl *cluster) {
		cl.use()
		var last wire.Request
		open := func(end wire.End) *fleet.Stream {
			tried := ticket()
			cl.Replica(0, tried) // that of zone a
			s := cl.Replica(0, tried)
			require.NoError(t, s.Send(&wire.Request{Open: &wire.Open{}, End: end}))
			last = <-cl.nodes[0][c].requests
			return s
		}
		single, block, begun := open(wire.Commit), open(wire.Stay), open(wire.Commit)
		cl.nodes[0][c].reply(wire.Reply{Stream: last.Stream, Outcome: wire.More})
		dials := cl.nodes[0][c].dials.Load()

		cl.muteZone(c, true)
		time.Sleep(75 * time.Millisecond) // a tick in which it was last heard, one in which none is, and five more
		require.Equal(t, "c", cl.Zones.Silent())
		require.Error(t, single.Err())
		tried := ticket()
		require.NotNil(t, cl.Replica(0, tried))
		require.Nil(t, cl.Replica(0, tried), "no more reads go there")

		cl.muteZone(c, false)
		time.Sleep(2 * time.Second)
		require.Empty(t, cl.Zones.Silent())
		require.NoError(t, block.Err())
		require.NoError(t, begun.Err())
		require.Equal(t, dials, cl.nodes[0][c].dials.Load())
		require.EqualValues(t, 1, cl.Zones.Counts().FalseAlarms)
	})
}

func TestAReportEndsWithTheLinksOfItsZone(t *testing.T) {
	simulate(t, 4, func(t *testing.T, cl *cluster) {
		cl.use()
		cl.muteZone(c, true)
		time.Sleep(500 * time.Millisecond)
		require.Equal(t, "c", cl.Zones.Silent())
		time.Sleep(time.Second)
		require.Empty(t, cl.Zones.Silent())
		require.Equal(t, fleet.ZoneCounts{Reports: 1}, cl.Zones.Counts())
	})
}

func TestAClusterAtRestIsNotWatchedClosely(t *testing.T) {
	simulate(t, 4, func(t *testing.T, cl *cluster) {
		before := cl.nodes[0][a].linkBytes()
		time.Sleep(5 * time.Second)
		require.Equal(t, before, cl.nodes[0][a].linkBytes())
	})
}

func TestASilentZonesPrimaryIsLeftOnceBothItsReplicasHaveLeftIt(t *testing.T) {
	simulate(t, 4, func(t *testing.T, cl *cluster) {
		cl.use()
		open, _ := cl.send(wire.Stay)
		cl.muteZone(b, true)
		cl.nodes[0][a].become(wire.Status{Role: wire.Joining, Epoch: 2})
		time.Sleep(100 * time.Millisecond)
		require.NoError(t, open.Err())
		cl.nodes[0][c].become(wire.Status{Role: wire.Joining, Epoch: 2})
		time.Sleep(15 * time.Millisecond)
		require.Error(t, open.Err())
		require.False(t, cl.Shard(0).Led)
		require.True(t, cl.Shard(1).Led)
	})
}
