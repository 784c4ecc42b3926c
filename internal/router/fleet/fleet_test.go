package fleet_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/router/fleet"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

// readFrom sends a replica read for shard 0, and says which zone got it.
func (cl *cluster) readFrom(held *fleet.Ticket) (zone topology.Zone, found bool) {
	s := cl.Replica(0, held)
	if s == nil {
		return 0, false
	}
	defer s.Close()
	require.NoError(cl.t, s.Send(&wire.Request{Open: &wire.Open{}}))
	var request wire.Request
	select {
	case request = <-cl.nodes[0][a].requests:
	case request = <-cl.nodes[0][c].requests:
		zone = c
	}
	require.Zero(cl.t, request.Open.Epoch)
	return zone, true
}

func TestReplicaChoice(t *testing.T) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		requireZone := func(want topology.Zone, held *fleet.Ticket, why string) {
			zone, found := cl.readFrom(held)
			require.True(t, found, why)
			require.Equal(t, want, zone, why)
		}
		held, near := ticket(), cl.nodes[0][a]
		requireZone(a, held, "its own zone first")
		requireZone(c, held, "never the same one twice")
		require.Nil(t, cl.Replica(0, held))

		near.become(wire.Status{Role: wire.Replica, Epoch: 2})
		requireZone(c, ticket(), "a stale one is avoided")
		near.become(wire.Status{Role: wire.Replica, Epoch: 2, Fresh: true, Slow: true})
		requireZone(c, ticket(), "so is one that says that it is slow")
		distant := wire.Status{Role: wire.Replica, Epoch: 2, Fresh: true, Distant: true}
		near.become(distant)
		cl.nodes[0][c].become(distant)
		held = ticket()
		requireZone(a, held, "one that is far from the others serves its own zone")
		require.Nil(t, cl.Replica(0, held), "and no other")
		near.become(replica(2))
		cl.nodes[0][c].become(replica(2))
		time.Sleep(time.Second)

		near.delay.Store(int64(120 * time.Millisecond))
		open := cl.Replica(0, ticket())
		require.NoError(t, open.Send(&wire.Request{Open: &wire.Open{}}))
		<-near.requests
		time.Sleep(time.Second)
		open.Close()
		time.Sleep(time.Second)
		near.delay.Store(0)
		requireZone(c, ticket(), "a slow one is avoided")
		time.Sleep(time.Millisecond)
		requireZone(a, ticket(), "and used again once it is quick")

		near.become(wire.Status{Role: wire.Replica, Epoch: 2, Fresh: true, Slow: true})
		cl.nodes[0][c].become(wire.Status{Role: wire.Joining, Epoch: 2})
		require.Nil(t, cl.Replica(0, ticket()), "the primary comes before a slow replica")
		cl.nodes[0][b].become(wire.Status{Role: wire.Joining, Epoch: 2})
		time.Sleep(time.Second)
		requireZone(a, ticket(), "unless it stays out of reach")
	})
}

func TestLinkIsRedialledAtABoundedRate(t *testing.T) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		n := cl.nodes[0][b]
		var first wire.Hello
		n.change(func() { first = n.hello })
		n.kill()
		time.Sleep(time.Minute)
		require.Less(t, n.dials.Load(), int64(500))

		n.dead.Store(false)
		time.Sleep(300 * time.Millisecond)
		require.True(t, cl.Shard(0).Admitting)
		n.change(func() { require.Equal(t, wire.Hello{Run: first.Run, Attempt: first.Attempt + 1}, n.hello) })
	})
}

func TestLinkFollowsASeatThatMoves(t *testing.T) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		n, next := cl.nodes[0][b], *cl.Topology()
		n.change(func() { n.address = "elsewhere.test:1" })
		next.Version, next.Parent, next.Shards = 2, next.Digest(), slices.Clone(next.Shards)
		next.Shards[0].Seats[b] = topology.Seat{Address: "elsewhere.test:1", Incarnation: 2}
		require.NoError(t, cl.config.Topology.Offer(&next))
		time.Sleep(100 * time.Millisecond)
		require.EqualValues(t, 2, n.dials.Load())
		require.EqualValues(t, 1, cl.nodes[0][c].dials.Load())
		require.True(t, cl.Shard(0).Admitting)
	})
}

