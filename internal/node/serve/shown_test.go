package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

func TestAReplicasAnswerWaitsForItsMark(t *testing.T) {
	n := startNode(t, 4)
	n.seat.become(wire.Replica)
	n.seat.shutGate()
	lone := n.begin(onReplica).send(wire.Commit, query("SELECT n FROM t"))
	inBlock := n.begin(onReplica, func(o *wire.Open) { o.Begin = "BEGIN READ ONLY" }).send(wire.Stay, query("SELECT n FROM t"))
	catalog := n.startCall(wire.Call{Catalog: &wire.GetCatalog{}})
	n.awaitAtGate(3)
	requireSilence(t, catalog)
	require.Empty(t, lone.inbox)
	require.Empty(t, inBlock.inbox)
	n.seat.openGate()
	require.NotNil(t, within(t, catalog).Catalog)
	lone.expect(wire.Done)
	inBlock.expect(wire.Done)
}
