package serve_test

import (
	"testing"

	"zoneproof/internal/wire"
)

func TestAReplicasAnswerWaitsForItsMark(t *testing.T) {
	n := startNode(t, 4)
	n.seat.become(wire.Replica)
	n.seat.shutGate()
	lone := n.begin(onReplica).send(wire.Commit, query("SELECT n FROM t"))
	inBlock := n.begin(onReplica, func(o *wire.Open) { o.Begin = "BEGIN READ ONLY" }).send(wire.Stay, query("SELECT n FROM t"))
	n.awaitAtGate(2)
	n.seat.openGate()
	lone.expect(wire.Done)
	inBlock.expect(wire.Done)

	n.seat.shutGate()
	lone = n.begin(onReplica).send(wire.Commit, query("SELECT n FROM t"))
	n.awaitAtGate(1)
	n.seat.become(wire.Replica)
	lone.expect(wire.NeedsPrimary)
}