func TestNewestOtherTopologyIsAskedFor(t *testing.T) {
	simulate(t, 2, func(t *testing.T, cl *cluster) {
		cl.nodes[0][a].become(wire.Status{Topology: 2})
		cl.nodes[1][c].become(wire.Status{Topology: 3})
		cl.nodes[1][a].become(wire.Status{Topology: 1})
		time.Sleep(time.Second)
		for len(cl.learned) > 1 {
			<-cl.learned
		}
		require.Equal(t, "node:1c", <-cl.learned)
	})
}

func TestIdleFleetOfFullSizePingsOneNode(t *testing.T) {
	simulate(t, 256, func(t *testing.T, cl *cluster) {
		received := func() (all []uint64) {
			for _, seats := range cl.nodes {
				for _, n := range seats {
					all = append(all, n.linkBytes())
				}
			}
			return all
		}
		before, pinged := received(), 0
		time.Sleep(10 * time.Second)
		for i, after := range received() {
			if after != before[i] {
				pinged++
			}
		}
		require.Equal(t, 1, pinged)
	})
}

func TestCutOffOnlyWhenEveryOtherZoneIsSilent(t *testing.T) {
	simulate(t, 40, func(t *testing.T, cl *cluster) {
		contact := cl.Contact()
		require.NoError(t, contact.Err())
		for _, seats := range cl.nodes {
			seats[b].muted.Store(true)
			seats[c].muted.Store(true)
		}
		last := cl.nodes[17][c]
		last.muted.Store(false)
		time.Sleep(5 * time.Second)
		require.NoError(t, contact.Err(), "one node is enough")

		last.muted.Store(true)
		start := time.Now()
		<-contact.Done()
		require.ErrorIs(t, context.Cause(contact), fleet.ErrCutOff)
		require.InDelta(t, 0.55, time.Since(start).Seconds(), 0.06)

		time.Sleep(5 * time.Second)
		require.Error(t, cl.Contact().Err())
		last.muted.Store(false)
		time.Sleep(5 * time.Second)
		require.NoError(t, cl.Contact().Err())
	})
}

func TestSettledLagsDurableByFiveSeconds(t *testing.T) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		time.Sleep(999 * time.Millisecond)
		_, request := cl.send(wire.Commit)
		cl.nodes[0][b].reply(wire.Reply{Stream: request.Stream, Outcome: wire.Done, Durable: 700})
		time.Sleep(5 * time.Second)
		require.Zero(t, cl.Settled(0))
		time.Sleep(time.Second)
		require.EqualValues(t, 700, cl.Settled(0))
	})
}

func TestCatalogOnlyRises(t *testing.T) {
	simulate(t, 2, func(t *testing.T, cl *cluster) {
		require.EqualValues(t, 1, cl.Catalog().Version)

		announcer, status := cl.nodes[1][c], replica(2)
		announcer.answerWith(serveCatalog(2))
		status.Catalog = 2
		announcer.become(status)
		require.EqualValues(t, 2, cl.LatestCatalog(t.Context()).Version)

		require.EqualValues(t, 2, cl.CatalogAfter(t.Context(), 0, 2).Version, "shard 0 is behind")
		cl.nodes[0][b].answerWith(serveCatalog(3))
		require.EqualValues(t, 2, cl.CatalogAfter(t.Context(), 0, 1).Version, "nothing need be asked")
		require.EqualValues(t, 3, cl.CatalogAfter(t.Context(), 0, 2).Version)

		status.Catalog = 4
		announcer.become(status)
		start := time.Now()
		for range 10 {
			require.EqualValues(t, 3, cl.LatestCatalog(t.Context()).Version)
		}
		require.Less(t, time.Since(start), time.Second, "a version that never comes is waited for once")
	})
}

func TestRestartWithEveryNodeDown(t *testing.T) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		for _, n := range cl.nodes[0] {
			n.kill()
		}
		cl.stop()
		cl.start()
		synctest.Wait()
		require.Equal(t, "tickets", cl.Catalog().Database)
		require.ErrorIs(t, context.Cause(cl.Contact()), fleet.ErrCutOff)
		_, err := cl.Call(t.Context(), 0, a, wire.Call{Inspect: &wire.Inspect{}})
		require.ErrorIs(t, err, fleet.ErrUnreachable)

		for _, unusable := range []string{
			`{"format":1,"clus`, `{"format":1,"cluster":"other","catalog":{"version":9,"revision":3}}`, `{"format":1,"cluster":"test","catalog":{"version":9,"revision":2}}`,
		} {
			require.NoError(t, os.WriteFile(filepath.Join(cl.config.DataDir, "catalog.json"), []byte(unusable), 0o600))
			require.Nil(t, fleet.New(cl.config).Catalog())
		}
	})
}
