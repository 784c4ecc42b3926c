package serve_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/footprint"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

func TestALostZoneIsEvictedOnlyIfItHasATransaction(t *testing.T) {
	n := startNode(t, 4)
	lost := n.dialAs("router:1", wire.Hello{Run: 7, Attempt: 1})
	lost.awaitStatus(func(s wire.Status) bool { return s.Catalog > 0 })
	require.Len(t, n.server.LinksFrom(1), 1)
	n.server.Evict(n.server.LinksFrom(1))
	requireSilence(t, lost.conn.Done())

	lost.begin(block).do(wire.Stay, increment(1))
	n.server.Evict(n.server.LinksFrom(2))
	requireSilence(t, n.conn.Done(), lost.conn.Done())
	n.server.Evict(n.server.LinksFrom(1))
	n.begin().send(wire.Commit, increment(1)).expect(wire.Done)
	require.Equal(t, "1", n.counter(1))
}

func TestASessionsAdvisoryLocksKeepItsRouterFromBeingEvicted(t *testing.T) {
	n := startNode(t, 4)
	lost := n.dialAs("router:1", wire.Hello{Run: 7, Attempt: 1})
	lost.awaitStatus(func(s wire.Status) bool { return s.Catalog > 0 })
	holder := lost.begin(block)
	lost.conn.Send(wire.KindRequest, wire.Request{
		Stream: holder.id, Open: holder.open, Catalog: holder.catalog, Footprint: footprint.SessionLocks, Steps: increment(1),
	})
	holder.expect(wire.Done)
	n.server.Evict(n.server.LinksFrom(1))
	requireSilence(t, lost.conn.Done())
}

func TestAZoneIsLostWhileEachOtherZonesRouterSaysSo(t *testing.T) {
	n := startNode(t, 4)
	var witnesses []*router
	for i := range 2 {
		r := n.dialAs(topology.RouterName(i), wire.Hello{Run: uint64(7 + i), Attempt: 1})
		r.awaitStatus(func(s wire.Status) bool { return s.Catalog > 0 })
		witnesses = append(witnesses, r)
	}
	witnesses[0].conn.Send(wire.KindSilence, wire.Silence{Zone: "c"})
	<-n.server.Reported()
	require.False(t, n.server.IsLost(2))
	require.Eventually(t, func() bool {
		for _, r := range witnesses {
			r.conn.Send(wire.KindSilence, wire.Silence{Zone: "c"})
		}
		return n.server.IsLost(2)
	}, time.Minute, time.Millisecond)
	require.False(t, n.server.IsLost(1))
	require.Eventually(t, func() bool { return !n.server.IsLost(2) }, time.Minute, 10*time.Millisecond, "reports expire")
}
